#pragma once

#include "client/core/client_core.h"

namespace rwal {

struct SingleLogClientOptions {
  std::vector<std::string> servers;
  uint64_t random_seed = 0;
  std::string log_name;
  CoalescerOptions coalescer;
  bool is_catalog_log = false;
  bool may_locate_log = false;
};

/// A loop with one log.
class SingleLogClient : public ClientLoop, public ClientCore {
 public:
  SingleLogClient(const SingleLogClientOptions& options, Network& network, TimePoint now)
      : ClientLoop({.random_seed = options.random_seed, .coalescer = options.coalescer}, network, now),
        ClientCore(*this, {.servers = options.servers,
                           .log_name = options.log_name,
                           .is_catalog_log = options.is_catalog_log,
                           .may_locate_log = options.may_locate_log}) {}
};

}  // namespace rwal
