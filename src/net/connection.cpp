#include "net/connection.h"

namespace rwal {
namespace {

ConnectionId allocate_id() {
  static std::atomic<ConnectionId> last_id = 0;
  return ++last_id;
}

}  // namespace

Connection::Connection(ConnectionContext context, ConnectionKind kind, std::string remote_address)
    : id_(allocate_id()),
      context_(context),
      kind_(kind),
      owner_(&context.threads.select_owner({id_, kind})),
      partial_frame_account_(context.table.open_partial_frame_account()),
      unsent_account_(context.table.open_unsent_account()),
      remote_address_(std::move(remote_address)) {
  if (kind == ConnectionKind::kOutgoing) close_accounts();
  queue_slice({nullptr, kConnectionPreamble});
}

void Connection::post_to_owner(std::function<void()> task) {
  get_owner().post_task([self = shared_from_this(), task = std::move(task)] {
    if (self->get_owner().is_current()) return task();
    self->post_to_owner(task);
  });
}

void Connection::start_setup() {
  const Duration timeout = context_.options.connect_timeout;
  context_.opener.start_setup(id_, timeout, [self = shared_from_this(), timeout] {
    self->post_rejection(format_error(ErrorCode::kUnavailable, "not established within connect_timeout={}s",
                                      to_seconds(timeout)));
  });
}

void Connection::finish_setup() {
  if (!std::exchange(is_setup_finished_, true)) context_.opener.finish_setup(id_);
}

void Connection::attach_socket(const FileDescriptor& socket, const std::optional<TlsContext>& tls) {
  post_to_owner([this, socket, tls] {
    if (is_closed_) return;
    socket_ = socket;
    start_stream(tls);
  });
}

void Connection::start_stream(const std::optional<TlsContext>& tls) {
  const bool is_outgoing = kind_ == ConnectionKind::kOutgoing;
  if (tls)
    tls_ = std::make_unique<TlsSession>(*tls,
                                        is_outgoing ? TlsSession::Side::kClient : TlsSession::Side::kServer);
  register_socket();
  if (!is_outgoing) return;
  if (!tls) finish_setup();
  get_owner().schedule_write(shared_from_this());
}

void Connection::register_socket() {
  if (is_closed_) return;
  if (const auto result = get_owner().add_socket(socket_, shared_from_this()); !result)
    return reject(result.error());
  is_registered_ = true;
  if (is_output_blocked_) get_owner().watch_writability(socket_, id_, true);
  if (kind_ == ConnectionKind::kPeer) get_owner().prioritize_socket(id_);
}

void Connection::deregister_socket() {
  if (std::exchange(is_registered_, false)) get_owner().remove_socket(socket_, id_);
}

bool Connection::try_change_owner() {
  NetworkThread& owner =
      context_.threads.select_owner({id_, kind_, last_priority_, output_meter_.get_rate()});
  if (owner.is_current() || !is_registered_) return false;
  deregister_socket();
  owner_ = &owner;
  post_to_owner([this] { register_socket(); });
  return true;
}

void Connection::request_close() {
  is_close_requested_ = true;
  post_to_owner([this] { close_socket({ErrorCode::kClosed, "closed locally"}); });
}

void Connection::post_rejection(const Error& reason) {
  close_accounts();
  post_to_owner([this, reason] { reject(reason); });
}

void Connection::reject(const Error& reason) {
  if (kind_ != ConnectionKind::kOutgoing && !is_closed_) {
    context_.options.log_warning(
        fmt::format("rejected the connection from address={}: {}", remote_address_, reason.message));
    encode_queued_messages();
    encode_message(ConnectionRejected{reason});
  }
  close_socket(reason);
}

void Connection::close_socket(const Error& reason) {
  if (std::exchange(is_closed_, true)) return;
  write_remaining_output();
  deregister_socket();
  socket_ = {};
  finish_setup();
  close_accounts();
  context_.table.remove_connection(id_);
  if (kind_ == ConnectionKind::kUnidentified) return;
  // The inbox can still hold events from the previous owner, which must come first.
  post_to_owner([this, reason] {
    get_owner().add_event(shared_from_this(),
                          make_error(reason.code, "address={}: {}", remote_address_, reason.message));
  });
}

void Connection::close_accounts() {
  partial_frame_account_.close();
  unsent_account_.close();
}

}  // namespace rwal
