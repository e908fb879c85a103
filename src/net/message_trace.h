#pragma once

#include "protocol/message.h"

namespace rwal {

enum class MessageDirection : uint8_t { kSent, kReceived };

/// Records the trace events of a message of the commit path, if tracing is on.
void trace_message(const Message& message, MessageDirection direction);

}  // namespace rwal
