#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <vector>

#include "control/placement/placement.h"

namespace trafmat {

// Returns the field `fault_tolerance` of GET /v1/status: which losses the cluster outlasts without
// an operator once it is healthy, and what prevents more. `etcd_hosts` has one entry per member.
[[nodiscard]] boost::json::object describe_fault_tolerance(
    const Placement& placement, const std::vector<std::string>& etcd_hosts);

}  // namespace trafmat
