#include "cli/commit_line.h"

#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "net/base64.h"

namespace rwal {
namespace {

constexpr size_t kMaxNestingDepth = 8;
constexpr std::string_view kTextKey = "records";
constexpr std::string_view kBase64Key = "records_base64";

Result<simdjson::dom::key_value_pair> find_records_field(simdjson::dom::element document) {
  simdjson::dom::object object;
  if (document.get(object) != simdjson::SUCCESS) {
    return make_error(ErrorCode::kInvalidArgument, R"(expected an object such as {{"records": ["text"]}})");
  }
  std::optional<simdjson::dom::key_value_pair> records_field;
  for (const simdjson::dom::key_value_pair field : object) {
    if (field.key == "log_id" || field.key == "lsn" || field.key == "time") continue;
    if (records_field || (field.key != kTextKey && field.key != kBase64Key)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unexpected key {:?}; expected exactly one of {:?} and {:?}", field.key.substr(0, 64),
                        kTextKey, kBase64Key);
    }
    records_field = field;
  }
  if (records_field) return *records_field;
  return make_error(ErrorCode::kInvalidArgument, "{:?} or {:?} is required", kTextKey, kBase64Key);
}

/// The representation of one byte in a JSON string.
struct EscapedByte {
  std::array<char, 8> text{};
  size_t size = 0;
};

std::array<EscapedByte, 256> build_escape_table() {
  std::array<EscapedByte, 256> table;
  for (size_t byte = 0; byte < table.size(); ++byte) {
    std::string text(1, static_cast<char>(byte));
    if (const size_t index = std::string_view("\"\\\n\r\t").find(text); index != std::string_view::npos) {
      text = {'\\', "\"\\nrt"[index]};
    } else if (byte < 0x20) {
      text = fmt::format("\\u{:04x}", byte);
    }
    table[byte].size = text.copy(table[byte].text.data(), text.size());
  }
  return table;
}

void append_escaped_text(std::string_view text, std::string& output) {
  static const auto kEscapeTable = build_escape_table();
  size_t escaped_size = 0;
  for (const unsigned char byte : text) escaped_size += kEscapeTable[byte].size;
  if (escaped_size == text.size()) {
    output += text;
    return;
  }
  // Copying whole table entries avoids a branch per byte, and needs padding after the last one.
  const size_t offset = output.size();
  output.resize(offset + escaped_size + sizeof(EscapedByte::text));
  char* destination = &output[offset];
  for (const unsigned char byte : text) {
    std::memcpy(destination, kEscapeTable[byte].text.data(), sizeof(EscapedByte::text));
    destination += kEscapeTable[byte].size;
  }
  output.resize(offset + escaped_size);
}

std::string format_time_field(const Commit& commit) {
  return commit.time ? fmt::format(R"("time":"{}",)", format_utc_time(*commit.time)) : R"("time":null,)";
}

}  // namespace

struct CommitLineParser::State {
  simdjson::dom::parser parser;
  std::vector<Record> records;
  std::vector<std::string> decoded_records;
};

CommitLineParser::CommitLineParser() : state_(std::make_unique<State>()) {
  const auto error = state_->parser.allocate(64 * kKiB, kMaxNestingDepth);
  RWAL_ASSERT(error == simdjson::SUCCESS, "JSON parser allocation failed: {}",
              simdjson::error_message(error));
}

CommitLineParser::~CommitLineParser() = default;

Result<std::span<const Record>> CommitLineParser::parse_line(std::string_view line) {
  if (line.size() > kMaxLineBytes)
    return make_error(ErrorCode::kTooLarge, "the line exceeds {} bytes", kMaxLineBytes);
  auto& [parser, records, decoded_records] = *state_;
  simdjson::dom::element document;
  if (const auto error = parser.parse(line.data(), line.size()).get(document); error != simdjson::SUCCESS) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid JSON: {} (expected one UTF-8 object on each line, ended by LF or CRLF)",
                      simdjson::error_message(error));
  }
  RWAL_ASSIGN_OR_RETURN(const auto field, find_records_field(document));
  simdjson::dom::array elements;
  if (field.value.get(elements) != simdjson::SUCCESS)
    return make_error(ErrorCode::kInvalidArgument, "{} is not an array", field.key);

  records.clear();
  for (const simdjson::dom::element element : elements) {
    if (element.get(records.emplace_back()) != simdjson::SUCCESS) {
      return make_error(ErrorCode::kInvalidArgument, "{}[{}] is not a string", field.key, records.size() - 1);
    }
    if (records.size() > kMaxRecordsPerCommit) {
      return make_error(ErrorCode::kTooLarge, "{} has more than {} elements", field.key,
                        kMaxRecordsPerCommit);
    }
  }
  if (records.empty())
    return make_error(ErrorCode::kInvalidArgument, "{} is empty; a commit needs a record", field.key);
  if (field.key == kBase64Key) {
    decoded_records.resize(records.size());
    for (size_t index = 0; index < records.size(); ++index) {
      std::optional<std::string> bytes = decode_base64(records[index]);
      if (!bytes)
        return make_error(ErrorCode::kInvalidArgument, "{}[{}] is not padded standard base64", field.key,
                          index);
      records[index] = decoded_records[index] = std::move(*bytes);
    }
  }
  return std::span<const Record>(records);
}

void append_commit_line(const Commit& commit, bool shows_time, std::string& output,
                        std::string_view log_id_member) {
  const std::span<const Record> records = commit.records;
  const bool is_text =
      std::ranges::all_of(records, [](Record record) { return simdjson::validate_utf8(record); });
  fmt::format_to(std::back_inserter(output), R"({{{}"lsn":{},{}"{}":[)", log_id_member, commit.lsn,
                 shows_time ? format_time_field(commit) : "", is_text ? kTextKey : kBase64Key);
  for (size_t index = 0; index < records.size(); ++index) {
    output += index == 0 ? "\"" : ",\"";
    if (is_text) {
      append_escaped_text(records[index], output);
    } else {
      output += encode_base64(records[index]);
    }
    output += '"';
  }
  output += "]}\n";
}

}  // namespace rwal
