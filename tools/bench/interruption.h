#pragma once

namespace rwal {

/// After this call SIGINT, SIGTERM and SIGHUP only set `is_interrupted`. A second SIGINT ends the process,
/// and so does a SIGTERM that follows the first signal by over 1 s.
void install_interruption_handler();
bool is_interrupted();

}  // namespace rwal
