#include "protocol/message.h"

#include <algorithm>
#include <array>

#include "protocol/message_schema.h"

namespace rwal {

RWAL_DEFINE_LAYOUT(SpaceReport, free_bytes, writable_bytes, oldest_segment_end, requested_trim,
                   is_file_system_full, extra_free_bytes, catch_up_bytes, min_checkpoint_lsn,
                   excess_catch_up_bytes, log_budget);
RWAL_DEFINE_LAYOUT(StreamAck, stream_id, epoch, durable_end, barrier, space, echoed_time);

namespace {

/// A `StreamAck` on a channel has this type number and a fixed layout, which takes a tenth of the
/// instructions.
constexpr uint32_t kFixedAckTypeNumber = 180;

template <typename Type>
constexpr bool kHasCompleteLayout =
    boost::pfr::tuple_size_v<Type> == std::tuple_size_v<decltype(FixedLayout<Type>::kMembers)>;
static_assert(kHasCompleteLayout<StreamAck> && kHasCompleteLayout<SpaceReport>,
              "a new member needs another type number for the fixed layout");

template <typename Type>
concept HasFixedLayout = requires {
  FixedLayout<Type>::kMembers;
}
&&!requires { TaggedFields<Type>::kFields; };

Result<void> summarize_run(CommitRun& run) {
  RWAL_ASSIGN_OR_RETURN(run.summary, verify_commits(run.commits.view()));
  const uint32_t commit_count = run.summary.commit_count;
  if (commit_count == 0 || (commit_count > 1 && run.commits.size() > kMaxSubmitBytes)) {
    return make_error(ErrorCode::kProtocolViolation,
                      "run has commit_count={} and commit_bytes={}, expected one commit or 1 to {} bytes",
                      commit_count, run.commits.size(), kMaxSubmitBytes);
  }
  return {};
}

struct VersionRange {
  uint16_t oldest;
  uint16_t newest;
};

VersionRange read_version_range(std::string_view preamble) {
  VersionRange range{};
  std::memcpy(&range, preamble.end() - sizeof range, sizeof range);
  return range;
}

template <typename Type, bool kIsFixed = HasFixedLayout<Type>>
Result<void> decode_body(SharedBytes&& bytes, Message& variant) {
  Type& message = variant.emplace<Type>();
  if constexpr (kIsFixed) {
    Decoder decoder(std::move(bytes));
    decoder.read(message);
    RWAL_RETURN_IF_ERROR(decoder.finish());
  } else {
    RWAL_RETURN_IF_ERROR(TaggedDecoder(std::move(bytes)).decode(message));
  }
  if constexpr (std::is_same_v<Type, StreamBatches> || std::is_same_v<Type, FetchedBatches>) {
    for (const Batch& batch : message.batches) RWAL_RETURN_IF_ERROR(batch.check_control_records());
  } else if constexpr (std::is_same_v<Type, SubmitCommits>) {
    for (CommitRun& run : message.runs) RWAL_RETURN_IF_ERROR(summarize_run(run));
  }
  return {};
}

template <typename Type>
constexpr uint32_t kTypeNumber = std::get<TaggedType<Type>>(TaggedTypes<Message>::kTypes).number;

/// By type number. An unused one has null.
constexpr auto kMessageDecoders = std::apply(
    []<typename... Types>(TaggedType<Types>... /*types*/) {
      std::array<Result<void> (*)(SharedBytes&&, Message&),
                 1 + std::max({kFixedAckTypeNumber, kTypeNumber<Types>...})>
          decoders{};
      ((decoders[kTypeNumber<Types>] = decode_body<Types>), ...);
      decoders[kFixedAckTypeNumber] = decode_body<StreamAck, /*kIsFixed=*/true>;
      return decoders;
    },
    TaggedTypes<Message>::kTypes);

}  // namespace

Result<uint16_t> negotiate_protocol_version(std::string_view preamble) {
  const VersionRange local = read_version_range(kConnectionPreamble);
  const VersionRange remote = read_version_range(preamble);
  const uint16_t version = std::min(local.newest, remote.newest);
  if (version >= std::max(local.oldest, remote.oldest)) return version;
  return make_error(ErrorCode::kUnsupportedVersion, "received protocol_version={} to {}, expected {} to {}",
                    remote.oldest, std::max(remote.oldest, remote.newest), local.oldest, local.newest);
}

std::string_view get_role_name(Role role) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"starting", "spare", "standby", "candidate", "primary", "stopped"});
  const auto index = static_cast<size_t>(role);
  return index < kNames.size() ? kNames[index] : "unrecognized";
}

void encode_frame(const Message& message, Encoder& encoder, std::string_view prefix) {
  const size_t header_offset = encoder.get_buffer().size();
  const size_t previous_size = encoder.get_size();
  encoder.write(uint32_t{0});
  encoder.get_buffer() += prefix;
  std::visit(
      [&]<typename Type>(const Type& body) {
        if constexpr (std::is_same_v<Type, StreamAck>) {
          // Only a channel has a prefix, and no release with channels lacks this encoding.
          if (!prefix.empty()) {
            encoder.write(kFixedAckTypeNumber);
            return encoder.write(body);
          }
        }
        encoder.write(kTypeNumber<Type>);
        if constexpr (HasFixedLayout<Type>) {
          encoder.write(body);
        } else {
          TaggedEncoder(encoder.get_buffer()).write_message(body);
        }
      },
      message);
  const auto body_size = static_cast<uint32_t>(encoder.get_size() - previous_size - kFrameHeaderBytes);
  std::memcpy(encoder.get_buffer().data() + header_offset, &body_size, sizeof body_size);
}

std::string encode_frame(const Message& message) {
  Encoder encoder;
  encode_frame(message, encoder);
  return std::move(encoder).move_to_string();
}

Result<Message> decode_message(SharedBytes body) {
  Result<Message> message;
  RWAL_RETURN_IF_ERROR(decode_message(std::move(body), 0, *message));
  return message;
}

Result<void> decode_message(SharedBytes body, size_t offset, Message& message) {
  // No flag is defined, so a flag makes the type unknown.
  uint32_t type_and_flags = 0;
  if (body.size() < offset + sizeof type_and_flags) {
    return make_error(ErrorCode::kCorruption, "message_bytes={} is less than the size of a type number",
                      body.size() - offset);
  }
  std::memcpy(&type_and_flags, body.data() + offset, sizeof type_and_flags);
  if (type_and_flags >= kMessageDecoders.size() || kMessageDecoders[type_and_flags] == nullptr)
    return emplace_type(message, type_and_flags);
  body.remove_prefix(offset + sizeof type_and_flags);
  return kMessageDecoders[type_and_flags](std::move(body), message);
}

bool is_self_contained_message(std::string_view body) {
  uint32_t type_and_flags = 0;
  if (body.size() < sizeof type_and_flags) return false;
  std::memcpy(&type_and_flags, body.data(), sizeof type_and_flags);
  return type_and_flags == kFixedAckTypeNumber || type_and_flags == kTypeNumber<StreamAck> ||
         type_and_flags == kTypeNumber<CommitsConfirmed> || type_and_flags == kTypeNumber<LogProgress> ||
         type_and_flags == kTypeNumber<GrantReadCredit>;
}

bool is_query(const RequestBody& body) {
  return holds_any_of<GetStatus, GetHistory, GetAdminHistory, GetCommitLsn, CheckPosition, ListConsumers,
                      ListClients, ListWriters, GetEngineInfo, ResolveCommit, LocateLogs, ListLogs,
                      GetNodeSummary, ListRunningReplicas, ReadStoppedReplica>(body);
}

std::string encode_response_body(const ResponseBody& body) { return encode_tagged(body); }

Result<ResponseBody> decode_response_body(std::string bytes) {
  return decode_tagged<ResponseBody>(SharedBytes(std::move(bytes)));
}

}  // namespace rwal
