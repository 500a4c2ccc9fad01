#include "capture/live/interface_source.h"

#include <fcntl.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <functional>
#include <thread>

#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

// Returns a UDP socket that is connected to itself, after enabling the loopback interface.
FileDescriptor open_loopback_socket(std::uint16_t port = 5000) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{.ifr_ifrn = {"lo"}};
  request.ifr_flags = IFF_UP;
  EXPECT_EQ(ioctl(descriptor.get(), SIOCSIFFLAGS, &request), 0);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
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
    const auto source =
        open_interface_source("lo", stop, {}, {.ring_count = 4, .ring_bytes = 1 << 20});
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
    EXPECT_EQ(input.statistics.kernel_drop_count, kPacketCount - input.headers.size());
    EXPECT_EQ(input.total_loss, PacketLoss{kPacketCount - input.headers.size()});
  });
}

void set_tap_flags(std::int16_t flags, std::string_view name = "tap0") {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = flags;
  EXPECT_EQ(ioctl(control.get(), SIOCSIFFLAGS, &request), 0);
}

// Runs `test` in a new network namespace with the interface tap0. Closing `device` deletes it.
void run_with_tap(const std::function<void(FileDescriptor device)>& test) {
  std::jthread([&] {
    FileDescriptor device(unshare(CLONE_NEWNET) == 0 ? open("/dev/net/tun", O_RDWR) : -1);
    ifreq request{.ifr_ifrn = {"tap0"}};
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    if (ioctl(device.get(), TUNSETIFF, &request) != 0) {
      GTEST_SKIP() << "requires CAP_SYS_ADMIN and /dev/net/tun";
    }
    set_tap_flags(IFF_UP);
    test(std::move(device));
  }).join();
}

// Writes a frame that the kernel takes for merged TCP segments, unless `segment_bytes` is 0.
void write_tcp_frame(const FileDescriptor& device, std::uint32_t source, std::size_t data_bytes,
                     std::uint16_t segment_bytes = 0) {
  // The virtio header: a pending checksum and TCP segmentation, then sizes and offsets.
  const std::array<std::uint16_t, 5> offload = {0x0101, 54, segment_bytes, 34, 16};
  const std::string segment =
      encode_u16({1, 2, 0, 0, 0, 0, 0x5010, 0, 0, 0}) + std::string(data_bytes, 0);
  const std::string header =
      segment_bytes == 0
          ? std::string(sizeof(offload), 0)
          : std::string(reinterpret_cast<const char*>(offload.data()), sizeof(offload));
  ASSERT_OK(write_all(
      device.get(),
      as_byte_span(header + make_ethernet_frame(0x0800, make_ipv4_packet(source, 9, 6, segment)))));
}

// Omits the kernel's own IPv6 packets.
std::vector<std::uint32_t> list_sources(const DecodedInput& input) {
  std::vector<std::uint32_t> sources;
  for (const PacketHeader header : input.headers) {
    if (header.status == 0) {
      sources.push_back(std::uint32_t{header.source});
    }
  }
  return sources;
}

TEST(InterfaceSourceTest, MergedPacketCountsAsItsSegments) {
  run_with_tap([](FileDescriptor device) {
    const StopFlag stop = true;
    for (const char* name : {"tap0", "any"}) {
      const auto source = open_interface_source(name, stop, {}, {1, 1 << 20}).value();
      write_tcp_frame(device, 1, 20'000);
      write_tcp_frame(device, 2, 3000, 1000);
      write_tcp_frame(device, 3, 3001, 1000);
      EXPECT_EQ(list_sources(read_all_headers(*source)),
                (std::vector<std::uint32_t>{1, 2, 2, 2, 3, 3, 3, 3}));
    }
  });
}

TEST(InterfaceSourceTest, PacketOnTwoInterfacesOfAnyIsStated) {
  run_with_tap([](FileDescriptor first_device) {
    const FileDescriptor second_device(open("/dev/net/tun", O_RDWR));
    ifreq request{.ifr_ifrn = {"tap1"}};
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    ASSERT_EQ(ioctl(second_device.get(), TUNSETIFF, &request), 0);
    set_tap_flags(IFF_UP, "tap1");
    const FileDescriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
    const sockaddr_ll address{AF_PACKET, 0, static_cast<int>(if_nametoindex("tap1"))};
    ASSERT_EQ(bind(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
    // `sender` sends the packet through tap1, and a device receives it.
    const auto write_packet = [&](const FileDescriptor& device, std::uint32_t source,
                                  char time_to_live, char data) {
      std::string packet = make_ipv4_packet(source, 9, 17, std::string(40, data));
      packet[8] = time_to_live;
      const std::string offload_header(&device == &sender ? 0 : 10, 0);
      ASSERT_OK(write_all(device.get(),
                          as_byte_span(offload_header + make_ethernet_frame(0x0800, packet))));
    };
    // Returns the number of forwarded packets in a capture of one packet and the given one.
    const auto capture_pair = [&](const FileDescriptor& device, std::uint32_t source,
                                  char time_to_live, char data) {
      const StopFlag stop = true;
      const auto capture = open_interface_source("any", stop, {}, {1, 1 << 20}).value();
      write_packet(first_device, 1, 64, 'a');
      write_packet(device, source, time_to_live, data);
      const DecodedInput input = read_all_headers(*capture);
      EXPECT_EQ(list_sources(input), (std::vector<std::uint32_t>{1, source}));
      EXPECT_GE(input.total_loss.unknown_loss_count, 2 * input.statistics.forwarded_packet_count);
      return input.statistics.forwarded_packet_count;
    };

    EXPECT_EQ(capture_pair(second_device, 1, 64, 'a'), 1U);  // A bridge, a bond or a VLAN.
    EXPECT_EQ(capture_pair(sender, 1, 63, 'a'), 1U);         // A router.
    EXPECT_EQ(capture_pair(sender, 2, 63, 'a'), 1U);         // NAT.
    EXPECT_EQ(capture_pair(second_device, 2, 63, 'a'), 0U);
    EXPECT_EQ(capture_pair(sender, 2, 64, 'a'), 0U);
    EXPECT_EQ(capture_pair(sender, 1, 63, 'b'), 0U);
    EXPECT_EQ(capture_pair(first_device, 1, 64, 'a'), 0U);
  });
}

TEST(InterfaceSourceTest, DropsOfMergedPacketsAreALowerBound) {
  run_with_tap([](FileDescriptor device) {
    const StopFlag stop = true;
    const auto source = open_interface_source("tap0", stop, {}, {1, 1 << 20}).value();
    for (int count = 0; count < 10'000; ++count) {
      write_tcp_frame(device, 2, 3000, 1000);
    }
    const PacketLoss loss = read_all_headers(*source).total_loss;
    EXPECT_NE(loss.packet_count, 0U);
    EXPECT_EQ(loss.unknown_loss_count, 1U);
  });
}

TEST(InterfaceSourceTest, MergedTunnelDatagramsAreNotCopiesOfTheFirstInnerPacket) {
  std::jthread([] {
    if (unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "creating a network namespace requires CAP_SYS_ADMIN";
    }
    constexpr std::uint16_t kGtpPort = 2152;
    std::string datagrams;
    for (const std::uint32_t source : {1, 2, 3, 4}) {
      datagrams +=
          encode_u32({0x30FF0000 + 120, 1}) + make_ipv4_packet(source, 9, 1, std::string(100, 0));
    }
    const FileDescriptor sender = open_loopback_socket(kGtpPort);
    const int segment_bytes = static_cast<int>(datagrams.size() / 4);
    ASSERT_EQ(setsockopt(sender.get(), SOL_UDP, UDP_SEGMENT, &segment_bytes, sizeof(int)), 0);
    const auto capture_datagrams = [&](bool decapsulates) {
      const StopFlag stop = true;
      const auto source =
          open_interface_source("lo", stop, {.decapsulates = decapsulates}, {1, 1 << 20}).value();
      EXPECT_TRUE(write_all(sender.get(), as_byte_span(datagrams)).ok());
      return read_all_headers(*source);
    };
    const DecodedInput outer = capture_datagrams(false);
    if (outer.statistics.kernel_drop_count == 1U) {
      GTEST_SKIP() << "a ring describes merged UDP since Linux 6.2";
    }
    EXPECT_EQ(list_sources(outer), std::vector<std::uint32_t>(4, INADDR_LOOPBACK));
    const DecodedInput inner = capture_datagrams(true);
    EXPECT_EQ(list_sources(inner), std::vector<std::uint32_t>{1});
    EXPECT_EQ(inner.total_loss, PacketLoss{3});
    EXPECT_EQ(inner.statistics.merged_packet_count, 1U);
  }).join();
}

TEST(InterfaceSourceTest, MergedPacketThatTheKernelCannotDescribeIsLostAndNotInvented) {
  run_with_tap([](FileDescriptor device) {
    const StopFlag stop = true;
    const auto source = open_interface_source("tap0", stop, {}, {1, 1 << 20}).value();
    // UDP fragmentation offload, which a ring's offload header cannot express.
    const std::array<std::uint16_t, 5> offload = {0x0301, 42, 1000, 34, 6};
    write_tcp_frame(device, 1, 10);
    ASSERT_OK(write_all(
        device.get(),
        as_byte_span(std::string(reinterpret_cast<const char*>(offload.data()), sizeof(offload)) +
                     make_udp_frame(std::string(3000, 0), 2))));
    write_tcp_frame(device, 3, 10);
    const DecodedInput input = read_all_headers(*source);
    EXPECT_EQ(list_sources(input), (std::vector<std::uint32_t>{1, 3}));
    EXPECT_EQ(input.total_loss, (PacketLoss{1, 0}));
    for (const PacketHeader header : input.headers) {
      EXPECT_NE(static_cast<HeaderStatus>(header.status), HeaderStatus::kTruncated);
    }
  });
}

TEST(InterfaceSourceTest, PacketsThatOverflowOneRingComeFromTheOthersInOrder) {
  run_with_tap([](FileDescriptor device) {
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    const StopFlag stop = true;
    const auto source =
        open_interface_source("tap0", stop, {}, {.ring_count = 32, .ring_bytes = 1 << 20}).value();
    constexpr std::uint32_t kPacketCount = 30'000;  // One ring holds fewer than 8,000.
    for (std::uint32_t address = 0; address < kPacketCount; ++address) {
      write_tcp_frame(device, address, 0);
    }
    const DecodedInput input = read_all_headers(*source);
    std::vector<std::uint32_t> sources = list_sources(input);
    // The kernel may drop the packet that finds a ring full, before it turns to the next.
    EXPECT_LE(input.total_loss.packet_count, 32U);
    ASSERT_GE(sources.size() + input.total_loss.packet_count, kPacketCount);
    EXPECT_LT(sources.front(), sources.back());
    std::ranges::sort(sources);
    EXPECT_EQ(std::ranges::adjacent_find(sources), sources.end());
  });
}

TEST(InterfaceSourceTest, PacketsThatTheDriverDropsAreLost) {
  run_with_tap([](FileDescriptor) {
    const FileDescriptor device(open("/dev/net/tun", O_RDWR));
    ifreq request{.ifr_ifrn = {"tun0"}};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    ASSERT_EQ(ioctl(device.get(), TUNSETIFF, &request), 0);
    request.ifr_flags = IFF_UP;
    ASSERT_EQ(ioctl(FileDescriptor(socket(AF_INET, SOCK_DGRAM, 0)).get(), SIOCSIFFLAGS, &request),
              0);
    // The driver counts a packet without an IP version in rx_dropped, as for a full backlog.
    const auto drop_packet = [&] {
      EXPECT_FALSE(write_all(device.get(), as_byte_span(std::string(40, 0))).ok());
    };
    drop_packet();
    const StopFlag stop = true;
    const auto source = open_interface_source("tun0", stop, {}, {2, 1 << 20}).value();
    for (int count = 0; count < 3; ++count) {
      drop_packet();
    }
    EXPECT_EQ(read_all_headers(*source).total_loss, (PacketLoss{3, 0}));
  });
}

TEST(InterfaceSourceTest, CapturedFramesOfUnknownProtocolsAreNotLost) {
  run_with_tap([](FileDescriptor device) {
    const StopFlag stop = true;
    // The kernel counts these in rx_dropped, because no protocol takes them after their tag.
    const std::string frame =
        std::string(10, 0) +
        make_ethernet_frame(0x8100, encode_u16({5, 0x88B5}) + std::string(50, 0));
    for (const char* name : {"tap0", "any"}) {
      const auto source = open_interface_source(name, stop, {}, {2, 1 << 20}).value();
      for (int count = 0; count < 100; ++count) {
        ASSERT_OK(write_all(device.get(), as_byte_span(frame)));
      }
      const DecodedInput input = read_all_headers(*source);
      EXPECT_GE(input.headers.size(), 100U);
      EXPECT_EQ(input.total_loss.packet_count, 0U);
    }
  });
}

TEST(InterfaceSourceTest, LostCarrierAndRestartAreOneUnknownLossEach) {
  run_with_tap([](FileDescriptor device) {
    const StopFlag stop = true;
    for (const bool loses_carrier : {true, false}) {
      const auto source = open_interface_source("tap0", stop, {}, {2, 1 << 20}).value();
      for (int is_up : {0, 1}) {
        if (loses_carrier) {
          ASSERT_EQ(ioctl(device.get(), TUNSETCARRIER, &is_up), 0);
        } else {
          set_tap_flags(is_up != 0 ? IFF_UP : 0);
        }
      }
      write_tcp_frame(device, 1, 10);
      EXPECT_EQ(read_all_headers(*source).total_loss, (PacketLoss{0, 1}));
    }
  });
}

TEST(InterfaceSourceTest, FailsIfTheInterfaceIsDeletedAfterGoingDown) {
  run_with_tap([](FileDescriptor device) {
    StopFlag stop = false;
    const auto source = open_interface_source("tap0", stop, {}, {1, 1 << 20});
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
