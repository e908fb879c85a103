#include <span>
#include <string_view>

#include "conversion.h"

using rwal::Lsn;
using rwal::Result;
using rwal::run_guarded;
using rwal::Timeout;

namespace {

/// `visit` runs outside `run_guarded`, which would abort at a `pthread_exit` in the application's callback.
/// CPython ends a thread that way if it calls back while the interpreter exits.
template <typename Element>
rwal_status visit_list(const auto& get_list, const auto& visit) {
  std::vector<Element> elements;
  const rwal_status status = run_guarded([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(elements, Result<std::vector<Element>>(get_list()));
    return {};
  });
  const rwal::CancellationBlocker blocker;
  for (const Element& element : elements) visit(element);
  return status;
}

/// Fills the output parameters of `rwal_copy_consumers` from callbacks.
struct ConsumerArray {
  std::span<rwal_consumer> elements;
  size_t count = 0;

  static void add_consumer(void* context, const char* name, uint64_t lsn) {
    auto& array = *static_cast<ConsumerArray*>(context);
    if (array.count++ >= array.elements.size()) return;
    rwal_consumer& consumer = array.elements[array.count - 1] = {.name = {}, .lsn = lsn};
    std::string_view(name).copy(std::data(consumer.name), RWAL_NAME_SIZE - 1);
  }
};

}  // namespace

rwal_status rwal_connect_client(const rwal_client_options* options, int64_t timeout_ns,
                                rwal_client** client) {
  return rwal_connect_client_with_options(options, nullptr, 0, timeout_ns, client);
}

rwal_status rwal_connect_client_with_options(const rwal_client_options* options,
                                             const rwal_option* named_options, size_t option_count,
                                             int64_t timeout_ns, rwal_client** client) {
  return run_guarded([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto converted,
                          rwal::convert_client_options(options, {named_options, option_count}));
    return store_handle(rwal::Client::connect(converted, Timeout(timeout_ns)), client);
  });
}

void rwal_close_client(rwal_client* client) { rwal::close_handle(client); }

rwal_status rwal_get_log_id(rwal_client* client, int64_t timeout_ns, char* log_id) {
  return run_guarded([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto branch, client->client.get_log_id(Timeout(timeout_ns)));
    log_id[format_log_id(branch).copy(log_id, RWAL_LOG_ID_SIZE - 1)] = '\0';
    return {};
  });
}

rwal_status rwal_check_position(rwal_client* client, uint64_t lsn, const char* log_id, int64_t timeout_ns) {
  return run_guarded([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto branch, rwal::parse_nullable_log_id(log_id));
    return client->client.check_position(Lsn{lsn}, branch, Timeout(timeout_ns));
  });
}

rwal_status rwal_get_commit_lsn(rwal_client* client, int64_t timeout_ns, uint64_t* commit_lsn) {
  return run_guarded(
      [&] { return store_lsn(client->client.get_commit_lsn(Timeout(timeout_ns)), commit_lsn); });
}

rwal_status rwal_resolve_commit(rwal_client* client, const char* commit_id, int64_t timeout_ns,
                                rwal_outcome* outcome) {
  return rwal_resolve_commit_on_branch(client, commit_id, nullptr, timeout_ns, outcome);
}

rwal_status rwal_resolve_commit_on_branch(rwal_client* client, const char* commit_id, const char* log_id,
                                          int64_t timeout_ns, rwal_outcome* outcome) {
  return run_guarded([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto parsed, rwal::parse_commit_id(commit_id));
    RWAL_ASSIGN_OR_RETURN(const auto branch, rwal::parse_nullable_log_id(log_id));
    RWAL_ASSIGN_OR_RETURN(const auto resolved,
                          client->client.resolve_commit(parsed, branch, Timeout(timeout_ns)));
    *outcome = convert_returned_outcome(resolved);
    return {};
  });
}

rwal_status rwal_advance_checkpoint(rwal_client* client, const char* consumer, uint64_t lsn,
                                    int64_t timeout_ns, rwal_released_range* released) {
  return rwal_advance_checkpoint_on_branch(client, consumer, lsn, nullptr, timeout_ns, released);
}

rwal_status rwal_advance_checkpoint_on_branch(rwal_client* client, const char* consumer, uint64_t lsn,
                                              const char* log_id, int64_t timeout_ns,
                                              rwal_released_range* released) {
  return run_guarded([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(const auto branch, rwal::parse_nullable_log_id(log_id));
    RWAL_ASSIGN_OR_RETURN(const auto range,
                          client->client.advance_checkpoint(consumer, Lsn{lsn}, branch, Timeout(timeout_ns)));
    *released = {range.first_lsn.value, range.last_lsn.value};
    return {};
  });
}

rwal_status rwal_remove_consumer(rwal_client* client, const char* consumer, int64_t timeout_ns) {
  return run_guarded([&] { return client->client.remove_consumer(consumer, Timeout(timeout_ns)); });
}

rwal_status rwal_list_consumers(rwal_client* client, int64_t timeout_ns, rwal_consumer_callback callback,
                                void* context) {
  return visit_list<rwal::Consumer>(
      [&] { return client->client.list_consumers(Timeout(timeout_ns)); },
      [&](const rwal::Consumer& consumer) { callback(context, consumer.name.c_str(), consumer.lsn.value); });
}

bool rwal_is_checkpoint_requested(const rwal_client* client) {
  return client->client.is_checkpoint_requested();
}

rwal_status rwal_list_lagging_consumers(const rwal_client* client, rwal_name_callback callback,
                                        void* context) {
  return visit_list<std::string>([&] { return client->client.list_lagging_consumers(); },
                                 [&](const std::string& name) { callback(context, name.c_str()); });
}

rwal_status rwal_copy_consumers(rwal_client* client, int64_t timeout_ns, rwal_consumer* consumers,
                                size_t capacity, size_t* count) {
  ConsumerArray array{{consumers, capacity}};
  const rwal_status status = rwal_list_consumers(client, timeout_ns, ConsumerArray::add_consumer, &array);
  if (status == RWAL_OK) *count = array.count;
  return status;
}

rwal_status rwal_copy_lagging_consumers(const rwal_client* client, rwal_consumer* consumers, size_t capacity,
                                        size_t* count) {
  ConsumerArray array{{consumers, capacity}};
  const rwal_status status = rwal_list_lagging_consumers(
      client, [](void* context, const char* name) { ConsumerArray::add_consumer(context, name, 0); }, &array);
  if (status == RWAL_OK) *count = array.count;
  return status;
}
