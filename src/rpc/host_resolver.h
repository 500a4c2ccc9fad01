#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <string>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "rpc/address.h"

namespace trafmat {

using EndpointList = std::vector<asio::ip::tcp::endpoint>;

// Looks up the endpoints of `address`. If that fails or takes over 100 ms, returns those of the
// host's latest successful lookup. Without one, returns kUnavailable after a failure, and kTimeout
// at `deadline`.
//
// An IP address needs no lookup. Each host name has at most one lookup in progress, on a detached
// thread, so it delays neither other names nor the exit. Await it on a loop of a Runtime.
Task<Result<EndpointList>> resolve_address(HostPort address, TimePoint deadline);

// Starts a lookup of the host of `address`, a host:port, unless one has succeeded. Does not block.
void prefetch_address(const std::string& address);

}  // namespace trafmat
