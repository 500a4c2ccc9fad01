// Random devices whose true packet count is known. Each count is right or has an unknown loss, and
// that of an ordinary device is right and has none.

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "support/capture_samples.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kPortCount = 8;
constexpr std::uint32_t kPacketCount = 4000;
constexpr std::uint32_t kInternal = 0x3FFFFFFF;

// The interfaces that a device reports for its ports.
enum Naming : std::uint8_t { kPorts, kAggregates, kSomeAggregates, kVlans, kSubinterfaces };
enum Sampling : std::uint8_t { kIngress, kEgress, kBoth, kRandomByPort };
enum Export : std::uint8_t {
  kSflow,
  kSflowOfOneSource,
  kSflowWithOneInterface,
  kIpfix,
  kIpfixWithoutDirection,
  kIpfixWithoutOutput,
  kIpfixOfLineCards,
  kIpfixOfTwoRouters,  // Behind one relay, with unrelated traffic and their own directions.
  kExportCount
};

struct Flow {
  std::uint32_t router = 0;
  std::uint32_t input_port = 0;  // 0 for the device's own packets.
  std::uint32_t output_port = 0;
  std::uint32_t input_vlan = 0;
  std::uint32_t output_vlan = 0;
};

class DeviceModel {
 public:
  explicit DeviceModel(unsigned seed)
      : random_(seed),
        export_(static_cast<Export>(seed % kExportCount)),
        naming_(static_cast<Naming>(export_ == kSflow ? draw_index(5) : kPorts)),
        sampling_(static_cast<Sampling>(draw_index(4))),
        rate_(draw_index(3) == 0 ? 1 : 4),
        flow_count_(std::array{3U, 40U, 1000U, kPacketCount}[draw_index(4)]),
        protocol_(draw_index(4) == 0 ? 50 : 6),
        has_spraying_(naming_ == kAggregates && draw_index(3) == 0),
        has_returned_packets_(draw_index(4) == 0),
        has_own_packets_(export_ == kSflowWithOneInterface && draw_index(2) == 0) {
    for (std::uint32_t router = 0; router < 2; ++router) {
      for (std::uint32_t port = 1; port <= kPortCount; ++port) {
        directions_[router][port] =
            sampling_ == kRandomByPort ? static_cast<Sampling>(draw_index(3)) : sampling_;
      }
    }
    if (export_ == kIpfixOfTwoRouters && sampling_ != kRandomByPort) {
      directions_[1].fill(static_cast<Sampling>(draw_index(3)));
    }
  }

  void check_count() {
    std::vector<Flow> flows(flow_count_);
    std::ranges::generate(flows, [&] { return make_flow(); });
    for (std::uint32_t index = 0; index < kPacketCount; ++index) {
      const std::uint32_t id = flow_count_ == kPacketCount ? index : draw_index(flow_count_);
      forward_packet(flows[id], id, index);
    }
    const DecodedInput input = decode_input(
        make_pcap_file(frames_), export_ < kIpfix ? InputFormat::kSflow : InputFormat::kIpfix);
    SCOPED_TRACE(fmt::format(
        "export={} naming={} sampling={} rate={} flows={} protocol={} spraying={} returned={} "
        "own={} count={} expected={}",
        +export_, +naming_, +sampling_, rate_, flow_count_, protocol_, has_spraying_,
        has_returned_packets_, has_own_packets_, input.headers.size(), observed_count_ / rate_));
    ASSERT_TRUE(input.status.ok());
    // Without a packet at two samplers, every sample must count.
    const double expected_count = static_cast<double>(observed_count_) / rate_;
    const bool is_right =
        has_repetition_ ? std::abs(static_cast<double>(input.headers.size()) - expected_count) <=
                              (rate_ == 1 ? 0 : 4 * std::sqrt(expected_count))
                        : input.headers.size() == frames_.size();
    if (is_ordinary()) {
      EXPECT_TRUE(is_right);
      EXPECT_EQ(input.total_loss, PacketLoss{});
    } else {
      EXPECT_TRUE(is_right || input.total_loss.unknown_loss_count != 0);
    }
    EXPECT_EQ(input.total_loss.packet_count, 0U);
    EXPECT_LE(input.total_loss.unknown_loss_count, frames_.size() / 1024 + 1);
  }

 private:
  [[nodiscard]] bool is_ordinary() const {
    if (export_ == kIpfixOfTwoRouters) {
      return sampling_ <= kEgress && directions_[1][1] == sampling_;
    }
    return sampling_ <= kEgress ? !has_spraying_
                                : (export_ == kSflow || export_ == kIpfix) && naming_ == kPorts &&
                                      sampling_ == kBoth && !has_returned_packets_;
  }

  std::uint32_t draw_index(std::uint32_t count) { return random_() % count; }

  Flow make_flow() {
    Flow flow{export_ == kIpfixOfTwoRouters ? draw_index(2) : 0, 1 + draw_index(kPortCount), 0,
              draw_index(3), draw_index(3)};
    // Ports 2 n + 1 and 2 n + 2 can be one aggregate.
    flow.output_port = has_returned_packets_ && draw_index(3) == 0
                           ? flow.input_port
                           : 1 + (flow.input_port + 1 + draw_index(kPortCount - 3)) % kPortCount;
    flow.input_port = has_own_packets_ && draw_index(3) == 0 ? 0 : flow.input_port;
    return flow;
  }

  [[nodiscard]] std::uint32_t name_interface(std::uint32_t port, std::uint32_t vlan) const {
    const std::uint32_t aggregate = 1000 + (port + 1) / 2;
    return std::array{port, aggregate, port > 4 ? aggregate : port, 100 + vlan,
                      100 * port + vlan}[naming_];
  }

  void forward_packet(Flow flow, std::uint32_t flow_id, std::uint32_t index) {
    if (has_spraying_) {
      flow.input_port = ((flow.input_port - 1) & ~1U) + 1 + draw_index(2);
    }
    const std::uint32_t source = (10U << 24) + (flow.input_port == 0 ? 1 << 20 : flow_id);
    const std::string packet =
        make_ipv4_packet(source, 11U << 24, protocol_, encode_u32({0x00500050, index}))
            .replace(4, 2, encode_u16({static_cast<std::uint16_t>(index + 1)}));
    std::uint32_t sampler_count = 0;
    for (const bool is_egress : {false, true}) {
      const std::uint32_t port = is_egress ? flow.output_port : flow.input_port;
      if (port != 0 && directions_[flow.router][port] != (is_egress ? kIngress : kEgress)) {
        ++sampler_count;
        if (draw_index(rate_) == 0) {
          export_sample(flow, packet, is_egress);
        }
      }
    }
    observed_count_ += sampler_count != 0 ? 1 : 0;
    has_repetition_ |= sampler_count == 2;
  }

  void export_sample(const Flow& flow, const std::string& packet, bool is_egress) {
    const std::uint32_t port = is_egress ? flow.output_port : flow.input_port;
    std::uint32_t input = name_interface(flow.input_port, flow.input_vlan);
    std::uint32_t output = name_interface(flow.output_port, flow.output_vlan);
    if (export_ < kIpfix) {
      if (export_ == kSflowWithOneInterface) {
        (is_egress ? input : output) = kInternal;
      }
      const std::uint32_t source = export_ == kSflowOfOneSource ? 0 : port;
      frames_.push_back(make_udp_frame(make_sflow_datagram(
          1, frames_.size() + 1,
          {make_sflow_flow_sample(rate_, {make_sflow_header_record(packet, 11)},
                                  {++sequences_[source], source, 0, input, output})})));
      return;
    }
    constexpr std::uint16_t kPadding = 210;
    const std::uint32_t domain = export_ == kIpfixOfLineCards ? port % 2 : flow.router;
    const std::uint16_t output_element = export_ == kIpfixWithoutOutput ? kPadding : 14;
    const std::uint16_t direction_element = export_ == kIpfixWithoutDirection ? kPadding : 61;
    const std::string sets =
        make_ipfix_set(2, encode_u16({256, 5, 10, 4, output_element, 4, direction_element, 4, 34, 4,
                                      313, 28})) +
        make_ipfix_set(256, encode_u32({input, output, is_egress ? 1U : 0U, rate_}) + packet);
    frames_.push_back(make_udp_frame(
        make_ipfix_message(sequences_[domain]++, sets).replace(12, 4, encode_u32({domain}))));
  }

  std::mt19937 random_;
  Export export_;
  Naming naming_;
  Sampling sampling_;
  std::uint32_t rate_;
  std::uint32_t flow_count_;
  std::uint8_t protocol_;
  bool has_spraying_;
  bool has_returned_packets_;
  bool has_own_packets_;
  std::array<std::array<Sampling, kPortCount + 1>, 2> directions_{};  // By router and port.
  std::map<std::uint32_t, std::uint32_t> sequences_;                  // By data source or domain.
  std::vector<std::string> frames_;                                   // One for each sample.
  std::uint32_t observed_count_ = 0;  // The packets that passed a sampler.
  bool has_repetition_ = false;
};

TEST(DeviceModelTest, CountIsRightOrHasAnUnknownLoss) {
  // Each repetition of --gtest_repeat continues with further seeds.
  constexpr unsigned kSeedCount = 320;
  static unsigned seed = 0;
  for (const unsigned end = seed + kSeedCount; seed < end; ++seed) {
    SCOPED_TRACE(seed);
    DeviceModel(seed).check_count();
  }
}

}  // namespace
}  // namespace trafmat
