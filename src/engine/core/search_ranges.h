#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/types.h"

namespace rwal {

/// Divides the lsns through `last_lsn` into inclusive ranges, which may be empty, in the order in which to
/// search for any commit of an engine. The live log from `first_live_lsn` needs no archive, and few commits
/// of an engine precede its first takeover at `takeover_lsn`.
inline std::array<std::pair<Lsn, Lsn>, 3> list_search_ranges(Lsn takeover_lsn, Lsn first_live_lsn,
                                                             Lsn last_lsn) {
  const Lsn middle_lsn = std::clamp(takeover_lsn, Lsn{1}, last_lsn + 1);
  const Lsn live_lsn = std::clamp(first_live_lsn, middle_lsn, last_lsn + 1);
  return {{{live_lsn, last_lsn}, {middle_lsn, live_lsn - 1}, {Lsn{1}, middle_lsn - 1}}};
}

}  // namespace rwal
