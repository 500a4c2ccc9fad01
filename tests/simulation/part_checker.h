#pragma once

#include "simulation/part_cluster.h"
#include "storage/log/log_types.h"

// Compares the disks with the committed manifests, without the production planner. A failed check
// becomes the run's violation.
namespace trafmat::simulation {

// Every part above the floor must be computable from the disks.
void check_durability(const PartCluster& cluster);

// `status` is that of a leader that has had the means to learn of every fault.
void check_status(const PartCluster& cluster, const LogStatus& status);

// No disk may have an expired part, an orphan that the log has passed, or a copy that readers
// cannot find. A draining node may keep only what a late repair has written.
void check_no_garbage(const PartCluster& cluster);

}  // namespace trafmat::simulation
