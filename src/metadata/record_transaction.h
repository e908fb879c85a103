#pragma once

#include <span>

#include "format/record_requests.h"
#include "metadata/etcd_session.h"

namespace rwal {

/// Executes at most `kMaxRecordOperationCount` operations on distinct records. It sends one transaction, and
/// a second one if a comparison fails. Errors are those of `EtcdStore`.
RecordResults execute_record_operations(EtcdSession& session, std::span<const RecordOperation> operations,
                                        Duration timeout);

/// Sends one request, and a second one if `poll` has a cursor and etcd's revision has changed.
Result<RecordChanges> execute_record_poll(EtcdSession& session, const RecordPoll& poll, Duration timeout);

}  // namespace rwal
