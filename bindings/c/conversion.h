#pragma once

#include <boost/container/small_vector.hpp>
#include <forward_list>

#include "rwal/client.h"
#include "rwal/rwal.h"

struct rwal_writer {
  rwal::Writer writer;
};

namespace rwal {

/// Holds the records of a typical commit without an allocation.
using RecordList = boost::container::small_vector<Record, 16>;
/// Owns the strings to which converted outcomes point.
using OutcomeStrings = std::forward_list<std::string>;

rwal_outcome convert_outcome(const Outcome& outcome, OutcomeStrings& strings);

/// Stores the message for `rwal_get_error_message` and returns the code.
rwal_status report_error(const Error& error);

}  // namespace rwal
