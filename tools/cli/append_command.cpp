#include <unistd.h>

#include <csignal>

#include "bench/interruption.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/commit_line.h"
#include "cli/line_reader.h"
#include "cli/log_id_output.h"
#include "cli/outcome_printer.h"
#include "cli/read_ahead_window.h"

namespace rwal {
namespace {

constexpr Duration kReconnectInterval = std::chrono::seconds(1);
constexpr uint64_t kMaxBufferedBytes = 16 * kMiB;

class AppendCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("--config cluster.toml --writer importer < commits.jsonl");
    connection_.declare_options(options);
    options
        .add_option("--writer", writer_name_,
                    "Fence this name's holder, and commit nothing after a failed commit")
        .set_value_name("NAME");
    log_id_output_.declare_options(options);
  }

  Result<ExitStatus> run() override {
    OutcomePrinter printer;
    ReadAheadWindow window(connection_.get_timeout());
    Result<Writer> writer = open_writer(printer);
    if (!writer) {
      if (writer.error().code == ErrorCode::kInvalidArgument) return make_error(writer.error());
      report_failure(writer.error());
    }
    // No signal may end the process while submitted lines have no outcome.
    install_interruption_handler();
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    const Result<void> submitted = submit_lines(writer, printer, window);
    RWAL_ASSIGN_OR_RETURN(const uint64_t unconfirmed_count, printer.finish_output());
    RWAL_RETURN_IF_ERROR(submitted);
    if (unconfirmed_count == 0) return writer ? ExitStatus::kSuccess : ExitStatus::kFailure;
    fmt::print(stderr, "rwal: not every commit was confirmed: unconfirmed_count={}\n", unconfirmed_count);
    return ExitStatus::kFailure;
  }

 private:
  [[nodiscard]] Result<Writer> open_writer(OutcomePrinter& printer) const {
    RWAL_ASSIGN_OR_RETURN(ClientOptions options, connection_.get_client_options());
    options.max_buffered_bytes = kMaxBufferedBytes;
    RWAL_ASSIGN_OR_RETURN(Client client, Client::connect(options, connection_.get_timeout()));
    if (log_id_output_.is_enabled()) {
      RWAL_ASSIGN_OR_RETURN(const LogId log_id, client.get_log_id(connection_.get_timeout()));
      printer.set_log_id_member(log_id_output_.format_member(log_id));
    }
    // An anonymous writer finishes opening within the timeout of its first commit.
    return client.open_writer({.name = writer_name_, .progress_timeout = connection_.get_timeout()},
                              writer_name_.empty() ? Timeout{} : connection_.get_timeout());
  }

  /// While `writer` is an error, it is the reason with which each line is refused.
  Result<void> submit_lines(Result<Writer>& writer, OutcomePrinter& printer, ReadAheadWindow& window) const {
    LineReader input(STDIN_FILENO, kMaxLineBytes);
    CommitLineParser parser;
    TimePoint retry_time = TimePoint::clock::now() + kReconnectInterval;
    while (true) {
      RWAL_ASSIGN_OR_RETURN(const auto line, input.read_line());
      if (!line) return {};
      RWAL_ASSIGN_OR_RETURN(const uint64_t index, printer.reserve_index());
      if (!writer && writer_name_.empty() && TimePoint::clock::now() >= retry_time) {
        writer = open_writer(printer);
        retry_time = TimePoint::clock::now() + kReconnectInterval;
      }
      if (!writer) {
        printer.set_outcome(index, {.kind = OutcomeKind::kRefused, .reason = writer.error()});
      } else if (const auto records = parser.parse_line(*line)) {
        window.wait_for_admission();
        const TimePoint submit_time = TimePoint::clock::now();
        window.record_submission(line->size());
        auto handle_outcome = [&printer, &window, index, submit_time,
                               byte_count = line->size()](const Outcome& outcome) {
          window.record_outcome(byte_count, outcome.is_confirmed(), submit_time, TimePoint::clock::now());
          printer.set_outcome(index, outcome);
        };
        writer->submit_commit(*records, connection_.get_timeout(), handle_outcome);
      } else {
        const Error error = format_error(records.error().code, "line {}: {}", input.get_line_number(),
                                         records.error().message);
        printer.set_outcome(index, {.kind = OutcomeKind::kRefused, .reason = error});
        report_failure(error);
        if (!writer_name_.empty()) writer = make_error({ErrorCode::kPredecessorFailed, error.message});
      }
    }
  }

  ConnectionOptions connection_;
  std::string writer_name_;
  LogIdOutput log_id_output_;
};

const CommandRegistration kAppendCommand("append",
                                         R"(Commit each line of standard input: {"records": ["text", ...]})",
                                         make_command<AppendCommand>);

}  // namespace
}  // namespace rwal
