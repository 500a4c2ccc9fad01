#pragma once

#include <cstdint>
#include <vector>

#include "common/file.h"
#include "common/result.h"

namespace trafmat {

// Consecutive loopback TCP ports that no other PortRange on this machine holds.
struct PortRange {
  std::uint16_t first_port = 0;
  std::vector<FileDescriptor> locks;
};

// Returns kConflict if a process listens on the loopback `port`.
Status check_port_is_free(std::uint16_t port);

// Finds `port_count` unused ports outside the kernel's ephemeral range, if that leaves room.
Result<PortRange> reserve_port_range(std::size_t port_count);

}  // namespace trafmat
