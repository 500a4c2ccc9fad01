#include "client/collector_presence.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace trafmat {
namespace {

// The limit on the collectors that announce themselves with one id at a time.
constexpr int kSlotCount = 4;

FileDescriptor open_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

sockaddr_un make_address(std::uint64_t id, int slot) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "trafmat-collector-v1-{:016x}-{}", id, slot);
  return address;
}

}  // namespace

CollectorPresence::CollectorPresence(std::uint64_t id) : id_(id) {
  if (id_ == 0) {
    return;
  }
  socket_ = open_socket();
  for (int slot = 0; slot < kSlotCount && own_slot_ < 0; ++slot) {
    const sockaddr_un address = make_address(id_, slot);
    if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
      own_slot_ = slot;
    }
  }
}

void CollectorPresence::remove_announcement() {
  socket_ = FileDescriptor();
  own_slot_ = -1;
}

bool CollectorPresence::has_waiting_peer() const {
  if (id_ == 0) {
    return false;
  }
  const FileDescriptor probe = open_socket();
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const sockaddr_un address = make_address(id_, slot);
    if (slot != own_slot_ &&
        connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace trafmat
