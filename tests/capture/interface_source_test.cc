#include "capture/interface_source.h"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <functional>
#include <thread>

#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

// Returns a UDP socket that is connected to itself, after enabling the loopback interface.
FileDescriptor open_loopback_socket() {
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_flags = IFF_UP;
  EXPECT_EQ(ioctl(descriptor.get(), SIOCSIFFLAGS, &request), 0);
  const sockaddr_in address{AF_INET, htons(5000), {htonl(INADDR_LOOPBACK)}};
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  EXPECT_EQ(bind(descriptor.get(), generic_address, sizeof(address)), 0);
  EXPECT_EQ(connect(descriptor.get(), generic_address, sizeof(address)), 0);
  return descriptor;
}

// Captures in a new network namespace, so that only the test's own packets are visible. The
// packets are sent before any is read.
void capture_packets(std::size_t packet_count,
                     const std::function<void(const DecodedInput&)>& verify) {
  std::jthread([&] {
    if (unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "creating a network namespace requires CAP_SYS_ADMIN";
    }
    const FileDescriptor sender = open_loopback_socket();
    const StopFlag stop = true;
    const auto source = open_interface_source("lo", stop, 8 << 20);
    ASSERT_OK(source);
    for (std::size_t index = 0; index < packet_count; ++index) {
      ASSERT_OK(write_all(sender.get(), as_byte_span(std::string(500, 'x'))));
    }
    const DecodedInput input = read_all_headers(**source);
    ASSERT_OK(input.status);
    verify(input);
  }).join();
}

TEST(InterfaceSourceTest, DeliversCapturedPacketsAfterStop) {
  capture_packets(10, [](const DecodedInput& input) {
    EXPECT_EQ(input.headers, std::vector(10, PacketHeader{INADDR_LOOPBACK, INADDR_LOOPBACK, 0}));
    EXPECT_EQ(input.statistics.kernel_drop_count, 0U);
  });
}

TEST(InterfaceSourceTest, ReportsKernelDrops) {
  constexpr std::size_t kPacketCount = 50'000;
  capture_packets(kPacketCount, [&](const DecodedInput& input) {
    EXPECT_LT(input.headers.size(), kPacketCount);
    // The kernel counts a loopback packet once in each direction.
    EXPECT_GE(input.statistics.kernel_drop_count, kPacketCount - input.headers.size());
  });
}

void set_tap_flags(std::int16_t flags) {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{.ifr_ifrn = {"tap0"}};
  request.ifr_flags = flags;
  EXPECT_EQ(ioctl(control.get(), SIOCSIFFLAGS, &request), 0);
}

void set_tap_offload(bool has_offload) {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM, 0));
  ethtool_value setting{ETHTOOL_SGRO, has_offload ? 1U : 0U};
  ifreq request{.ifr_ifrn = {"tap0"}};
  request.ifr_data = reinterpret_cast<char*>(&setting);
  EXPECT_EQ(ioctl(control.get(), SIOCETHTOOL, &request), 0);
}

// Runs `test` in a new network namespace with the interface tap0. Closing `device` deletes it.
void run_with_tap(const std::function<void(FileDescriptor device)>& test) {
  std::jthread([&] {
    FileDescriptor device(unshare(CLONE_NEWNET) == 0 ? open("/dev/net/tun", O_RDWR) : -1);
    ifreq request{.ifr_ifrn = {"tap0"}};
    request.ifr_flags = IFF_TAP;
    if (ioctl(device.get(), TUNSETIFF, &request) != 0) {
      GTEST_SKIP() << "requires CAP_SYS_ADMIN and /dev/net/tun";
    }
    set_tap_flags(IFF_UP);
    test(std::move(device));
  }).join();
}

TEST(InterfaceSourceTest, RefusesAnInterfaceThatMergesPackets) {
  run_with_tap([](FileDescriptor /*device*/) {
    const StopFlag stop = true;
    for (const bool has_offload : {true, false}) {
      set_tap_offload(has_offload);
      EXPECT_EQ(open_interface_source("tap0", stop, 1 << 20).ok(), !has_offload);
    }
  });
}

TEST(InterfaceSourceTest, FailsIfTheInterfaceIsDeletedAfterGoingDown) {
  run_with_tap([](FileDescriptor device) {
    set_tap_offload(false);
    StopFlag stop = false;
    const auto source = open_interface_source("tap0", stop, 1 << 20);
    ASSERT_OK(source);
    const std::jthread reader([&] {
      EXPECT_FALSE(read_all_headers(**source).status.ok());
      stop = true;
    });

    set_tap_flags(0);
    // Lets the reader consume the only event that the kernel sends.
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    device = FileDescriptor();

    EXPECT_TRUE(wait_until([&] { return stop.load(); }));
    stop = true;
  });
}

}  // namespace
}  // namespace trafmat
