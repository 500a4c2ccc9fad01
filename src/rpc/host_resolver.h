#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "rpc/address.h"

namespace trafmat {

using EndpointList = std::vector<asio::ip::tcp::endpoint>;

// Returns the endpoints of `address`, kUnavailable if its lookup fails, or kTimeout at `deadline`.
// An IP address needs no lookup. Each host name has at most one lookup in progress, on a detached
// thread, so it delays neither other names nor the exit. Await it on a loop of a Runtime.
Task<Result<EndpointList>> resolve_address(HostPort address, TimePoint deadline);

}  // namespace trafmat
