#include "capture/files/headerless_pcap.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <string_view>

#include "capture/decoding/link_decoder.h"

namespace trafmat {
namespace {

constexpr std::size_t kRecordHeaderBytes = 16;
constexpr std::size_t kMaxPacketBytes = std::size_t{256} << 10;  // libpcap's largest snapshot.
constexpr std::size_t kSearchBytes = 4 * kMaxPacketBytes;

// Those that libpcap gives the interfaces of a Linux host.
constexpr std::array kLinkLayers = {LinkLayer::kEthernet, LinkLayer::kRawIp, LinkLayer::kLinuxSll,
                                    LinkLayer::kLinuxSll2};

struct RecordHeader {
  [[nodiscard]] bool is_plausible(const RecordHeader& first) const {
    constexpr std::int64_t kMaxStepSeconds = std::int64_t{366} * 24 * 3600;
    // A pcapng block has the same fields, but the high word of its timestamp is smaller.
    constexpr std::uint32_t kMinSeconds = 1'000'000'000;
    return seconds >= kMinSeconds &&
           std::abs(std::int64_t{seconds} - first.seconds) <= kMaxStepSeconds &&
           fraction < 1'000'000'000 && captured_bytes != 0 && captured_bytes <= kMaxPacketBytes &&
           captured_bytes <= wire_bytes && wire_bytes <= 4 * kMaxPacketBytes;
  }

  std::uint32_t seconds;
  std::uint32_t fraction;
  std::uint32_t captured_bytes;
  std::uint32_t wire_bytes;
};

// Returns whether the packet has an IP header whose length is that of the rest of the frame.
bool has_exact_ip_length(const CapturedPacket& packet) {
  const NetworkPacket network = find_network_packet(packet);
  const std::size_t wire_bytes = network.bytes.size() + network.uncaptured_bytes;
  if (network.status == HeaderStatus::kValid) {
    return boost::endian::load_big_u16(&network.bytes[2]) == wire_bytes;
  }
  return network.status == HeaderStatus::kIpv6 && network.bytes.size() >= kIpv6HeaderBytes &&
         kIpv6HeaderBytes + boost::endian::load_big_u16(&network.bytes[4]) == wire_bytes;
}

// Returns nullopt unless exactly one link type gives the packet such a length.
std::optional<LinkLayer> infer_link_layer(ByteSpan bytes, std::size_t wire_bytes) {
  const auto is_consistent = [&](LinkLayer link_layer) {
    return has_exact_ip_length({link_layer, bytes, wire_bytes});
  };
  return std::ranges::count_if(kLinkLayers, is_consistent) == 1
             ? std::optional(*std::ranges::find_if(kLinkLayers, is_consistent))
             : std::nullopt;
}

struct RecordChain {
  std::size_t last_offset = 0;  // Of its last plausible record.
  std::optional<LinkLayer> link_layer;
};

// Has a link layer only if records continue to the end of `bytes`, or beyond any packet whose
// payload may be a capture.
RecordChain match_records(ByteSpan bytes) {
  const auto first = load_unaligned<RecordHeader>(bytes.data());
  RecordChain chain;
  for (std::size_t offset = 0; offset + kRecordHeaderBytes <= bytes.size() &&
                               (!chain.link_layer || chain.last_offset <= kMaxPacketBytes);) {
    const auto header = load_unaligned<RecordHeader>(&bytes[offset]);
    if (!header.is_plausible(first)) {
      return {chain.last_offset};
    }
    const ByteSpan rest = bytes.subspan(offset + kRecordHeaderBytes);
    if (rest.size() < header.captured_bytes) {
      break;
    }
    if (!chain.link_layer) {
      chain.link_layer = infer_link_layer(rest.first(header.captured_bytes), header.wire_bytes);
    }
    chain.last_offset = offset;
    offset += kRecordHeaderBytes + header.captured_bytes;
  }
  return chain;
}

// `bytes` begins with a whole record. Returns whether the next one has the same seconds.
bool has_confirmed_seconds(ByteSpan bytes) {
  const auto header = load_unaligned<RecordHeader>(bytes.data());
  bytes = bytes.subspan(kRecordHeaderBytes + header.captured_bytes);
  return bytes.size() >= kRecordHeaderBytes &&
         load_unaligned<RecordHeader>(bytes.data()).seconds == header.seconds;
}

// Returns false at the current end of a growing file too.
Result<bool> read_available_bytes(InputBuffer& input) {
  Result<bool> has_more = input.read_more();
  return !has_more.ok() && has_more.error().code == kIdleInputCode ? false : has_more;
}

}  // namespace

Result<std::unique_ptr<CaptureParser>> detect_headerless_pcap_parser(InputBuffer& input) {
  constexpr std::size_t kMaxLeadingZeroCount = 3;  // Of a record's seconds.
  for (bool has_more = true; has_more;) {
    const std::string_view text = as_string_view(input.get_bytes());
    const std::size_t zero_count = std::min(text.find_first_not_of('\0'), text.size());
    input.consume_bytes(zero_count - std::min(zero_count, kMaxLeadingZeroCount));
    if (input.get_bytes().size() >= kSearchBytes) {
      break;
    }
    if (zero_count == text.size()) {
      input.skip_hole();
    }
    TRAFMAT_ASSIGN(has_more, read_available_bytes(input));
  }
  const ByteSpan bytes = input.get_bytes();
  for (std::size_t offset = 0;
       offset + kRecordHeaderBytes <= bytes.size() && offset < kRecordHeaderBytes + kMaxPacketBytes;
       ++offset) {
    const RecordChain chain = match_records(bytes.subspan(offset));
    // The hole can end within a record's seconds.
    if (chain.link_layer && offset < kMaxLeadingZeroCount && bytes[offset] == 0 &&
        !has_confirmed_seconds(bytes.subspan(offset))) {
      continue;
    }
    if (chain.link_layer) {
      // Records that directly follow a file header are those of an archive's member.
      constexpr std::size_t kFileHeaderBytes = 24;
      if (offset >= kFileHeaderBytes &&
          make_pcap_parser(load_unaligned<std::uint32_t>(&bytes[offset - kFileHeaderBytes]))) {
        break;
      }
      input.consume_bytes(offset);
      return make_headerless_pcap_parser(*chain.link_layer);
    }
    // No later record of this chain has a proof either. The last one can cover the true first
    // record.
    offset += chain.last_offset;
  }
  return std::unique_ptr<CaptureParser>();
}

}  // namespace trafmat
