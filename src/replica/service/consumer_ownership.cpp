#include "replica/service/consumer_ownership.h"

#include <boost/locale/encoding_utf.hpp>

#include "replica/log/names.h"
#include "replica/service/writer_ownership.h"

namespace rwal {
namespace {

constexpr Duration kDenialReportDuration = std::chrono::minutes(10);

/// Releases through 0.3 recorded a certificate's name as its bytes, also those of a BMPString or a T61String.
bool matches_recorded_name(const std::string& name, const std::string& recorded_name) {
  if (name == recorded_name) return true;
  std::string bmp_bytes;
  std::string t61_bytes;
  bool is_t61_string = true;
  for (const unsigned character : boost::locale::conv::utf_to_utf<char16_t>(name)) {
    bmp_bytes += {static_cast<char>(character >> 8U), static_cast<char>(character)};
    t61_bytes += static_cast<char>(character);
    is_t61_string &= character <= UINT8_MAX;
  }
  return recorded_name == bmp_bytes || (is_t61_string && recorded_name == t61_bytes);
}

/// Two writer names decide by themselves, so that the engine that takes a name over keeps its consumer.
bool is_permitted(const ConsumerOwner& owner, const ConsumerOwner& sender) {
  if (!owner.writer_name.empty() && !sender.writer_name.empty())
    return owner.writer_name == sender.writer_name;
  return matches_recorded_name(sender.certificate_name, owner.certificate_name);
}

std::string format_owner(const ConsumerOwner& owner) {
  std::vector<std::string> fields;
  if (!owner.certificate_name.empty())
    fields.push_back(fmt::format("certificate_name={:?}", owner.certificate_name));
  if (!owner.writer_name.empty()) fields.push_back(fmt::format("writer={:?}", owner.writer_name));
  return fmt::to_string(fmt::join(fields, " "));
}

}  // namespace

Result<void> ConsumerOwnership::authorize_checkpoint(const AdvanceCheckpoint& request,
                                                     const ClientHello& client) {
  const ClientOrigin& sender = client.sender;
  const std::string& consumer = request.checkpoint.consumer;
  const ConsumerOwner owner = get_owner(consumer);
  const bool is_holder = matches_name_holder(sequencer_.get_tail_state(), request.writer_name, client);
  const ConsumerOwner requester{sender.get_certificate_name(), is_holder ? request.writer_name : ""};
  if (sender.has_role(AccessRole::kAdmin)) return {};
  // An existing consumer without an owner may be that of an engine that has an `admin` certificate.
  const bool may_claim =
      sender.has_role(AccessRole::kWrite) || !sequencer_.get_tail_state().consumers.contains(consumer);
  if (owner == ConsumerOwner{} ? may_claim : is_permitted(owner, requester)) return {};
  Error error = format_error(
      ErrorCode::kPermissionDenied, "consumer={:?} {}, but the checkpoint at lsn={} is from {} at address={}",
      consumer,
      owner == ConsumerOwner{} ? "has no owner and requires role=write" : "belongs to " + format_owner(owner),
      request.checkpoint.lsn, format_owner(requester), sender.address);
  Denials& denials = denials_[consumer];
  denials = {denials.count + 1, now_, error.message};
  return make_error(std::move(error));
}

void ConsumerOwnership::record_owner(const AdvanceCheckpoint& request, const ClientOrigin& sender) {
  if (sender.has_role(AccessRole::kAdmin)) return;
  const std::string& consumer = request.checkpoint.consumer;
  const ConsumerOwner previous = get_owner(consumer);
  const ConsumerOwner owner{sender.get_certificate_name(),
                            request.writer_name.empty() ? previous.writer_name : request.writer_name};
  if (owner != previous) sequencer_.attach_record(ConsumerOwnerRecord{consumer, owner});
}

Result<ResponseBody> ConsumerOwnership::assign_owner(const ConsumerOwnerRecord& record) {
  RWAL_RETURN_IF_ERROR(check_key_exists("consumer", record.consumer, sequencer_.get_tail_state().consumers));
  const auto& [certificate_name, writer_name] = record.owner;
  if (!certificate_name.empty()) RWAL_RETURN_IF_ERROR(validate_name("certificate_name", certificate_name));
  if (!writer_name.empty()) RWAL_RETURN_IF_ERROR(validate_name("writer", writer_name));
  if (record.owner != get_owner(record.consumer))
    RWAL_RETURN_IF_ERROR(sequencer_.append_record(record, SpaceClass::kRecovery));
  clear_denials(record.consumer);
  return ResponseBody{};
}

void ConsumerOwnership::add_problems(std::vector<Problem>& problems) const {
  for (const auto& [consumer, denials] : denials_) {
    if (now_ - denials.last_time >= kDenialReportDuration) continue;
    problems.push_back(
        {.description =
             fmt::format("a checkpoint was denied, denied_count={}: {}", denials.count, denials.last_message),
         .action =
             "give each application its own consumer name, or change the owner with `rwal consumer assign`",
         .kind = "checkpoint_denied"});
  }
}

ConsumerOwner ConsumerOwnership::get_owner(const std::string& consumer) const {
  const auto& owners = sequencer_.get_tail_state().consumer_owners;
  const auto owner = owners.find(consumer);
  return owner == owners.end() ? ConsumerOwner{} : owner->second;
}

}  // namespace rwal
