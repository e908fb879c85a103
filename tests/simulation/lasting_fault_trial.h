#pragma once

#include "simulation/cluster.h"

namespace rwal::simulation {

/// If the converged cluster reports `can_fail_over`, makes one node fail, and requires commits, reads and
/// uploads while the fault lasts. Counts `lasting_fault.survived` if they occur.
void run_lasting_fault_trial(Cluster& cluster);

}  // namespace rwal::simulation
