#include "client/core/client_task.h"

#include "client/core/client_loop.h"

namespace rwal {

ClientTask::ClientTask(ClientLoop& loop) : loop_(loop), scheduler_(loop.get_scheduler()) {
  schedule_advance();
}

ClientTask::~ClientTask() { scheduler_.remove_task(*this); }

void ClientTask::schedule_advance() { scheduler_.schedule_task(*this); }

TimePoint ClientTask::get_time() const { return scheduler_.get_time(); }

}  // namespace rwal
