#include "client/runtime/engine_requests.h"
#include "engine/core/commit_selector.h"
#include "engine/core/skipped_range.h"
#include "engine/runtime/commit_cursor.h"

namespace rwal {

Result<Position> replay_log(const Client& client, const Position& position, const EngineOptions& options,
                            const ApplyFunction& apply) {
  Client handle = client;
  RWAL_ASSIGN_OR_RETURN(Position end, verify_position(handle, position, options.timeout));
  RWAL_ASSIGN_OR_RETURN(const EngineInfo info,
                        get_engine_info(handle, {options.name, options.commit_prefix}, options.timeout));
  CommitSelector selector(options.commit_prefix);
  if (options.commit_prefix.empty()) selector.follow_periods();
  RWAL_RETURN_IF_ERROR(selector.update_info(info));
  end.lsn = find_resume_lsn(info, options.commit_prefix, end.lsn);
  for (CommitCursor cursor(client, end.log_id); end.lsn < info.commit_lsn;) {
    RWAL_ASSIGN_OR_RETURN(const auto commits, cursor.wait_for_commits(end.lsn + 1, options.timeout, {}));
    for (const Commit& commit : commits) {
      if (commit.lsn > info.commit_lsn) break;
      end.lsn = commit.lsn;
      RWAL_ASSIGN_OR_RETURN(const auto selection, selector.select_commit(commit.lsn, commit.records));
      if (selection == CommitSelector::Selection::kApply) RWAL_RETURN_IF_ERROR(apply(end, commit.records));
    }
  }
  return end;
}

}  // namespace rwal
