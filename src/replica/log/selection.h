#pragma once

#include <optional>
#include <span>

#include "protocol/peer_messages.h"

namespace rwal {

/// Steps 2 and 3 of an epoch change. Returns true if `replies` show that `active` can confirm nothing more
/// and that the log that ends at `candidate_end` holds everything that it has confirmed.
bool is_log_selectable(const std::optional<ActiveEpoch>& active, const LogPosition& candidate_end,
                       std::span<const Fenced> replies);

}  // namespace rwal
