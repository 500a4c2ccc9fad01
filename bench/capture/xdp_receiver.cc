// Receives and decodes packets through one AF_XDP socket per queue until SIGINT, for comparison
// with the packet rings of `collect`. Prints the packets received and dropped. It takes the
// interface's packets away from the host. See journal/live-capture.md. Usage: xdp_receiver
// INTERFACE QUEUES

#include <fmt/core.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <memory>
#include <thread>
#include <vector>

#include "capture/files/capture_decoder.h"
#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFrameBytes = 2048;  // The minimum.
constexpr std::uint32_t kFrameCount = 1 << 14;

std::atomic<bool> is_stopped = false;

class XdpQueue {
 public:
  XdpQueue(const char* interface, std::uint32_t queue_index) {
    const xsk_umem_config memory_config{kFrameCount, 64, kFrameBytes};
    const xsk_socket_config socket_config{.rx_size = kFrameCount};
    int code = xsk_umem__create(&memory_, frames_.data(), frames_.size(), &free_frames_,
                                &completions_, &memory_config);
    if (code == 0) {
      code = xsk_socket__create(&socket_, interface, queue_index, memory_, &received_, nullptr,
                                &socket_config);
    }
    TRAFMAT_CHECK(code == 0, "cannot open queue_index={}: error {}", queue_index, code);
    std::uint32_t index = 0;
    xsk_ring_prod__reserve(&free_frames_, kFrameCount, &index);
    for (std::uint64_t frame = 0; frame < kFrameCount; ++frame) {
      *xsk_ring_prod__fill_addr(&free_frames_, index++) = frame * kFrameBytes;
    }
    xsk_ring_prod__submit(&free_frames_, kFrameCount);
  }

  ~XdpQueue() {
    xsk_socket__delete(socket_);
    xsk_umem__delete(memory_);
  }

  // Returns the number of packets.
  std::size_t decode_packets() {
    std::uint32_t index = 0;
    std::uint32_t free_index = 0;
    const std::uint32_t count = xsk_ring_cons__peek(&received_, 512, &index);
    while (xsk_ring_prod__reserve(&free_frames_, count, &free_index) != count) {
    }
    packets_.clear();
    for (std::uint32_t offset = 0; offset < count; ++offset) {
      const xdp_desc& frame = *xsk_ring_cons__rx_desc(&received_, index + offset);
      __builtin_prefetch(frames_.data() + frame.addr);
      packets_.emplace_back(LinkLayer::kEthernet, frames_.span().subspan(frame.addr, frame.len));
      *xsk_ring_prod__fill_addr(&free_frames_, free_index + offset) = frame.addr;
    }
    decoder_.decode_packets(packets_, batch_);
    xsk_ring_cons__release(&received_, count);
    xsk_ring_prod__submit(&free_frames_, count);
    return count;
  }

  [[nodiscard]] std::uint64_t read_drop_count() const {
    xdp_statistics counters{};
    socklen_t size = sizeof(counters);
    getsockopt(xsk_socket__fd(socket_), SOL_XDP, XDP_STATISTICS, &counters, &size);
    return counters.rx_dropped + counters.rx_ring_full;
  }

 private:
  ByteBuffer frames_{std::size_t{kFrameCount} * kFrameBytes};
  xsk_umem* memory_ = nullptr;
  xsk_socket* socket_ = nullptr;
  xsk_ring_prod free_frames_{};
  xsk_ring_cons completions_{};
  xsk_ring_cons received_{};
  CaptureDecoder decoder_{{}};
  std::vector<CapturedPacket> packets_;
  HeaderBatch batch_;
};

}  // namespace
}  // namespace trafmat

int main(int argc, char** argv) try {
  TRAFMAT_CHECK(argc == 3, "usage: xdp_receiver INTERFACE QUEUES");
  std::signal(SIGINT, [](int) { trafmat::is_stopped = true; });
  std::vector<std::unique_ptr<trafmat::XdpQueue>> queues(std::stoul(argv[2]));
  for (std::uint32_t index = 0; index < queues.size(); ++index) {
    queues[index] = std::make_unique<trafmat::XdpQueue>(argv[1], index);
  }
  fmt::print(stderr, "listening\n");
  std::uint64_t count = 0;
  while (!trafmat::is_stopped) {
    const std::uint64_t previous_count = count;
    for (const auto& queue : queues) {
      count += queue->decode_packets();
    }
    if (count - previous_count < 512) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  std::uint64_t drop_count = 0;
  for (const auto& queue : queues) {
    drop_count += queue->read_drop_count();
  }
  fmt::print("{} packets captured, {} dropped\n", count, drop_count);
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "xdp_receiver: %s\n", exception.what());
  return 1;
}
