#include "client/core/client_task.h"

#include "client/core/client_core.h"

namespace rwal {

ClientTask::ClientTask(ClientCore& core) : core_(core), scheduler_(core.get_scheduler()) {
  schedule_advance();
}

ClientTask::~ClientTask() { scheduler_.remove_task(*this); }

void ClientTask::schedule_advance() { scheduler_.schedule_task(*this); }

BranchTracker& ClientTask::get_branch() const { return core_.get_branch(); }

TimePoint ClientTask::get_time() const { return scheduler_.get_time(); }

}  // namespace rwal
