#pragma once

namespace rwal {

/// Replaces `stdout` and `stderr` by streams that also wait for a non-blocking descriptor. `stderr` discards
/// what it cannot write, so that `fmt::print` does not throw for a diagnostic. Call it before any output.
void install_standard_streams();

}  // namespace rwal
