// Sends 64-byte frames with heavy-tailed links out of an interface, and prints how many it sent.
// Usage: packet_sender INTERFACE THREADS SECONDS PACKETS_PER_SECOND, where 0 means unlimited.

#include <fmt/core.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <chrono>
#include <random>
#include <thread>
#include <vector>

#include "common/check.h"
#include "common/clock.h"
#include "common/file.h"

namespace trafmat {
namespace {

constexpr std::size_t kBatchFrameCount = 256;

using Frame = std::array<std::uint8_t, 64>;

// Another host's MAC address, as on a mirror port, and the IPv4 header of a UDP packet.
constexpr Frame kFrame = {2, 0, 0,    0, 0, 1,  2, 0, 0, 0, 0,  2,
                          8, 0, 0x45, 0, 0, 50, 0, 0, 0, 0, 64, 17};
constexpr std::size_t kAddressOffset = 26;

// A link's rank has 1 to 20 random bits, so ranks are log-uniform.
std::uint64_t draw_link(std::mt19937_64& random) {
  const std::uint64_t bits = random();
  return (bits >> (44 + (bits & UINT16_MAX) % 20)) * 0x9E3779B97F4A7C15;
}

std::uint64_t send_frames(int interface_index, std::uint64_t seed, double seconds, double rate) {
  const FileDescriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll address{AF_PACKET, 0, interface_index};
  const int enabled = 1;
  TRAFMAT_CHECK(bind(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
                0);
  TRAFMAT_CHECK(
      setsockopt(sender.get(), SOL_PACKET, PACKET_QDISC_BYPASS, &enabled, sizeof(enabled)) == 0);
  std::vector<Frame> frames(kBatchFrameCount, kFrame);
  std::vector<iovec> vectors(kBatchFrameCount);
  std::vector<mmsghdr> messages(kBatchFrameCount);
  for (std::size_t index = 0; index < kBatchFrameCount; ++index) {
    vectors[index] = {frames[index].data(), frames[index].size()};
    messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
  }
  std::mt19937_64 random(seed);
  const TimePoint start = Clock::now();
  std::uint64_t count = 0;
  for (double elapsed = 0; elapsed < seconds; elapsed = to_seconds(Clock::now() - start)) {
    if (rate > 0 && static_cast<double>(count) > rate * elapsed) {
      std::this_thread::sleep_for(std::chrono::microseconds(100));
      continue;
    }
    for (Frame& frame : frames) {
      boost::endian::store_big_u64(&frame[kAddressOffset], draw_link(random));
    }
    count += std::max(sendmmsg(sender.get(), messages.data(), kBatchFrameCount, 0), 0);
  }
  return count;
}

}  // namespace
}  // namespace trafmat

int main(int argc, char** argv) try {
  TRAFMAT_CHECK(argc == 5, "usage: packet_sender INTERFACE THREADS SECONDS PACKETS_PER_SECOND");
  const auto interface_index = static_cast<int>(if_nametoindex(argv[1]));
  std::vector<std::jthread> threads(std::stoul(argv[2]));
  const double seconds = std::stod(argv[3]);
  const double rate = std::stod(argv[4]) / static_cast<double>(threads.size());
  std::atomic<std::uint64_t> count = 0;
  for (std::size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread(
        [&, index] { count += trafmat::send_frames(interface_index, index, seconds, rate); });
  }
  threads.clear();
  fmt::print("{}\n", count.load());
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "packet_sender: %s\n", exception.what());
  return 1;
}
