#pragma once

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <mutex>

#include "net/adaptive_mutex.h"
#include "net/connection_table.h"
#include "net/frame_reader.h"
#include "net/network_thread.h"
#include "net/tls.h"

namespace rwal {

using Tcp = asio::ip::tcp;
using Socket = asio::basic_stream_socket<Tcp, Executor>;
using Acceptor = asio::basic_socket_acceptor<Tcp, Executor>;

/// Binds `acceptor` to HOST:PORT, starts to listen, and returns the port.
Result<uint16_t> open_listener(Acceptor& acceptor, const std::string& address);

/// Splits HOST:PORT or [HOST]:PORT.
std::pair<std::string, std::string> split_address(const std::string& address);

/// One TCP connection, with or without TLS.
///
/// Input (connection_input.cpp) is one chain of operations on the owner thread: resolve, connect, then wait
/// and read repeatedly. Only this chain creates events, so they are in order, and the disconnect is the last.
/// Output (connection_output.cpp) can be written by any thread, but by one at a time: the active writer also
/// sends what other threads queue meanwhile.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// `bulk_thread` writes what is too large to be written by the sender.
  Connection(ConnectionId id, Socket socket, NetworkThread& owner, NetworkThread& bulk_thread,
             ConnectionTable& table, const TransportOptions& options);

  // One of these starts the input chain. They and `handle_readable` run on the owner thread.
  void start_outgoing(const std::string& address, const std::optional<TlsContext>& tls);
  void start_accepted(const std::optional<TlsContext>& tls);
  /// Reads about `max_bytes` at most, and returns their number.
  size_t handle_readable(size_t max_bytes);

  // The remaining public methods are thread-safe.

  void queue_message(const Message& message);
  /// Returns true if there is new output and no active writer. The caller is then the active writer, and must
  /// call `write_output` or `post_write`.
  bool try_acquire_output();
  void write_output();
  void post_write();
  /// Implements `Network::close`.
  void request_close();
  /// Makes one attempt to send what is queued, and closes the socket. The input chain then reports `reason`.
  void close_socket(const Error& reason);
  /// Like `close_socket`. On an accepted connection, first logs `reason` and queues `ConnectionRejected`.
  void reject(const Error& reason);
  /// Calls `reject` on the owner thread, after a pending `start_accepted`: nothing can be sent before that.
  void post_rejection(const Error& reason);

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }
  [[nodiscard]] bool is_close_requested() const { return is_close_requested_; }
  [[nodiscard]] bool is_client() const { return kind_ == Kind::kClient; }
  [[nodiscard]] int64_t get_unsent_bytes() const { return unsent_account_.get_bytes(); }
  /// Returns 0 without a partial frame. The value is higher for a frame whose last bytes arrived earlier.
  [[nodiscard]] int64_t get_partial_frame_staleness() const;

 private:
  enum class Kind : uint8_t { kOutgoing, kUnidentified, kClient, kPeer };

  void start_connect_timer();
  void stop_connect_timer();
  void connect_socket(const std::vector<Tcp::endpoint>& endpoints, const std::optional<TlsContext>& tls);
  void start_stream(const std::optional<TlsContext>& tls);
  Result<size_t> read_socket(size_t max_bytes);
  Result<size_t> receive_bytes(std::span<char> buffer);
  Result<void> handle_ciphertext(std::string_view ciphertext);
  Result<void> handle_plaintext(std::string_view plaintext);
  Result<void> admit_message(const Message& message);
  void finish_input(const Error& reason);

  /// Requires `queue_mutex_`, as does `take_queued_slices`.
  void queue_slice(SharedBytes slice);
  void take_queued_slices(size_t max_bytes);
  /// Writes the output that waited for the TCP or TLS handshake.
  void resume_output();
  /// Fills `writing_` if it is empty. If there is no output, ends the active writer and returns false.
  bool prepare_output();
  /// Makes one system call. Returns 0 if the socket's buffer is full or the connection is broken.
  size_t send_prepared_output();
  void close_accounts();

  const ConnectionId id_;
  ConnectionTable& table_;
  const TransportOptions& options_;
  NetworkThread& owner_;
  NetworkThread& bulk_thread_;
  std::atomic<Kind> kind_;
  std::atomic<bool> is_close_requested_ = false;
  alignas(64) ByteAccount partial_frame_account_;
  ByteAccount unsent_account_;
  std::atomic<TimePoint> partial_frame_time_{};

  // Used only by the input chain.
  asio::steady_timer connect_timer_;
  bool is_established_ = false;
  bool is_input_finished_ = false;
  FrameReader frame_reader_;

  /// Held for one system call or TLS operation, and never by `queue_message`. Precedes `queue_mutex_`.
  AdaptiveMutex socket_mutex_;
  Socket socket_;
  std::string remote_address_;
  bool is_stream_started_ = false;
  std::unique_ptr<TlsSession> tls_;
  std::optional<Error> close_reason_;
  std::deque<SharedBytes> writing_;  ///< Bytes for the socket: ciphertext with TLS.
  int64_t writing_cost_ = 0;         ///< The part of `unsent_account_` that `writing_` holds.

  AdaptiveMutex queue_mutex_;
  std::deque<SharedBytes> queued_;
  std::atomic<size_t> queued_bytes_ = 0;
  bool has_new_output_ = false;
  bool has_active_writer_ = false;
};

}  // namespace rwal
