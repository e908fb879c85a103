#pragma once

#include "rwal/cluster.h"
#include "rwal/engine_host.h"
#include "rwal/rwal.h"

namespace rwal {

/// Each stores `named_options` in `options`, or fails with kInvalidArgument.
Result<void> apply_options(std::span<const rwal_option> named_options, LogOptions& options);
Result<void> apply_options(std::span<const rwal_option> named_options, EngineOptions& options);
Result<void> apply_options(std::span<const rwal_option> named_options, WriterOptions& options);
Result<void> apply_options(std::span<const rwal_option> named_options, ReaderOptions& options);

}  // namespace rwal
