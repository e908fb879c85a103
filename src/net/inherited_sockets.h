#pragma once

#include "platform/file_descriptor.h"

namespace rwal {

/// Makes each child of `fork` close its copy of `socket`, which would keep the connection open after the
/// parent has ended.
void close_in_forked_children(const FileDescriptor& socket);

}  // namespace rwal
