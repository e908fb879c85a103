#include <cstring>

#include "base/names.h"
#include "conversion.h"

using rwal::ActiveInstance;
using rwal::Result;
using rwal::Timeout;

namespace {

static_assert(RWAL_NAME_SIZE == rwal::kMaxNameBytes + 1);

std::optional<ActiveInstance> convert_instance(const rwal_active_instance* source) {
  if (source == nullptr || source->takeover_id == 0) return std::nullopt;
  const auto copy_text = [](const char* text) { return std::string(text, strnlen(text, RWAL_NAME_SIZE)); };
  return ActiveInstance{copy_text(source->instance), copy_text(source->address), source->takeover_id};
}

Result<void> store_instance(const Result<std::optional<ActiveInstance>>& result,
                            rwal_active_instance* target) {
  RWAL_RETURN_IF_ERROR(result);
  *target = {};
  if (const std::optional<ActiveInstance>& active = *result) {
    target->takeover_id = active->takeover_id;
    active->instance.copy(target->instance, RWAL_NAME_SIZE - 1);
    active->address.copy(target->address, RWAL_NAME_SIZE - 1);
  }
  return {};
}

}  // namespace

rwal_status rwal_get_active_instance(rwal_client* client, const char* engine, int64_t timeout_ns,
                                     rwal_active_instance* active) {
  return rwal::run_guarded([&] {
    return store_instance(client->client.get_active_instance(engine, Timeout(timeout_ns)), active);
  });
}

rwal_status rwal_wait_for_instance_change(rwal_client* client, const char* engine,
                                          const rwal_active_instance* previous, int64_t timeout_ns,
                                          rwal_active_instance* active) {
  return rwal::run_guarded([&] {
    return store_instance(
        client->client.wait_for_instance_change(engine, convert_instance(previous), Timeout(timeout_ns)),
        active);
  });
}
