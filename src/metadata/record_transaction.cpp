#include "metadata/record_transaction.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "metadata/record_codec.h"
#include "metadata/record_keys.h"
#include "net/base64.h"

namespace rwal {
namespace {

/// etcd needs up to this long for each operation of a transaction. An earlier duplicate would add to its
/// load.
constexpr Duration kAttemptIntervalPerOperation = std::chrono::microseconds(500);
constexpr size_t kMaxListedChangeCount = 4096;

/// One operation, with the value that its swap stores.
struct EncodedOperation {
  const RecordOperation& operation;
  Result<MetadataReply>& result;
  std::string value{};
  /// The transport may send a transaction several times, and the response may be that of a duplicate whose
  /// comparison failed. The stored write_id shows whether any of them succeeded. The record itself cannot:
  /// two candidates reserve an epoch with identical records.
  std::optional<uint64_t> write_id{};
};

EncodedOperation encode_operation(const RecordOperation& operation, Result<MetadataReply>& result) {
  if (!operation.swap) return {operation, result};
  const uint64_t write_id = generate_identifier();
  return {operation, result, encode_stored_record({operation.swap->record, write_id}), write_id};
}

std::string format_comparison(const std::string& key, const RecordSwap& swap) {
  if (!swap.expected_record)
    return fmt::format(R"({{"key":"{}","target":"MOD","mod_revision":"{}"}})", key, swap.expected_revision);
  return fmt::format(R"({{"key":"{}","target":"VALUE","value":"{}"}})", key,
                     encode_base64(swap.expected_record->stored_json));
}

/// All swaps succeed or none does. etcd executes this form faster than nested transactions. Its parts contain
/// only digits and base64, so nothing is escaped.
std::string format_flat_transaction(std::span<const EncodedOperation> operations) {
  std::vector<std::string> comparisons;
  std::vector<std::string> success;
  std::vector<std::string> failure;
  for (const EncodedOperation& encoded : operations) {
    const std::string key = encode_record_key(encoded.operation.record_name);
    failure.push_back(fmt::format(R"({{"request_range":{{"key":"{}"}}}})", key));
    if (const std::optional<RecordSwap>& swap = encoded.operation.swap) {
      comparisons.push_back(format_comparison(key, *swap));
      success.push_back(
          fmt::format(R"({{"request_put":{{"key":"{}","value":"{}"}}}})", key, encode_base64(encoded.value)));
    } else {
      success.push_back(failure.back());
    }
  }
  if (comparisons.empty()) failure.clear();
  return fmt::format(R"({{"compare":[{}],"success":[{}],"failure":[{}]}})", fmt::join(comparisons, ","),
                     fmt::join(success, ","), fmt::join(failure, ","));
}

std::string format_nested_transactions(std::span<const EncodedOperation> swaps) {
  std::vector<std::string> transactions;
  for (const EncodedOperation& swap : swaps)
    transactions.push_back(fmt::format(R"({{"request_txn":{}}})", format_flat_transaction({&swap, 1})));
  return fmt::format(R"({{"success":[{}]}})", fmt::join(transactions, ","));
}

MetadataReply create_swapped_reply(const EncodedOperation& encoded, int64_t revision) {
  MetadataReply reply{encoded.operation.swap.value().record, revision, /*is_swapped=*/true};
  reply.record.stored_json = encoded.value;
  return reply;
}

/// `revision` is that of the transaction.
Result<MetadataReply> decode_response(const EncodedOperation& encoded, const nlohmann::json& response,
                                      int64_t revision) {
  if (response.contains("response_txn"))
    return decode_response(encoded, response.at("response_txn").at("responses").at(0), revision);
  if (response.contains("response_put")) return create_swapped_reply(encoded, revision);
  const nlohmann::json& range = response.at("response_range");
  if (range.contains("kvs")) return decode_record_entry(range.at("kvs").at(0), encoded.write_id);
  return make_error(
      ErrorCode::kNotFound,
      "etcd has no key {}{}; `rwal init` creates a new log, and `rwal etcd rebuild` restores the "
      "record of an existing one",
      kRecordKeyPrefix, encoded.operation.record_name);
}

EtcdRequestOptions create_request_options(std::span<const EncodedOperation> operations) {
  EtcdRequestOptions options{.expects_key = true};
  options.min_attempt_interval += (std::ssize(operations) - 1) * kAttemptIntervalPerOperation;
  return options;
}

/// Returns true, and sets the results, if all operations are swaps and have succeeded.
bool try_grpc_swaps(EtcdSession& session, std::span<const EncodedOperation> operations, Duration timeout) {
  GrpcTransactionBuilder builder;
  for (const EncodedOperation& encoded : operations) {
    const std::optional<RecordSwap>& swap = encoded.operation.swap;
    if (!swap) return false;
    const std::string key = std::string(kRecordKeyPrefix) + encoded.operation.record_name;
    if (swap->expected_record) {
      builder.add_value_comparison(key, swap->expected_record->stored_json);
    } else {
      builder.add_revision_comparison(key, swap->expected_revision);
    }
    builder.add_put(key, encoded.value);
  }
  const std::optional<int64_t> revision =
      session.post_grpc_transaction(builder.get_message(), timeout, create_request_options(operations));
  if (!revision) return false;
  for (const EncodedOperation& encoded : operations)
    encoded.result = create_swapped_reply(encoded, *revision);
  return true;
}

/// Sets the result of each operation. Returns etcd's revision, or the error that all of them have got.
Result<int64_t> send_transaction(EtcdSession& session, const std::string& body,
                                 std::span<const EncodedOperation> operations, Duration timeout) {
  const auto revision = [&]() -> Result<int64_t> {
    RWAL_ASSIGN_OR_RETURN(
        const std::string response,
        session.post_request("/v3/kv/txn", body, timeout, create_request_options(operations)));
    try {
      const auto document = nlohmann::json::parse(response);
      const int64_t store_revision = std::stoll(document.at("header").at("revision").get<std::string>());
      for (size_t index = 0; const EncodedOperation& operation : operations)
        operation.result = decode_response(operation, document.at("responses").at(index++), store_revision);
      return store_revision;
    } catch (const std::exception& exception) {
      return make_error(describe_invalid_response(exception));
    }
  }();
  if (revision) return revision;
  for (const EncodedOperation& operation : operations) operation.result = make_error(revision.error());
  return revision;
}

/// Returns true if the comparison of another record has prevented this swap.
bool is_swap_undecided(const EncodedOperation& encoded) {
  const std::optional<RecordSwap>& swap = encoded.operation.swap;
  const Result<MetadataReply>& result = encoded.result;
  if (!swap) return false;
  // An absent key has revision 0.
  if (!result)
    return result.error().code == ErrorCode::kNotFound && !swap->expected_record &&
           swap->expected_revision == 0;
  return swap->expected_record ? result->record.stored_json == swap->expected_record->stored_json
                               : result->revision == swap->expected_revision;
}

Result<void> list_changes(EtcdSession& session, const RecordCursor& previous, Duration timeout,
                          RecordChanges& changes) {
  const nlohmann::json request = {{"key", encode_record_key("")},
                                  {"range_end", encode_base64(kRecordKeyRangeEnd)},
                                  {"keys_only", true},
                                  {"min_mod_revision", std::to_string(previous.revision + 1)},
                                  {"limit", previous.revision == 0 ? 1 : kMaxListedChangeCount}};
  RWAL_ASSIGN_OR_RETURN(const std::string response,
                        session.post_request("/v3/kv/range", request.dump(), timeout));
  try {
    const auto document = nlohmann::json::parse(response);
    // `count` includes the unchanged keys.
    changes.cursor = {decode_integer(document.at("header"), "revision"),
                      static_cast<uint64_t>(decode_integer(document, "count"))};
    uint64_t expected_count = previous.record_count;
    for (const nlohmann::json& entry : document.value("kvs", nlohmann::json::array())) {
      changes.revisions[decode_record_name(entry)] = decode_integer(entry, "mod_revision");
      if (decode_integer(entry, "create_revision") > previous.revision) ++expected_count;
    }
    changes.is_incomplete = document.value("more", false) || changes.cursor.revision < previous.revision ||
                            changes.cursor.record_count != expected_count;
    return {};
  } catch (const std::exception& exception) {
    return make_error(describe_invalid_response(exception));
  }
}

}  // namespace

RecordResults execute_record_operations(EtcdSession& session, std::span<const RecordOperation> operations,
                                        Duration timeout) {
  const TimePoint deadline = TimePoint::clock::now() + timeout;
  RecordResults results(operations.size());
  std::vector<EncodedOperation> encoded;
  for (const RecordOperation& operation : operations)
    encoded.push_back(encode_operation(operation, results[encoded.size()]));
  if (session.uses_grpc() && try_grpc_swaps(session, encoded, timeout / 3)) return results;
  if (!send_transaction(session, format_flat_transaction(encoded), encoded, timeout)) return results;
  std::vector<EncodedOperation> undecided;
  std::ranges::copy_if(encoded, std::back_inserter(undecided), is_swap_undecided);
  if (!undecided.empty()) {
    std::ignore = send_transaction(session, format_nested_transactions(undecided), undecided,
                                   std::max<Duration>(deadline - TimePoint::clock::now(), timeout / 3));
  }
  return results;
}

Result<RecordChanges> execute_record_poll(EtcdSession& session, const RecordPoll& poll, Duration timeout) {
  RecordOperation operation{poll.record_name};
  // No key has this revision. etcd still replicates the transaction, and checks its quota and permissions.
  if (poll.probes_write) operation.swap = RecordSwap{.expected_revision = -1};
  RecordChanges changes{.cursor = poll.cursor.value_or(RecordCursor{})};
  const std::array encoded{encode_operation(operation, changes.reply)};
  RWAL_ASSIGN_OR_RETURN(const int64_t revision,
                        send_transaction(session, format_flat_transaction(encoded), encoded, timeout));
  if (poll.cursor && revision != poll.cursor->revision)
    RWAL_RETURN_IF_ERROR(list_changes(session, *poll.cursor, timeout, changes));
  return changes;
}

}  // namespace rwal
