#include "collector/ledger/record_key.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "capture/files/capture_parser.h"
#include "collector/ledger/key_kernels.h"
#include "collector/ledger/ledger_entry.h"
#include "support/capture_samples.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

RecordKey compute_key(LinkLayer link_layer, const std::string& bytes,
                      InputFormat format = InputFormat::kPcap) {
  const CapturedPacket packet(link_layer, as_byte_span(bytes), 0, 7);
  std::vector<RecordKey> keys;
  compute_record_keys({&packet, 1}, format, keys);
  return keys.at(0);
}

TEST(RecordKeyTest, IgnoresTheLinkLayerAndTheSnapshotLength) {
  const std::string packet = make_ipv4_packet(1, 2, 17, "payload");
  const RecordKey key = compute_key(LinkLayer::kRawIp, packet);

  EXPECT_EQ(compute_key(LinkLayer::kIpv4, packet.substr(0, 20)), key);
  EXPECT_EQ(compute_key(LinkLayer::kEthernet, make_ethernet_frame(0x0800, packet)), key);
  EXPECT_EQ(compute_key(LinkLayer::kEthernet,
                        make_ethernet_frame(0x88A8, encode_u16({1, 0x8100, 2, 0x0800}) + packet)),
            key);
  const std::string ipv6_packet = '\x60' + std::string(59, 'a');
  EXPECT_EQ(compute_key(LinkLayer::kEthernet, make_ethernet_frame(0x86DD, ipv6_packet)),
            compute_key(LinkLayer::kRawIp, ipv6_packet.substr(0, 20)));
}

TEST(RecordKeyTest, DependsOnAllIpv4FieldsThatRoutersKeep) {
  const std::string packet = make_ipv4_header(1, 2);
  for (std::size_t offset = 1; offset < 20; ++offset) {
    std::string changed_packet = packet;
    ++changed_packet[offset];
    const bool is_ignored = offset == 1 || offset == 8 || offset == 10 || offset == 11;
    EXPECT_EQ(
        compute_key(LinkLayer::kRawIp, changed_packet) == compute_key(LinkLayer::kRawIp, packet),
        is_ignored)
        << offset;
  }
}

TEST(RecordKeyTest, DistinguishesDatagramsOfSamplesByTheirSequenceNumbers) {
  const auto compute_datagram_key = [](std::uint32_t sequence, InputFormat format) {
    return compute_key(LinkLayer::kEthernet, make_udp_frame(make_sflow_datagram(1, sequence, {})),
                       format);
  };

  EXPECT_NE(compute_datagram_key(1, InputFormat::kSflow),
            compute_datagram_key(2, InputFormat::kSflow));
  EXPECT_EQ(compute_datagram_key(1, InputFormat::kPcap),
            compute_datagram_key(2, InputFormat::kPcap));
}

class KeyKernelTest : public SimdTargetTest {};

TEST_P(KeyKernelTest, EqualsTheResultsOfSingleKeys) {
  std::mt19937_64 random(1);
  for (std::size_t size = 0; size < 100; ++size) {
    std::vector<RecordKey> keys;
    CaptureRange times;
    std::uint64_t sum = 0;
    const std::uint64_t first_offset = random();
    while (keys.size() < size) {
      const RecordKey key{random(), static_cast<std::uint32_t>(random()), 7};
      times.extend_to({key.time, key.time});
      sum += sum_key_hashes({&key, 1}, first_offset + keys.size());
      keys.push_back(key);
    }
    ASSERT_EQ(compute_key_bounds(keys).times, times);
    ASSERT_TRUE(compute_key_bounds(keys).has_one_interface);
    if (size > 1) {
      keys[random() % size].interface = 8;
      ASSERT_FALSE(compute_key_bounds(keys).has_one_interface);
    }
    ASSERT_EQ(sum_key_hashes(keys, first_offset), sum);
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(KeyKernelTest);

std::vector<InterfaceId> parse_interface_ids(const std::vector<std::string>& names) {
  std::string file =
      make_pcapng_block(0x0A0D0D0A, encode_u32({0x1A2B3C4D, 1 << 16, UINT32_MAX, UINT32_MAX}));
  for (const std::string& name : names) {
    const std::string option = encode_u16({2, static_cast<std::uint16_t>(name.size())}) + name;
    file += make_pcapng_block(1, encode_u32({101 << 16, 0}) + (name.empty() ? "" : option));
  }
  for (std::size_t index = 0; index < names.size(); ++index) {
    file += make_pcapng_block(6, encode_u32({index, 0, 1, 20, 20}) + make_ipv4_header(1, 2));
  }
  ByteSpan bytes = as_byte_span(file);
  std::vector<CapturedPacket> packets;
  EXPECT_TRUE(make_pcapng_parser(0x0A0D0D0A)->parse_records(bytes, packets).ok());
  std::vector<InterfaceId> ids;
  std::ranges::transform(packets, std::back_inserter(ids), &CapturedPacket::interface);
  return ids;
}

TEST(RecordKeyTest, InterfaceDependsOnItsNameAndNotOnItsIndex) {
  const std::vector<InterfaceId> ids = parse_interface_ids({"eth0", "lo", ""});

  ASSERT_EQ(ids.size(), 3U);
  EXPECT_FALSE(may_be_same_interface(ids[0], ids[1]));
  EXPECT_EQ(ids[2], kUnnamedInterface);
  EXPECT_EQ(parse_interface_ids({std::string("lo\0", 3), "eth0"}), (std::vector{ids[1], ids[0]}));
}

// Ledgers store these values, so a change would make a feed count its files again.
TEST_P(KeyKernelTest, StoredHashesNeverChange) {
  const std::vector keys = {
      compute_key(LinkLayer::kRawIp, make_ipv4_header(1, 2)),
      compute_key(LinkLayer::kEthernet, make_ethernet_frame(0x0806, std::string(28, 'a'))),
      compute_key(LinkLayer::kEthernet, make_udp_frame(make_sflow_datagram(1, 2, {})),
                  InputFormat::kSflow),
      make_header_key({1, 2, 0})};
  KeyChain chain;
  chain.add_keys(keys);

  EXPECT_EQ(chain.digest, 11539891175765257212U);
  EXPECT_EQ(parse_interface_ids({"eth0"}).at(0), 31770);
}

}  // namespace
}  // namespace trafmat
