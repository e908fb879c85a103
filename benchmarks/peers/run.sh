#!/usr/bin/env bash
# Installs the peers if necessary, starts one, runs one rate, verifies the standby, prints one JSON line
# and stops the servers. See README.md for the method and the environment variables.
# shellcheck disable=SC2046,SC2086  # Lists of pids are split into words deliberately.
set -euo pipefail
export LC_ALL=C

exit_with_error() { echo "run.sh: $*" >&2; exit 1; }

[[ $# -ge 5 && $4 =~ ^(real|flush-only|reference)$ && $5:${6:-8} =~ ^[1-9][0-9]*:[1-9][0-9]*$ ]] || exit_with_error \
  "usage: INSTALL_DIRECTORY DATA_DIRECTORY minimal|valkey|postgres-batched|postgres-single|etcd real|flush-only|reference RATE [SECONDS]"
source_directory=$(dirname "$(realpath "$0")")
install_directory=$(realpath -m "$1") data_directory=$(realpath -e "$2")
peer=$3 backend=${3%%-*} profile=$4 rate=$5 seconds=${6:-8}
bin_directory=$install_directory/env/bin
port=${BASE_PORT:-23400} stall_seconds=${STALL_SECONDS:-0}
flush_delays_us=("${PRIMARY_FLUSH_US:-500}" "${STANDBY_FLUSH_US:-500}" 500)
ledger_count=${LEDGER_COUNT:-1} bandwidth_mb=0
[[ $profile != reference ]] || bandwidth_mb=1000
[[ $backend == postgres || $ledger_count:$bandwidth_mb == 1:0 ]] ||
  exit_with_error "only PostgreSQL supports LEDGER_COUNT and profile reference"
node_pids=() user_prefix=() generator_pid='' primary_index=0 standby_index=1

case $peer in
  minimal) : "${THREADS:=1}" "${CONNECTIONS:=64}" "${MAX_BATCH:=1000}" "${LINGER_US:=50}" ;;
  valkey) [[ $profile == flush-only ]] || : "${CONNECTIONS:=32}"
    : "${THREADS:=1}" "${CONNECTIONS:=128}" "${MAX_BATCH:=150}" "${LINGER_US:=500}" ;;
  postgres-batched) : "${THREADS:=1}" "${CONNECTIONS:=32}" "${MAX_BATCH:=1000}" "${LINGER_US:=100}" ;;
  postgres-single) : "${THREADS:=2}" "${CONNECTIONS:=128}" "${MAX_BATCH:=1}" "${LINGER_US:=0}" ;;
  etcd) : "${THREADS:=1}" "${CONNECTIONS:=16}" "${MAX_BATCH:=200}" "${LINGER_US:=500}"
    [[ $profile == real ]] || exit_with_error "etcd requires profile real: Go programs do not call libc's fsync" ;;
  *) exit_with_error "unknown peer: $peer" ;;
esac

install_peers() {
  [[ -x $bin_directory/postgres ]] || micromamba create -q -y -p "$install_directory/env" --override-channels \
    -c conda-forge valkey-server=9.1.0 postgresql=18.6 etcd=3.4.16 >&2
  local compiler=(g++ -std=c++20 -O2 -Wall -Wextra) generator=$install_directory/load_generator
  [[ $generator -nt $source_directory/load_generator.cpp && $generator -nt $source_directory/backends.h ]] ||
    "${compiler[@]}" -pthread -o "$generator" "$source_directory/load_generator.cpp" \
      -I"$install_directory/env/include" -L"$install_directory/env/lib" -Wl,-rpath,"$install_directory/env/lib" -lpq
  [[ $install_directory/minimal_server -nt $source_directory/minimal_server.cpp ]] ||
    "${compiler[@]}" -pthread -o "$install_directory/minimal_server" "$source_directory/minimal_server.cpp"
  [[ $install_directory/flush_delay.so -nt $source_directory/flush_delay.cpp ]] ||
    "${compiler[@]}" -shared -fPIC -o "$install_directory/flush_delay.so" "$source_directory/flush_delay.cpp"
}

wait_until() {
  local deadline=$((SECONDS + 20))
  until "$@" &>/dev/null; do
    ((SECONDS < deadline)) || { tail -n 5 node*.log >&2; exit_with_error "timeout after 20 s: $*"; }
    sleep 0.05
  done
}

match_output() { [[ $("${@:2}") =~ $1 ]]; }  # Arguments: regular expression, command.

start_node() {
  local index=${#node_pids[@]} environment=()
  [[ $profile == real ]] || environment=("LD_PRELOAD=$install_directory/flush_delay.so"
    "FLUSH_DELAY_US=${flush_delays_us[index]}" "FLUSH_BANDWIDTH_MB=$bandwidth_mb"
    "FLUSH_STATE_FILE=$run_directory/node$index.flush")
  "${user_prefix[@]}" env "${environment[@]}" "$@" &>"node$index.log" &
  node_pids+=($!)
}

stop_processes() {
  local signal=KILL
  [[ $backend != postgres ]] || signal=QUIT  # Immediate shutdown: the postmaster terminates its children.
  kill $generator_pid || true
  [[ -z ${stalled_pids:-} ]] || kill -CONT $stalled_pids || true
  kill -$signal "${node_pids[@]}" || true
  wait
} 2>/dev/null

list_node_pids() { echo "${node_pids[$1]}" $(ps -o pid= --ppid "${node_pids[$1]}"); }

# Prints /proc/PID/$2 for each process of node $1, ignoring processes that have exited.
read_proc_files() { cat $(printf "/proc/%s/$2 " $(list_node_pids "$1")) 2>/dev/null || true; }

get_cpu_ticks() {  # User and system time of all nodes, including reaped child processes.
  local index
  for index in "${!node_pids[@]}"; do read_proc_files "$index" stat; done |
    awk '{ sum += $14 + $15 + $16 + $17 } END { print sum }'
}

get_primary_memory_mib() {
  read_proc_files $primary_index status | awk '/^RssAnon/ { sum += $2 } END { print int(sum / 1024) }'
}

get_result_field() { grep -oP "\"$1\":\K[0-9]+" result.json; }

start_minimal() {
  standby_index=0 primary_index=1
  start_node "$install_directory/minimal_server" standby.data "$port"
  wait_until grep -q ready node0.log
  start_node "$install_directory/minimal_server" primary.data $((port + 1)) "$port"
  wait_until grep -q ready node1.log
}

verify_minimal() { cmp primary.data standby.data; }  # The files are rings: this covers the last 64 MiB.

query_valkey() { "$bin_directory/valkey-cli" -h 127.0.0.1 -p $((port + $1)) "${@:2}"; }

start_valkey() {
  local index replication=()
  for index in 0 1; do
    mkdir node$index
    start_node "$bin_directory/valkey-server" --bind 127.0.0.1 --port $((port + index)) --dir node$index \
      --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --save '' --hz 500 \
      --io-threads "${IO_THREADS:-1}" --repl-diskless-sync-delay 0 --client-output-buffer-limit 'replica 0 0 0' \
      "${replication[@]}"
    wait_until match_output PONG query_valkey $index PING
    replication=(--replicaof 127.0.0.1 "$port")
  done
  wait_until match_output 'aof_rewrite_in_progress:0.*master_link_status:up' query_valkey 1 INFO
  wait_until match_output state=online query_valkey 0 INFO replication
  query_valkey 0 SET byte_count 0 >/dev/null
  wait_until match_output '^0$' query_valkey 1 GET byte_count
}

verify_valkey() {
  local byte_count
  byte_count=$(query_valkey 1 GET byte_count)
  standby_count=$((byte_count / 750))
  ((standby_count == confirmed_count && $(du -sb node1/appendonlydir | cut -f1) >= byte_count))
}

query_postgres() { "$bin_directory/psql" -XAt -h 127.0.0.1 -p "$port" -U bench -d postgres -c "$1"; }

# Zero-filled segments stand in for the recycled segments of a server in steady state.
preallocate_wal() {
  local index size_mib=${PREALLOCATE_MIB:-$((rate * (seconds + 1) * 800 / 1048576))}
  for ((index = 2; index <= size_mib / 64 + 2; index++)); do
    "${user_prefix[@]}" dd if=/dev/zero bs=8k count=8192 conv=fsync status=none \
      of="$(printf '%s/pg_wal/%08X%08X%08X' "$1" 1 $((index / 64)) $((index % 64)))"
  done
}

start_postgres() {
  if ((EUID == 0)); then  # PostgreSQL requires an unprivileged user.
    user_prefix=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
    chown nobody .
  fi
  "${user_prefix[@]}" "$bin_directory/initdb" -D node0 -U bench -A trust --no-sync --wal-segsize 64 >/dev/null
  cat >>node0/postgresql.conf <<EOF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = $((CONNECTIONS + 100))
shared_buffers = 256MB
wal_buffers = 64MB
wal_sync_method = fdatasync
synchronous_commit = on
synchronous_standby_names = '*'
commit_delay = ${COMMIT_DELAY_US:-0}
max_wal_size = 100GB
wal_keep_size = 100GB
checkpoint_timeout = 1h
autovacuum = off
primary_conninfo = 'host=127.0.0.1 port=$port user=bench sslmode=disable gssencmode=disable'
EOF
  cp -a node0 node1
  touch node1/standby.signal
  if ((${HAS_SPARE:-0})); then
    cp -a node1 node2
    echo "primary_conninfo = 'host=127.0.0.1 port=$((port + 1)) user=bench sslmode=disable gssencmode=disable'" \
      >>node2/postgresql.conf
  fi
  local directory
  for directory in node?; do preallocate_wal "$directory" & done
  wait
  sync -f .
  start_node "$bin_directory/postgres" -D node0 -p "$port"
  wait_until query_postgres 'SELECT 1'
  start_node "$bin_directory/postgres" -D node1 -p $((port + 1))
  wait_until match_output '^streaming.sync$' query_postgres 'SELECT state, sync_state FROM pg_stat_replication'
  [[ -d node2 ]] || return 0
  start_node "$bin_directory/postgres" -D node2 -p $((port + 2))
  wait_until grep -q 'started streaming' node2.log
}

verify_postgres() {  # Reads the standby's WAL files. A logical message has 54 bytes of headers, and its prefix.
  local end_lsn
  end_lsn=$(query_postgres 'SELECT flush_lsn FROM pg_stat_replication')
  standby_count=$("$bin_directory/pg_waldump" -p node1/pg_wal --stats -r LogicalMessage -e "$end_lsn" \
    000000010000000000000001 "$(query_postgres "SELECT pg_walfile_name('$end_lsn')")" |
    awk -v header_bytes=$((ledger_count > 1 ? 60 : 55)) \
      '/^LogicalMessage/ { gsub(/\([^)]*\)/, ""); printf "%.0f", ($3 - header_bytes * $2) / 750 }')
  ((standby_count == confirmed_count))
}

query_etcd() { "$bin_directory/etcdctl" --endpoints 127.0.0.1:$((port + $1)) "${@:2}"; }

start_etcd() {
  local index url=http://127.0.0.1
  for index in 0 1 2; do
    GOGC=400 start_node "$bin_directory/etcd" --name node$index --quota-backend-bytes $((8 << 30)) \
      --listen-client-urls $url:$((port + index)) --advertise-client-urls $url:$((port + index)) \
      --listen-peer-urls $url:$((port + 3 + index)) --initial-advertise-peer-urls $url:$((port + 3 + index)) \
      --initial-cluster "node0=$url:$((port + 3)),node1=$url:$((port + 4)),node2=$url:$((port + 5))"
  done
  for index in 0 1 2; do
    wait_until query_etcd $index endpoint health
    if match_output ', true, false,' query_etcd $index endpoint status; then primary_index=$index; fi
  done
  standby_index=$(((primary_index + 1) % 3))
}

verify_etcd() {  # Compares batches, not transactions: the key's version on a follower counts the puts.
  match_output "\"version\":$(get_result_field batch_count)[,}]" query_etcd $standby_index get log --keys-only -w json
}

install_peers
run_directory=$(mktemp -d "$data_directory/peers.XXXXXX")
trap 'stop_processes; rm -rf "$run_directory"; sync -f "$data_directory"' EXIT
trap 'exit 130' INT TERM
cd "$run_directory"
"start_$backend"

start_ticks=$(get_cpu_ticks)
timeout $((seconds + stall_seconds + 30)) "$install_directory/load_generator" "$backend" $((port + primary_index)) \
  "$rate" "$seconds" "$THREADS" "$CONNECTIONS" "$MAX_BATCH" "$LINGER_US" "${ACK_POLL_US:-100}" "$ledger_count" >result.json &
generator_pid=$!
stall_fields=''
if ((stall_seconds > 0)); then
  sleep 3
  stall_fields="\"primary_mib_before_stall\":$(get_primary_memory_mib),"
  stalled_pids=$(list_node_pids $standby_index)
  kill -STOP $stalled_pids
  sleep "$stall_seconds"
  stall_fields+="\"primary_mib_after_stall\":$(get_primary_memory_mib),"
  kill -CONT $stalled_pids
fi
generator_status=0
wait $generator_pid || generator_status=$?
generator_pid=''
((generator_status == 0)) || { tail -n 5 node*.log >&2; exit_with_error "load_generator exit status $generator_status"; }
cpu_ticks=$(($(get_cpu_ticks) - start_ticks))

confirmed_count=$(get_result_field confirmed_count) verified=true
"verify_$backend" || verified=false
printf '{"peer":"%s","profile":"%s",%s,%s"cpu_seconds_per_million":%.1f,"standby_count":%s,"verified":%s}\n' \
  "$peer" "$profile" "$(tr -d '{}' <result.json)" "$stall_fields" \
  "$(awk "BEGIN { print $cpu_ticks / $(getconf CLK_TCK) * 1e6 / $confirmed_count }")" "${standby_count:-null}" $verified
$verified
