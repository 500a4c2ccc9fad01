#include <xxhash.h>

#include <algorithm>

#include "capture/files/capture_parser.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kSectionHeaderBlock = 0x0A0D0D0A;
constexpr std::uint32_t kInterfaceBlock = 1;
constexpr std::uint32_t kObsoletePacketBlock = 2;
constexpr std::uint32_t kSimplePacketBlock = 3;
constexpr std::uint32_t kStatisticsBlock = 5;
constexpr std::uint32_t kEnhancedPacketBlock = 6;
constexpr std::uint32_t kByteOrderMagic = 0x1A2B3C4D;

// Option codes, each of one type of block.
constexpr std::uint16_t kInterfaceNameOption = 2;
constexpr std::uint16_t kPacketDropsOption = 4;
constexpr std::uint16_t kInterfaceDropsOption = 5;
constexpr std::uint16_t kSystemDropsOption = 7;
constexpr std::uint16_t kTimeResolutionOption = 9;
constexpr std::uint16_t kTimeOffsetOption = 14;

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
    case kStatisticsBlock:
      return 12;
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

// Some writers terminate the name with a zero.
InterfaceId compute_interface_id(std::string_view name) {
  name = name.substr(0, name.find('\0'));
  return name.empty()
             ? kUnnamedInterface
             : static_cast<InterfaceId>((XXH3_64bits(name.data(), name.size()) % UINT16_MAX) + 1);
}

// Converts an interface's timestamps.
struct InterfaceClock {
  static constexpr std::uint8_t kMicroseconds = 6;
  static constexpr std::uint8_t kNanoseconds = 9;

  [[nodiscard]] CaptureTime convert_time(std::uint64_t high, std::uint64_t low) const {
    const std::uint64_t ticks = high << 32 | low;
    if (resolution == kMicroseconds) [[likely]] {
      return offset + ticks;
    }
    return offset + (resolution == kNanoseconds ? ticks / 1000 : convert_ticks(ticks));
  }

  [[nodiscard, gnu::noinline]] CaptureTime convert_ticks(std::uint64_t ticks) const {
    constexpr std::uint8_t kIsBinary = 0x80;
    unsigned __int128 time = static_cast<unsigned __int128>(ticks) * kMicrosecondsPerSecond;
    if ((resolution & kIsBinary) != 0) {
      return static_cast<CaptureTime>(time >> (resolution & ~kIsBinary));
    }
    for (int digit = 0; digit < resolution; ++digit) {
      time /= 10;
    }
    return static_cast<CaptureTime>(time);
  }

  std::uint8_t resolution = kMicroseconds;  // The negative exponent of a tick.
  CaptureTime offset = 0;
};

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
    InterfaceClock clock;
    InterfaceId id = kUnnamedInterface;
    // Packet blocks and statistics blocks report the same drops.
    std::uint64_t packet_block_drop_count = 0;
    std::uint64_t reported_drop_count = 0;
  };

  struct PlainInterface {
    LinkLayer link_layer;
    InterfaceId id;
    InterfaceClock clock;
  };

  // Returns the value of the first option with `code`, or no bytes.
  [[nodiscard]] ByteSpan find_option_bytes(ByteSpan options, std::uint16_t code) const {
    while (options.size() >= 4 && load_field<std::uint16_t>(options, 0) != 0) {
      const std::size_t length = load_field<std::uint16_t>(options, 2);
      if (4 + round_up(length, 4) > options.size()) {
        break;
      }
      if (load_field<std::uint16_t>(options, 0) == code) {
        return options.subspan(4, length);
      }
      options = options.subspan(4 + round_up(length, 4));
    }
    return {};
  }

  // Returns the value of the option with `code`, unless it is absent or has another size.
  template <typename T>
  [[nodiscard]] std::optional<T> find_option(ByteSpan options, std::uint16_t code) const {
    const ByteSpan value = find_option_bytes(options, code);
    return value.size() == sizeof(T) ? std::optional(load_field<T>(value, 0)) : std::nullopt;
  }

  // Returns 0 for an absent counter, and for all ones, which means that it is unavailable.
  [[nodiscard, gnu::noinline]] std::uint64_t find_counter(ByteSpan options,
                                                          std::uint16_t code) const {
    const std::uint64_t count = find_option<std::uint64_t>(options, code).value_or(0);
    return count == UINT64_MAX ? 0 : count;
  }

  void report_drops(Interface& interface, std::uint64_t total_count,
                    const std::vector<CapturedPacket>& packets) {
    if (total_count > interface.reported_drop_count) {
      add_loss({total_count - std::exchange(interface.reported_drop_count, total_count)}, packets);
    }
  }

  // The fast path: parses the leading enhanced packet blocks that are little-endian, valid and
  // report no drops, and returns the remaining bytes.
  ByteSpan parse_plain_blocks(ByteSpan bytes, std::vector<CapturedPacket>& packets) const {
    constexpr std::size_t kDataOffset = 28;
    if (is_big_endian() || !has_first_timestamp()) {
      return bytes;
    }
    const std::span<const PlainInterface> interfaces = plain_interfaces_;
    while (bytes.size() >= kDataOffset) {
      const auto load_word = [&](std::size_t offset) -> std::size_t {
        return load_unaligned<std::uint32_t>(&bytes[offset]);
      };
      const std::size_t length = load_word(4);
      const std::size_t captured_bytes = load_word(20);
      const std::size_t options_offset = kDataOffset + round_up(captured_bytes, 4);
      if (load_word(0) != kEnhancedPacketBlock || length > std::min(bytes.size(), kMaxBlockBytes) ||
          load_word(8) >= interfaces.size()) [[unlikely]] {
        break;
      }
      if (length != options_offset + 4) [[unlikely]] {
        if (length < options_offset + 4 || length % 4 != 0 ||
            find_counter(bytes.subspan(options_offset, length - options_offset - 4),
                         kPacketDropsOption) != 0) {
          break;
        }
      }
      if (load_word(length - 4) != length) [[unlikely]] {
        break;
      }
      const PlainInterface& interface = interfaces[load_word(8)];
      append_packet(interface.link_layer, bytes.subspan(kDataOffset, captured_bytes), load_word(24),
                    interface.clock.convert_time(load_word(12), load_word(16)), packets,
                    interface.id);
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
        return parse_packet_block(load_field<std::uint32_t>(body, 0), 0, body, packets);
      case kObsoletePacketBlock: {
        const auto drop_count = load_field<std::uint16_t>(body, 2);
        return parse_packet_block(load_field<std::uint16_t>(body, 0),
                                  drop_count == UINT16_MAX ? 0 : drop_count, body, packets);
      }
      case kSimplePacketBlock: {
        const std::uint32_t limit = interfaces_.empty() ? 0 : interfaces_.front().snapshot_bytes;
        const auto wire_bytes = load_field<std::uint32_t>(body, 0);
        TRAFMAT_TRY(check_packet(0, std::min(wire_bytes, limit), data));
        add_packet(interfaces_.front(), data.first(std::min(wire_bytes, limit)), wire_bytes, 0,
                   packets);
        return {};
      }
      case kStatisticsBlock:
        if (const auto index = load_field<std::uint32_t>(body, 0); index < interfaces_.size()) {
          report_drops(
              interfaces_[index],
              find_counter(data, kInterfaceDropsOption) + find_counter(data, kSystemDropsOption),
              packets);
        }
        return {};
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
    plain_interfaces_.clear();
    return {};
  }

  Status add_interface(ByteSpan body) {
    if (interfaces_.size() == kMaxInterfaceCount) {
      return make_error(ErrorCode::kTooLarge, "pcapng section has more than {} interfaces",
                        kMaxInterfaceCount);
    }
    const auto snapshot_bytes = load_field<std::uint32_t>(body, 4);  // 0 means no limit.
    const ByteSpan options = body.subspan(get_fixed_field_bytes(kInterfaceBlock));
    const InterfaceClock clock{find_option<std::uint8_t>(options, kTimeResolutionOption)
                                   .value_or(InterfaceClock::kMicroseconds),
                               find_option<std::uint64_t>(options, kTimeOffsetOption).value_or(0) *
                                   kMicrosecondsPerSecond};
    const Result<LinkLayer> link_layer = get_link_layer(load_field<std::uint16_t>(body, 0));
    const InterfaceId id =
        compute_interface_id(as_string_view(find_option_bytes(options, kInterfaceNameOption)));
    if (plain_interfaces_.size() == interfaces_.size() && link_layer.ok() &&
        *link_layer != LinkLayer::kErf) {
      plain_interfaces_.push_back({*link_layer, id, clock});
    }
    interfaces_.push_back(
        {link_layer, snapshot_bytes == 0 ? UINT32_MAX : snapshot_bytes, clock, id});
    return {};
  }

  // Enhanced and obsolete packet blocks differ only in their first word.
  Status parse_packet_block(std::size_t interface_index, std::uint64_t drop_count, ByteSpan body,
                            std::vector<CapturedPacket>& packets) {
    record_first_timestamp(body, 4);
    const ByteSpan data = body.subspan(get_fixed_field_bytes(kEnhancedPacketBlock));
    const std::size_t captured_bytes = load_field<std::uint32_t>(body, 12);
    TRAFMAT_TRY(check_packet(interface_index, captured_bytes, data));
    Interface& interface = interfaces_[interface_index];
    interface.packet_block_drop_count +=
        drop_count + find_counter(data.subspan(round_up(captured_bytes, 4)), kPacketDropsOption);
    report_drops(interface, interface.packet_block_drop_count, packets);
    add_packet(interface, data.first(captured_bytes), load_field<std::uint32_t>(body, 16),
               interface.clock.convert_time(load_field<std::uint32_t>(body, 4),
                                            load_field<std::uint32_t>(body, 8)),
               packets);
    return {};
  }

  Status check_packet(std::size_t interface_index, std::size_t captured_bytes,
                      ByteSpan data) const {
    if (interface_index >= interfaces_.size()) {
      return make_field_error("interface id");
    }
    if (captured_bytes > data.size()) {
      return make_field_error("captured length");
    }
    const Result<LinkLayer>& link_layer = interfaces_[interface_index].link_layer;
    return link_layer.ok() ? Status{} : link_layer.error();
  }

  void add_packet(const Interface& interface, ByteSpan bytes, std::size_t wire_bytes,
                  CaptureTime timestamp, std::vector<CapturedPacket>& packets) {
    if (*interface.link_layer == LinkLayer::kErf) {
      append_erf_record(bytes, packets);
    } else {
      append_packet(*interface.link_layer, bytes, wire_bytes, timestamp, packets, interface.id);
    }
  }

  std::vector<Interface> interfaces_;             // Of the current section.
  std::vector<PlainInterface> plain_interfaces_;  // Those before the first that needs checks.
};

}  // namespace

std::unique_ptr<CaptureParser> make_pcapng_parser(std::uint32_t magic) {
  return magic == kSectionHeaderBlock ? std::make_unique<PcapngParser>() : nullptr;
}

}  // namespace trafmat
