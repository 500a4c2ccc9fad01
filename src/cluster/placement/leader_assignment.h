#pragma once

#include "cluster/placement/placement.h"

namespace trafmat {

// The part of assign_roles() that sets the feeds' leaders and the publisher. Takes
// at most O(feeds * nodes) time per moved feed.
void assign_leaders(Placement& placement);

}  // namespace trafmat
