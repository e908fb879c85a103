#pragma once

// The C API. Each function has the semantics of its counterpart in rwal/client.h.
// Pointers must not be NULL unless a comment allows it. Output parameters are written only on success.
//
// Later releases keep every function and the layout of every struct, so compiled callers keep working. New
// options are named `rwal_option`s, and new results have their own functions.
//
// No function throws, ends early on a signal or is a cancellation point. A call that cannot allocate memory
// fails with RWAL_OVERLOADED. In a child of `fork`, calls with inherited objects fail with RWAL_CLOSED, and
// closing them does not affect the parent.

// NOLINTBEGIN: this header is C, so the checks for C++ names and idioms do not apply.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define RWAL_DEFAULT_TIMEOUT_NS INT64_C(3000000000)
/// 16 hexadecimal digits and a null character.
#define RWAL_LOG_ID_SIZE 17
/// The longest name or address, and a null character.
#define RWAL_NAME_SIZE 257

/// RWAL_OK, or a value of `rwal::ErrorCode`.
typedef enum rwal_status {
  RWAL_OK = 0,
  RWAL_INVALID_ARGUMENT = 1,
  RWAL_TOO_LARGE = 2,
  RWAL_OVERLOADED = 3,
  RWAL_LOG_FULL = 4,
  RWAL_UNAVAILABLE = 5,
  RWAL_WRITER_FENCED = 6,
  RWAL_PREDECESSOR_FAILED = 7,
  RWAL_OUTCOME_UNKNOWN = 8,
  RWAL_EXPIRED = 9,
  RWAL_TRIMMED = 10,
  RWAL_NOT_FOUND = 11,
  RWAL_ALREADY_EXISTS = 12,
  RWAL_PERMISSION_DENIED = 13,
  RWAL_LOG_MISMATCH = 14,
  RWAL_CORRUPTION = 15,
  RWAL_IO_ERROR = 16,
  RWAL_NO_SPACE = 17,
  RWAL_PROTOCOL_VIOLATION = 18,
  RWAL_UNSUPPORTED_VERSION = 19,
  RWAL_NOT_PRIMARY = 20,
  RWAL_GENERATION_CLOSED = 21,
  RWAL_CLOSED = 22,
} rwal_status;

typedef struct rwal_client rwal_client;
typedef struct rwal_writer rwal_writer;
typedef struct rwal_reader rwal_reader;
typedef struct rwal_completion_queue rwal_completion_queue;

/// A field of the C++ options struct, by its name. `value` is text as in cluster.toml: "true", "4", "64MiB",
/// "200us", or an RFC 3339 time. A name that the library does not know is RWAL_INVALID_ARGUMENT.
typedef struct rwal_option {
  const char* name;
  const char* value;
} rwal_option;

/// A field that is zero or NULL has its default. `servers` and the TLS files override `config_path`.
typedef struct rwal_client_options {
  const char* config_path;
  const char* const* servers;
  size_t server_count;
  const char* tls_ca_file;
  const char* tls_certificate_file;
  const char* tls_key_file;
  size_t thread_count;
  size_t max_buffered_bytes;
} rwal_client_options;

typedef struct rwal_writer_options {
  const char* name;  ///< NULL for an anonymous writer.
  bool refuses_when_buffer_full;
} rwal_writer_options;

typedef struct rwal_record {
  const char* data;
  size_t size;
} rwal_record;

typedef struct rwal_commit {
  uint64_t lsn;
  const rwal_record* records;
  size_t record_count;
} rwal_commit;

typedef enum rwal_outcome_kind { RWAL_CONFIRMED = 0, RWAL_REFUSED = 1, RWAL_UNKNOWN = 2 } rwal_outcome_kind;

typedef struct rwal_outcome {
  rwal_outcome_kind kind;
  rwal_status reason;     ///< RWAL_OK if confirmed.
  uint64_t lsn;           ///< Zero unless confirmed.
  const char* message;    ///< NULL if confirmed.
  const char* commit_id;  ///< NULL unless unknown.
} rwal_outcome;

typedef struct rwal_completion {
  uint64_t tag;
  rwal_outcome outcome;
} rwal_completion;

typedef struct rwal_released_range {
  uint64_t first_lsn;
  uint64_t last_lsn;
} rwal_released_range;

typedef struct rwal_active_instance {
  uint64_t takeover_id;  ///< Zero if the engine has no active instance.
  char instance[RWAL_NAME_SIZE];
  char address[RWAL_NAME_SIZE];
} rwal_active_instance;

typedef struct rwal_consumer {
  char name[RWAL_NAME_SIZE];
  uint64_t lsn;
} rwal_consumer;

/// An lsn and its branch. The text form of `log_id` is its 16 hexadecimal digits.
typedef struct rwal_position {
  uint64_t log_id;
  uint64_t lsn;
} rwal_position;

/// The error of one call. Free it with `rwal_free_error`.
typedef struct rwal_error {
  rwal_status status;
  const char* message;
} rwal_error;

typedef struct rwal_resolution {
  rwal_outcome_kind kind;
  uint64_t lsn;        ///< Zero unless confirmed.
  rwal_error* reason;  ///< NULL if confirmed.
} rwal_resolution;

/// `outcome` and its strings are valid during the call. Must not block.
typedef void (*rwal_outcome_callback)(void* context, const rwal_outcome* outcome);
typedef void (*rwal_consumer_callback)(void* context, const char* consumer, uint64_t lsn);
typedef void (*rwal_name_callback)(void* context, const char* name);

/// Returns the snake_case name of `status`, for example "log_full".
const char* rwal_get_status_name(rwal_status status);
/// Returns the message of this thread's last failed call. It is valid until the thread's next failed call.
/// Where a caller can move between threads, use the functions that return an `rwal_error` instead.
const char* rwal_get_error_message(void);

rwal_status rwal_connect_client(const rwal_client_options* options, int64_t timeout_ns, rwal_client** client);
/// `named_options`: log_name, log_id, is_operator, connections_per_thread, coalescing_interval,
/// poll_duration, deny_list_file.
rwal_status rwal_connect_client_with_options(const rwal_client_options* options,
                                             const rwal_option* named_options, size_t option_count,
                                             int64_t timeout_ns, rwal_client** client);
/// Writers and readers of `client` stay usable. Like the other close functions, accepts NULL.
void rwal_close_client(rwal_client* client);
rwal_status rwal_get_commit_lsn(rwal_client* client, int64_t timeout_ns, uint64_t* commit_lsn);
/// The strings of `outcome` are valid until this thread's next `rwal_resolve_commit` or
/// `rwal_commit_records`.
rwal_status rwal_resolve_commit(rwal_client* client, const char* commit_id, int64_t timeout_ns,
                                rwal_outcome* outcome);
rwal_status rwal_advance_checkpoint(rwal_client* client, const char* consumer, uint64_t lsn,
                                    int64_t timeout_ns, rwal_released_range* released);
rwal_status rwal_remove_consumer(rwal_client* client, const char* consumer, int64_t timeout_ns);
/// Calls `callback` for each consumer before it returns.
rwal_status rwal_list_consumers(rwal_client* client, int64_t timeout_ns, rwal_consumer_callback callback,
                                void* context);
bool rwal_is_checkpoint_requested(const rwal_client* client);
/// Calls `callback` for each consumer that causes the checkpoint request, slowest first, before it returns.
rwal_status rwal_list_lagging_consumers(const rwal_client* client, rwal_name_callback callback,
                                        void* context);
/// The two lists without a callback, for a runtime that may shut down during the call. They write at most
/// `capacity` elements. `count` receives the length of the whole list. A lagging consumer's `lsn` is zero.
rwal_status rwal_copy_consumers(rwal_client* client, int64_t timeout_ns, rwal_consumer* consumers,
                                size_t capacity, size_t* count);
rwal_status rwal_copy_lagging_consumers(const rwal_client* client, rwal_consumer* consumers, size_t capacity,
                                        size_t* count);

rwal_status rwal_get_active_instance(rwal_client* client, const char* engine, int64_t timeout_ns,
                                     rwal_active_instance* active);
/// After `timeout_ns` it succeeds, and `active` equals `previous`. `previous` may be NULL for no instance,
/// and may point to the same struct as `active`.
rwal_status rwal_wait_for_instance_change(rwal_client* client, const char* engine,
                                          const rwal_active_instance* previous, int64_t timeout_ns,
                                          rwal_active_instance* active);

// A `log_id` names the branch of a position. As an argument it may be NULL, for the client's default.

/// `log_id` receives RWAL_LOG_ID_SIZE bytes.
rwal_status rwal_get_log_id(rwal_client* client, int64_t timeout_ns, char* log_id);
rwal_status rwal_check_position(rwal_client* client, uint64_t lsn, const char* log_id, int64_t timeout_ns);
rwal_status rwal_resolve_commit_on_branch(rwal_client* client, const char* commit_id, const char* log_id,
                                          int64_t timeout_ns, rwal_outcome* outcome);
rwal_status rwal_advance_checkpoint_on_branch(rwal_client* client, const char* consumer, uint64_t lsn,
                                              const char* log_id, int64_t timeout_ns,
                                              rwal_released_range* released);
rwal_status rwal_advance_writer_checkpoint_on_branch(rwal_writer* writer, const char* consumer, uint64_t lsn,
                                                     const char* log_id, int64_t timeout_ns);

/// `options` may be NULL.
rwal_status rwal_open_writer(rwal_client* client, const rwal_writer_options* options, int64_t timeout_ns,
                             rwal_writer** writer);
/// `options`: name, refuses_when_buffer_full, progress_timeout.
rwal_status rwal_open_writer_with_options(rwal_client* client, const rwal_option* options,
                                          size_t option_count, int64_t timeout_ns, rwal_writer** writer);
/// Waits for the outcomes of all submitted commits.
void rwal_close_writer(rwal_writer* writer);
/// Closes `writer` on another thread, after the outcomes of its commits.
void rwal_detach_writer(rwal_writer* writer);
/// Copies `records`. Calls `callback` exactly once, at most 25 ms and a scheduling delay after `timeout_ns`.
void rwal_submit_commit(rwal_writer* writer, const rwal_record* records, size_t record_count,
                        int64_t timeout_ns, rwal_outcome_callback callback, void* context);
/// The strings of the result are valid as for `rwal_resolve_commit`.
rwal_outcome rwal_commit_records(rwal_writer* writer, const rwal_record* records, size_t record_count,
                                 int64_t timeout_ns);
uint64_t rwal_get_start_lsn(const rwal_writer* writer);
rwal_status rwal_reset_writer(rwal_writer* writer, int64_t timeout_ns, uint64_t* end_lsn);
rwal_status rwal_advance_writer_checkpoint(rwal_writer* writer, const char* consumer, uint64_t lsn,
                                           int64_t timeout_ns);

/// A `from_lsn` of zero selects the first retained lsn. `node` may be NULL.
rwal_status rwal_open_reader(rwal_client* client, uint64_t from_lsn, const char* node, rwal_reader** reader);
/// `options`: from_lsn, from_time, to_lsn, log_id, node.
rwal_status rwal_open_reader_with_options(rwal_client* client, const rwal_option* options,
                                          size_t option_count, rwal_reader** reader);
void rwal_close_reader(rwal_reader* reader);
/// `commits` are valid until the next call with `reader`.
rwal_status rwal_read_commits(rwal_reader* reader, int64_t timeout_ns, const rwal_commit** commits,
                              size_t* commit_count);
/// Returns the time of each commit of the last `rwal_read_commits`, in nanoseconds since
/// 1970-01-01T00:00:00Z, or zero for a commit without a time. The array is valid as long as the commits.
const int64_t* rwal_get_commit_times(const rwal_reader* reader);
rwal_status rwal_get_reader_start_lsn(rwal_reader* reader, int64_t timeout_ns, uint64_t* start_lsn);
bool rwal_is_reader_finished(const rwal_reader* reader);

// A completion queue replaces callbacks, for event loops and for languages with costly foreign calls.

rwal_status rwal_open_completion_queue(rwal_completion_queue** queue);
/// Waits for the outcomes of all commits that were submitted with `queue`, and discards them. In an
/// outcome callback it does not wait.
void rwal_close_completion_queue(rwal_completion_queue* queue);
/// Closes `queue` without waiting. Its commits continue, and their outcomes are discarded.
void rwal_detach_completion_queue(rwal_completion_queue* queue);
/// Returns a file descriptor that is readable while `queue` has completions. Only poll it.
int rwal_get_completion_fd(const rwal_completion_queue* queue);
/// Like `rwal_submit_commit`, but `data` holds the concatenated records and the outcome goes to `queue`.
void rwal_submit_packed_commit(rwal_writer* writer, const char* data, const size_t* record_sizes,
                               size_t record_count, int64_t timeout_ns, rwal_completion_queue* queue,
                               uint64_t tag);
/// Like `rwal_submit_packed_commit`, but blocks for at most `max_block_ns`. Returns false, and has no effect,
/// if the client buffer is then still full and `timeout_ns` has not expired.
bool rwal_try_submit_packed_commit(rwal_writer* writer, const char* data, const size_t* record_sizes,
                                   size_t record_count, int64_t timeout_ns, int64_t max_block_ns,
                                   rwal_completion_queue* queue, uint64_t tag);
/// Removes all completions without blocking and returns their count. They are valid until the next call with
/// `queue`, so only one thread may make it.
size_t rwal_take_completions(rwal_completion_queue* queue, const rwal_completion** completions);
/// Like `rwal_advance_checkpoint_r`, but does not block. The completion is RWAL_CONFIRMED with the last
/// released lsn, or has the error as its `reason`.
void rwal_submit_checkpoint(rwal_client* client, const char* consumer, rwal_position position,
                            int64_t timeout_ns, rwal_completion_queue* queue, uint64_t tag);

// Each remaining function that returns `rwal_error*` returns NULL on success. The caller owns the error, so
// it does not depend on the calling thread.

/// Copies `message`. Never returns NULL.
rwal_error* rwal_create_error(rwal_status status, const char* message);
/// Accepts NULL.
void rwal_free_error(rwal_error* error);

// The reentrant forms of the functions above. A position above lsn 0 needs a nonzero `log_id`.

/// `options` may be NULL. `named_options` also include config_path, server (once for each), tls_ca_file,
/// tls_certificate_file, tls_key_file, thread_count and max_buffered_bytes.
rwal_error* rwal_connect_client_r(const rwal_client_options* options, const rwal_option* named_options,
                                  size_t option_count, int64_t timeout_ns, rwal_client** client);
rwal_error* rwal_get_log_id_r(rwal_client* client, int64_t timeout_ns, uint64_t* log_id);
rwal_error* rwal_get_commit_lsn_r(rwal_client* client, int64_t timeout_ns, uint64_t* commit_lsn);
rwal_error* rwal_check_position_r(rwal_client* client, rwal_position position, int64_t timeout_ns);
/// `log_id` may be zero. The caller frees `resolution->reason`.
rwal_error* rwal_resolve_commit_r(rwal_client* client, const char* commit_id, uint64_t log_id,
                                  int64_t timeout_ns, rwal_resolution* resolution);
rwal_error* rwal_advance_checkpoint_r(rwal_client* client, const char* consumer, rwal_position position,
                                      int64_t timeout_ns, rwal_released_range* released);
rwal_error* rwal_remove_consumer_r(rwal_client* client, const char* consumer, int64_t timeout_ns);
rwal_error* rwal_copy_consumers_r(rwal_client* client, int64_t timeout_ns, rwal_consumer* consumers,
                                  size_t capacity, size_t* count);
rwal_error* rwal_copy_lagging_consumers_r(const rwal_client* client, rwal_consumer* consumers,
                                          size_t capacity, size_t* count);
rwal_error* rwal_get_active_instance_r(rwal_client* client, const char* engine, int64_t timeout_ns,
                                       rwal_active_instance* active);
rwal_error* rwal_wait_for_instance_change_r(rwal_client* client, const char* engine,
                                            const rwal_active_instance* previous, int64_t timeout_ns,
                                            rwal_active_instance* active);
rwal_error* rwal_open_writer_r(rwal_client* client, const rwal_option* options, size_t option_count,
                               int64_t timeout_ns, rwal_writer** writer);
rwal_error* rwal_reset_writer_r(rwal_writer* writer, int64_t timeout_ns, uint64_t* end_lsn);
rwal_error* rwal_advance_writer_checkpoint_r(rwal_writer* writer, const char* consumer,
                                             rwal_position position, int64_t timeout_ns);
/// The reader starts after `after`, or as `options` specify if it is NULL.
rwal_error* rwal_open_reader_r(rwal_client* client, const rwal_position* after, const rwal_option* options,
                               size_t option_count, rwal_reader** reader);
rwal_error* rwal_read_commits_r(rwal_reader* reader, int64_t timeout_ns, const rwal_commit** commits,
                                size_t* commit_count);
rwal_error* rwal_get_reader_start_lsn_r(rwal_reader* reader, int64_t timeout_ns, uint64_t* start_lsn);
rwal_error* rwal_open_completion_queue_r(rwal_completion_queue** queue);

/// Like `rwal_read_commits`, but never blocks. It also returns no commit while no node serves the reader.
rwal_error* rwal_poll_commits(rwal_reader* reader, const rwal_commit** commits, size_t* commit_count);
/// Adds a completion with `tag` to `queue` whenever `rwal_poll_commits` gets a result, until `reader` is
/// closed. Call `rwal_poll_commits` after each, or no further one follows. `queue` may be closed first.
rwal_error* rwal_watch_reader(rwal_reader* reader, rwal_completion_queue* queue, uint64_t tag);

// A cluster: see rwal/cluster.h. Its clients share its threads and connections, and may outlive it.

typedef struct rwal_cluster rwal_cluster;

typedef struct rwal_log_info {
  const char* log_name;
  uint64_t log_id;
  const char* const* replicas;
  size_t replica_count;
} rwal_log_info;

typedef struct rwal_log_list {
  const rwal_log_info* logs;
  size_t log_count;
} rwal_log_list;

/// Takes the options of `rwal_connect_client_r`.
rwal_error* rwal_connect_cluster(const rwal_client_options* options, const rwal_option* named_options,
                                 size_t option_count, int64_t timeout_ns, rwal_cluster** cluster);
void rwal_close_cluster(rwal_cluster* cluster);
rwal_error* rwal_open_log(rwal_cluster* cluster, const char* log_name, int64_t timeout_ns,
                          rwal_client** client);
/// `options`: log_budget, primary_rack.
rwal_error* rwal_create_log(rwal_cluster* cluster, const char* log_name, const rwal_option* options,
                            size_t option_count, int64_t timeout_ns, rwal_client** client);
rwal_error* rwal_list_logs(rwal_cluster* cluster, int64_t timeout_ns, rwal_log_list** list);
void rwal_free_log_list(rwal_log_list* list);

// The host of an engine that is not pipelined: see rwal/engine_host.h. All its functions are thread-safe, but
// the engine's callbacks must not call one that blocks.

typedef struct rwal_engine_host rwal_engine_host;

/// The methods of `rwal::Engine`. They run on threads of the host, or on a thread that is in a call of the
/// host. Each returns NULL, or a result of `rwal_create_error`, which ends the host.
typedef struct rwal_engine {
  uintptr_t context;
  rwal_error* (*load_checkpoint)(uintptr_t context, rwal_position* position);
  /// Applies all `commits`, which are valid during the call. They belong to the branch `log_id`.
  rwal_error* (*apply_commits)(uintptr_t context, uint64_t log_id, const rwal_commit* commits,
                               size_t commit_count);
  rwal_error* (*save_checkpoint)(uintptr_t context, rwal_position position);
  /// May be NULL, for standard error.
  void (*report_warning)(uintptr_t context, const char* message);
} rwal_engine;

/// Copies `engine`. `options`: name, instance, address, timeout, lease_timeout, checkpoint_interval,
/// eviction_timeout, is_new_engine, commit_prefix, previous_commit_prefix.
rwal_error* rwal_start_engine_host(rwal_client* client, const rwal_engine* engine, const rwal_option* options,
                                   size_t option_count, rwal_engine_host** host);
/// No callback of the engine runs after it returns. Later calls fail with RWAL_CLOSED.
rwal_error* rwal_stop_engine_host(rwal_engine_host* host);
/// Stops `host` if necessary.
void rwal_close_engine_host(rwal_engine_host* host);
rwal_error* rwal_follow_log(rwal_engine_host* host, int64_t timeout_ns, bool* is_active);
rwal_error* rwal_take_over(rwal_engine_host* host);
rwal_error* rwal_keep_active(rwal_engine_host* host, int64_t timeout_ns);
bool rwal_is_engine_active(const rwal_engine_host* host);
rwal_error* rwal_check_engine_active(const rwal_engine_host* host);
rwal_position rwal_get_engine_position(const rwal_engine_host* host);
void rwal_request_engine_checkpoint(rwal_engine_host* host);
/// `data` holds the concatenated records. Returns once the engine has applied the commit.
rwal_error* rwal_commit_engine_records(rwal_engine_host* host, const char* data, const size_t* record_sizes,
                                       size_t record_count, uint64_t* lsn);
rwal_error* rwal_confirm_read(rwal_engine_host* host);
/// The previous two functions without a waiting thread. The completion is RWAL_CONFIRMED on success,
/// RWAL_UNKNOWN with an empty `commit_id` for RWAL_OUTCOME_UNKNOWN, and otherwise RWAL_REFUSED.
void rwal_submit_engine_commit(rwal_engine_host* host, const char* data, const size_t* record_sizes,
                               size_t record_count, rwal_completion_queue* queue, uint64_t tag);
void rwal_submit_read_confirmation(rwal_engine_host* host, rwal_completion_queue* queue, uint64_t tag);

#ifdef __cplusplus
}
#endif

// NOLINTEND
