#pragma once

#include "control/cluster_view.h"

namespace trafmat {

// Returns the error for a request that names a `feed` which this node's placement lacks: kNotFound
// if etcd confirms that placement, and otherwise kUnavailable, because the feed may have been
// added.
Task<Error> explain_unknown_feed(ClusterView& cluster, FeedId feed);

}  // namespace trafmat
