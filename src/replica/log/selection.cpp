#include "replica/log/selection.h"

#include <algorithm>

namespace rwal {

bool is_log_selectable(const std::optional<ActiveEpoch>& active, const LogPosition& candidate_end,
                       std::span<const Fenced> replies) {
  if (!active) return true;
  // Replies from longer logs are left out of the set; the remaining ones must suffice.
  const auto find_reply = [&](const Member& member) -> const Fenced* {
    const auto reply = std::find_if(replies.begin(), replies.end(), [&](const Fenced& fenced) {
      return fenced.sender.node == member.node && fenced.log.end.get_rank() <= candidate_end.get_rank();
    });
    return reply == replies.end() ? nullptr : &*reply;
  };
  const Fenced* primary = find_reply(active->primary);
  if (active->standbys.empty()) return primary != nullptr && !primary->log.is_tail_damaged;
  if (primary != nullptr && primary->sender == active->primary) return true;
  const Fenced* standby = find_reply(active->get_standby());
  if (standby == nullptr) return false;
  return standby->sender == active->get_standby() ||
         (primary != nullptr && !(primary->log.is_tail_damaged && standby->log.is_tail_damaged));
}

}  // namespace rwal
