#include "archive/format/archive_marker.h"
#include "archive/upload/archive_upload.h"
#include "cli/command.h"
#include "format/commit.h"

namespace rwal {
namespace {

/// A real cluster needs 5 s or 16 MiB for each object.
class GenerateArchiveCommand : public Command {
 public:
  void declare_options(OptionList& options) override {
    options.add_example("file:///tmp/archive --objects 3000");
    options.add_option("url", url_, "An empty archive").set_required();
    options.add_option("--objects", object_count_, "The number of objects").set_required();
  }

  Result<ExitStatus> run() override {
    constexpr LogId kLogId{1};
    // As many as a full object has at 250,000 commits per second, so that the keys are as far apart.
    constexpr size_t kBatchesPerObject = 140;
    RWAL_ASSIGN_OR_RETURN(const auto store, open_object_store(url_, /*allow_insecure_network=*/true));
    RWAL_RETURN_IF_ERROR(write_archive_marker(*store, {kLogId}));
    UploadJob job{.time_runs = {{BatchIndex{1}, Lsn{1}, std::chrono::seconds(1)}}};
    for (uint64_t count = 0; count < object_count_; ++count) {
      job.start = job.end;
      job.cached_batches.clear();
      while (job.cached_batches.size() < kBatchesPerObject)
        job.end = job.cached_batches.emplace_back(create_next_batch(job.end)).get_end();
      RWAL_ASSIGN_OR_RETURN(job.previous,
                            upload_archive_range(*store, kLogId, job, {}, {.object_bytes = UINT64_MAX}));
    }
    fmt::print("{}\n", job.end.lsn);
    return ExitStatus::kSuccess;
  }

 private:
  static Batch create_next_batch(const LogPosition& previous) {
    const std::vector<Record> records{"payout"};
    std::string commit(get_encoded_commit_size(records), '\0');
    encode_commit(records, commit.data());
    BatchBuilder builder;
    builder.add_entry({.body_checksum = verify_commits(commit)->checksum, .commit_count = 1},
                      SharedBytes(commit));
    return builder.build(previous, Epoch{1}, {}, std::chrono::seconds(previous.lsn.value + 1));
  }

  std::string url_;
  uint64_t object_count_ = 0;
};

const CommandRegistration kRunCommand("run",
                                      "Write commits whose Unix time is their lsn, and print the last lsn",
                                      make_command<GenerateArchiveCommand>);

}  // namespace
}  // namespace rwal
