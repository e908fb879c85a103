// One Connection class per peer. A connection carries at most one batch at a time. A batch is the
// concatenation of its transactions and is stored as one value. Any error reply throws.
#pragma once

#include <arpa/inet.h>
#include <libpq-fe.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <chrono>
#include <map>
#include <memory>
#include <random>
#include <stdexcept>
#include <string>
#include <string_view>
#include <system_error>
#include <thread>
#include <vector>

inline constexpr size_t kTransactionBytes = 5 * 150;

class Connection {
 public:
  virtual ~Connection() = default;
  virtual int get_fd() const = 0;
  virtual void send_batch(std::string_view payload) = 0;
  // Call when get_fd() is readable. Returns true once the batch is durable on two nodes.
  virtual bool read_confirmation() = 0;
};

class LoopbackSocket {
 public:
  explicit LoopbackSocket(uint16_t port) : fd(socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
    if (connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
      throw std::system_error(errno, std::generic_category(), "connect to port " + std::to_string(port));
    const int enabled = 1;
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  }
  LoopbackSocket(const LoopbackSocket&) = delete;
  ~LoopbackSocket() { close(fd); }

  void send_bytes(std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t byte_count = send(fd, bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (byte_count < 0) throw std::system_error(errno, std::generic_category(), "send");
      bytes.remove_prefix(byte_count);
    }
  }
  std::string receive_bytes() const {
    char buffer[4096];
    const ssize_t byte_count = recv(fd, buffer, sizeof buffer, 0);
    if (byte_count <= 0) throw std::runtime_error("recv: connection closed by the server");
    return std::string(buffer, byte_count);
  }
  // Requires that exactly one single-line reply is outstanding.
  std::string receive_line() const {
    std::string line;
    while (!line.ends_with("\r\n")) line += receive_bytes();
    return line;
  }

  const int fd;
};

class MinimalConnection : public Connection {
 public:
  explicit MinimalConnection(uint16_t port) : socket_(port) {}
  int get_fd() const override { return socket_.fd; }
  void send_batch(std::string_view payload) override {
    const uint32_t size = payload.size();
    socket_.send_bytes(request_.assign(reinterpret_cast<const char*>(&size), sizeof size).append(payload));
  }
  bool read_confirmation() override { return socket_.receive_bytes() == "+"; }

 private:
  LoopbackSocket socket_;
  std::string request_;
};

// The append-only file is the log: SET overwrites one key, so the data set does not grow.
class ValkeyConnection : public Connection {
 public:
  explicit ValkeyConnection(uint16_t port) : socket_(port) {}
  int get_fd() const override { return socket_.fd; }
  void send_batch(std::string_view payload) override {
    const std::string size = std::to_string(payload.size());
    request_.assign("*3\r\n$3\r\nSET\r\n$3\r\nlog\r\n$").append(size).append("\r\n").append(payload);
    request_.append("\r\nINCRBY byte_count ").append(size).append("\r\nWAITAOF 1 1 0\r\n");
    socket_.send_bytes(request_);
    reply_.clear();
  }
  bool read_confirmation() override {
    reply_ += socket_.receive_bytes();
    if (reply_.find('-') != std::string::npos) throw std::runtime_error("valkey: " + reply_);
    return reply_.ends_with("*2\r\n:1\r\n:1\r\n");
  }

 private:
  LoopbackSocket socket_;
  std::string request_, reply_;
};

// A Valkey replica reports its fsynced offset once per second or in reply to REPLCONF GETACK, and the
// reply to a batch's own GETACK precedes that batch's fsync. Each unsatisfiable WAIT triggers a GETACK.
inline void poll_valkey_replica(std::stop_token stop_token, uint16_t port, int interval_us) {
  const LoopbackSocket wait_socket(port), unblock_socket(port);
  wait_socket.send_bytes("CLIENT ID\r\n");
  const std::string unblock_command = "CLIENT UNBLOCK " + wait_socket.receive_line().substr(1);
  while (!stop_token.stop_requested()) {
    wait_socket.send_bytes("WAIT 2 1\r\n");
    std::this_thread::sleep_for(std::chrono::microseconds(interval_us));
    unblock_socket.send_bytes(unblock_command);
    unblock_socket.receive_line();
    wait_socket.receive_line();
  }
}

// A transactional logical message writes only WAL; its commit waits for the synchronous standby. With several
// ledgers, the transactions are spread over them by Zipf, and a batch has one message for each of its
// ledgers.
class PostgresConnection : public Connection {
 public:
  PostgresConnection(uint16_t port, int ledger_count) : has_ledgers_(ledger_count > 1) {
    std::vector<double> weights;
    for (int rank = 1; rank <= ledger_count; ++rank) weights.push_back(1.0 / rank);
    ledger_choice_ = {weights.begin(), weights.end()};
    const std::string parameters =
        "host=127.0.0.1 user=bench dbname=postgres sslmode=disable gssencmode=disable port=" +
        std::to_string(port);
    connection_.reset(PQconnectdb(parameters.c_str()));
    const char* query =
        has_ledgers_ ? "SELECT count(pg_logical_emit_message(true, ledger, substr($1::bytea, start, size))) "
                       "FROM unnest($2::text[], $3::int[], $4::int[]) AS part(ledger, start, size)"
                     : "SELECT pg_logical_emit_message(true, 'w', $1::bytea)";
    check_result(PQprepare(connection_.get(), "emit", query, 0, nullptr), PGRES_COMMAND_OK);
  }
  int get_fd() const override { return PQsocket(connection_.get()); }
  void send_batch(std::string_view payload) override {
    std::map<int, size_t> ledger_bytes;
    for (size_t offset = 0; has_ledgers_ && offset < payload.size(); offset += kTransactionBytes)
      ledger_bytes[ledger_choice_(random_)] += kTransactionBytes;
    std::string arrays[3];
    size_t start = 1;
    for (const auto& [ledger, size] : ledger_bytes) {
      const size_t elements[] = {kFirstLedgerName + ledger, start, size};
      for (int index = 0; index < 3; ++index)
        arrays[index] += (start == 1 ? "{" : ",") + std::to_string(elements[index]);
      start += size;
    }
    for (std::string& array : arrays) array += "}";
    const char* values[] = {payload.data(), arrays[0].c_str(), arrays[1].c_str(), arrays[2].c_str()};
    const int lengths[4] = {static_cast<int>(payload.size())}, is_binary[4] = {1};
    if (!PQsendQueryPrepared(connection_.get(), "emit", has_ledgers_ ? 4 : 1, values, lengths, is_binary, 1))
      throw_error();
  }
  bool read_confirmation() override {
    if (!PQconsumeInput(connection_.get())) throw_error();
    while (!PQisBusy(connection_.get())) {
      PGresult* result = PQgetResult(connection_.get());
      if (!result) return true;  // ReadyForQuery, which follows the commit.
      check_result(result, PGRES_TUPLES_OK);
    }
    return false;
  }

 private:
  [[noreturn]] void throw_error() const { throw std::runtime_error(PQerrorMessage(connection_.get())); }
  void check_result(PGresult* result, ExecStatusType expected_status) const {
    const ExecStatusType status = PQresultStatus(result);
    PQclear(result);
    if (status != expected_status) throw_error();
  }

  static constexpr size_t kFirstLedgerName = 100'000;  // The verification needs names of equal length.
  const bool has_ledgers_;
  std::mt19937_64 random_{std::random_device{}()};
  std::discrete_distribution<int> ledger_choice_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
};

// Uses the HTTP/JSON gateway, which adds JSON and base64 decoding to the server's CPU time.
class EtcdConnection : public Connection {
 public:
  explicit EtcdConnection(uint16_t port) : socket_(port) {}
  int get_fd() const override { return socket_.fd; }
  // payload.size() must be a multiple of 3: the base64 encoder emits no padding.
  void send_batch(std::string_view payload) override {
    static constexpr char kAlphabet[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    std::string body = R"({"key":"bG9n","value":")";
    const auto* bytes = reinterpret_cast<const uint8_t*>(payload.data());
    for (size_t offset = 0; offset < payload.size(); offset += 3) {
      const int bits = bytes[offset] << 16 | bytes[offset + 1] << 8 | bytes[offset + 2];
      for (int shift = 18; shift >= 0; shift -= 6) body += kAlphabet[bits >> shift & 63];
    }
    body += "\"}";
    socket_.send_bytes("POST /v3/kv/put HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: " +
                       std::to_string(body.size()) + "\r\n\r\n" + body);
    reply_.clear();
  }
  bool read_confirmation() override {
    reply_ += socket_.receive_bytes();
    if (reply_.size() >= 12 && !reply_.starts_with("HTTP/1.1 200"))
      throw std::runtime_error("etcd: " + reply_);
    return reply_.ends_with("}}");
  }

 private:
  LoopbackSocket socket_;
  std::string reply_;
};
