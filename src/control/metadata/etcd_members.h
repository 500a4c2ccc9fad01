#pragma once

#include <string>
#include <vector>

#include "control/metadata/etcd_client.h"

namespace trafmat {

// Removes the members that have never started, once `timeout` has passed, and returns their names.
//
// A new etcd derives its member ids from its configuration. It would therefore admit an absent
// member that returns with the data of the earlier etcd, whereas it refuses a removed one.
Task<Result<std::vector<std::string>>> remove_unstarted_members(EtcdGateway& gateway,
                                                                Duration timeout);

}  // namespace trafmat
