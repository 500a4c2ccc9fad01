#include <algorithm>

#include "capture/capture_parser.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kSectionHeaderBlock = 0x0A0D0D0A;
constexpr std::uint32_t kInterfaceBlock = 1;
constexpr std::uint32_t kObsoletePacketBlock = 2;
constexpr std::uint32_t kSimplePacketBlock = 3;
constexpr std::uint32_t kEnhancedPacketBlock = 6;
constexpr std::uint32_t kByteOrderMagic = 0x1A2B3C4D;

constexpr std::size_t kFramingBytes = 12;  // The type and both lengths.
constexpr std::size_t kMaxBlockBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxInterfaceCount = std::size_t{1} << 16;

// Returns the size of the fixed fields at the start of a block's body.
std::size_t get_fixed_field_bytes(std::uint32_t type) {
  switch (type) {
    case kSectionHeaderBlock:
      return 16;
    case kInterfaceBlock:
      return 8;
    case kSimplePacketBlock:
      return 4;
    case kObsoletePacketBlock:
    [[likely]] case kEnhancedPacketBlock:
      return 20;
    default:
      return 0;
  }
}

// The message omits the field's value, which can be a real address in a corrupt file.
[[gnu::cold]] Error make_field_error(std::string_view field) {
  return make_error(ErrorCode::kInvalidArgument, "corrupt pcapng block: invalid {}", field);
}

class PcapngParser final : public CaptureParser {
 public:
  Status parse_records(ByteSpan& bytes, std::vector<CapturedPacket>& packets) override {
    for (bytes = parse_plain_blocks(bytes, packets); bytes.size() >= kFramingBytes;) {
      const auto type = load_field<std::uint32_t>(bytes, 0);
      if (type == kSectionHeaderBlock) {
        TRAFMAT_TRY(detect_byte_order(bytes));
      }
      const std::size_t length = load_field<std::uint32_t>(bytes, 4);
      if (length < kFramingBytes + get_fixed_field_bytes(type) || length > kMaxBlockBytes ||
          length % 4 != 0) {
        return make_field_error("length");
      }
      if (bytes.size() < length) {
        break;
      }
      if (load_field<std::uint32_t>(bytes, length - 4) != length) {
        return make_field_error("trailer");
      }
      TRAFMAT_TRY(parse_block(type, bytes.subspan(8, length - kFramingBytes), packets));
      bytes = parse_plain_blocks(bytes.subspan(length), packets);
    }
    return {};
  }

 private:
  struct Interface {
    Result<LinkLayer> link_layer;  // An unsupported one is an error only if it has packets.
    std::uint32_t snapshot_bytes = 0;
  };

  // The fast path: parses the leading enhanced packet blocks that are little-endian and valid, and
  // returns the remaining bytes.
  ByteSpan parse_plain_blocks(ByteSpan bytes, std::vector<CapturedPacket>& packets) const {
    constexpr std::size_t kDataOffset = 28;
    if (is_big_endian() || !has_first_timestamp()) {
      return bytes;
    }
    while (bytes.size() >= kDataOffset) {
      const std::size_t length = load_unaligned<std::uint32_t>(&bytes[4]);
      const std::size_t interface_index = load_unaligned<std::uint32_t>(&bytes[8]);
      const std::size_t captured_bytes = load_unaligned<std::uint32_t>(&bytes[20]);
      if (load_unaligned<std::uint32_t>(bytes.data()) != kEnhancedPacketBlock ||
          length > std::min(bytes.size(), kMaxBlockBytes) || length % 4 != 0 ||
          kDataOffset + captured_bytes + 4 > length ||
          load_unaligned<std::uint32_t>(&bytes[length - 4]) != length ||
          interface_index >= plain_link_layers_.size()) [[unlikely]] {
        break;
      }
      append_packet(plain_link_layers_[interface_index], bytes.subspan(kDataOffset, captured_bytes),
                    packets);
      bytes = bytes.subspan(length);
    }
    return bytes;
  }

  Status detect_byte_order(ByteSpan section_header) {
    set_big_endian(load_unaligned<std::uint32_t>(&section_header[8]) != kByteOrderMagic);
    if (load_field<std::uint32_t>(section_header, 8) != kByteOrderMagic) {
      return make_error(ErrorCode::kInvalidArgument,
                        "corrupt pcapng section: invalid byte-order magic");
    }
    return {};
  }

  Status parse_block(std::uint32_t type, ByteSpan body, std::vector<CapturedPacket>& packets) {
    const ByteSpan data = body.subspan(get_fixed_field_bytes(type));
    switch (type) {
      [[likely]] case kEnhancedPacketBlock:
        record_first_timestamp(body, 4);
        return add_packet(load_field<std::uint32_t>(body, 0), load_field<std::uint32_t>(body, 12),
                          data, packets);
      case kObsoletePacketBlock:
        record_first_timestamp(body, 4);
        return add_packet(load_field<std::uint16_t>(body, 0), load_field<std::uint32_t>(body, 12),
                          data, packets);
      case kSimplePacketBlock: {
        const std::uint32_t limit = interfaces_.empty() ? 0 : interfaces_.front().snapshot_bytes;
        return add_packet(0, std::min(load_field<std::uint32_t>(body, 0), limit), data, packets);
      }
      case kInterfaceBlock:
        return add_interface(body);
      case kSectionHeaderBlock:
        return start_section(body);
      default:
        return {};
    }
  }

  Status start_section(ByteSpan body) {
    if (const auto version = load_field<std::uint16_t>(body, 4); version != 1) {
      return make_error(ErrorCode::kInvalidArgument, "unsupported pcapng major version {}",
                        version);
    }
    interfaces_.clear();
    plain_link_layers_.clear();
    return {};
  }

  Status add_interface(ByteSpan body) {
    if (interfaces_.size() == kMaxInterfaceCount) {
      return make_error(ErrorCode::kTooLarge, "pcapng section has more than {} interfaces",
                        kMaxInterfaceCount);
    }
    const auto snapshot_bytes = load_field<std::uint32_t>(body, 4);  // 0 means no limit.
    interfaces_.push_back({get_link_layer(load_field<std::uint16_t>(body, 0)),
                           snapshot_bytes == 0 ? UINT32_MAX : snapshot_bytes});
    if (plain_link_layers_.size() + 1 == interfaces_.size() && interfaces_.back().link_layer.ok()) {
      plain_link_layers_.push_back(*interfaces_.back().link_layer);
    }
    return {};
  }

  Status add_packet(std::size_t interface_index, std::size_t captured_bytes, ByteSpan data,
                    std::vector<CapturedPacket>& packets) const {
    if (interface_index >= interfaces_.size()) {
      return make_field_error("interface id");
    }
    if (captured_bytes > data.size()) {
      return make_field_error("captured length");
    }
    const Result<LinkLayer>& link_layer = interfaces_[interface_index].link_layer;
    if (!link_layer.ok()) {
      return link_layer.error();
    }
    append_packet(*link_layer, data.first(captured_bytes), packets);
    return {};
  }

  std::vector<Interface> interfaces_;         // Of the current section.
  std::vector<LinkLayer> plain_link_layers_;  // Of the interfaces before the first unsupported one.
};

}  // namespace

std::unique_ptr<CaptureParser> make_pcapng_parser(std::uint32_t magic) {
  return magic == kSectionHeaderBlock ? std::make_unique<PcapngParser>() : nullptr;
}

}  // namespace trafmat
