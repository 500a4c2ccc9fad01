#include <algorithm>

#include "capture/files/capture_parser.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kMicrosecondMagic = 0xA1B2C3D4;
constexpr std::uint32_t kNanosecondMagic = 0xA1B23C4D;
constexpr std::size_t kFileHeaderBytes = 24;
constexpr std::size_t kRecordHeaderBytes = 16;
// Four times libpcap's largest snapshot length for the supported link types.
constexpr std::size_t kMaxPacketBytes = std::size_t{1} << 20;
// A record whose timestamp is further from that of an earlier one may be no record at all.
constexpr std::uint32_t kMaxStepSeconds = 24 * 3600;

bool is_time_jump(std::uint32_t seconds, std::uint32_t earlier_seconds) {
  return seconds - earlier_seconds + kMaxStepSeconds > 2 * kMaxStepSeconds;
}

bool is_pcap_magic(std::uint32_t magic) {
  return magic == kMicrosecondMagic || magic == kNanosecondMagic;
}

bool is_magic_of_either_order(std::uint32_t magic) {
  return is_pcap_magic(magic) || is_pcap_magic(boost::endian::endian_reverse(magic));
}

bool is_file_header(ByteSpan bytes) {
  return is_magic_of_either_order(load_unaligned<std::uint32_t>(bytes.data()));
}

// Also reads concatenated files, as `zcat *.pcap.gz` writes them.
class PcapParser final : public CaptureParser {
 public:
  PcapParser() = default;
  explicit PcapParser(LinkLayer link_layer)
      : has_file_header_(true), has_unknown_unit_(true), link_layer_(link_layer) {
    add_loss({.unknown_loss_count = 1}, {});
  }

  Status parse_records(ByteSpan& __restrict bytes, std::vector<CapturedPacket>& packets) override {
    for (parse_plain_records(bytes, packets); bytes.size() >= kRecordHeaderBytes;
         parse_plain_records(bytes, packets)) {
      const std::size_t captured_bytes = load_field<std::uint32_t>(bytes, 8);
      // Where a record has its length, a file header has a reserved field that is 0.
      if (!has_file_header_ || (captured_bytes == 0 && is_file_header(bytes))) [[unlikely]] {
        if (bytes.size() < kFileHeaderBytes) {
          break;
        }
        TRAFMAT_TRY(parse_file_header(bytes));
        bytes = bytes.subspan(kFileHeaderBytes);
        continue;
      }
      if (captured_bytes > kMaxPacketBytes) {
        // The message omits the length, which is packet data if the previous length was wrong.
        return make_error(ErrorCode::kInvalidArgument,
                          "corrupt pcap record: the captured length exceeds {}", kMaxPacketBytes);
      }
      if (has_unknown_unit_ && load_field<std::uint32_t>(bytes, 4) > kMicrosecondsPerSecond) {
        has_unknown_unit_ = false;
        has_nanoseconds_ = true;
      }
      TRAFMAT_TRY(check_record_header(bytes.first(kRecordHeaderBytes)));
      TRAFMAT_TRY(check_excess_bytes(bytes));
      if (bytes.size() < kRecordHeaderBytes + captured_bytes) {
        break;
      }
      earlier_seconds_ = load_field<std::uint32_t>(bytes, 0);
      record_first_timestamp(bytes, 0);
      const ByteSpan packet = bytes.subspan(kRecordHeaderBytes, captured_bytes);
      if (link_layer_ == LinkLayer::kErf) [[unlikely]] {
        append_erf_record(packet, packets);
      } else {
        append_packet(link_layer_, packet, load_field<std::uint32_t>(bytes, 12),
                      convert_time(load_field<std::uint32_t>(bytes, 0),
                                   load_field<std::uint32_t>(bytes, 4), has_nanoseconds_),
                      packets);
      }
      bytes = bytes.subspan(kRecordHeaderBytes + captured_bytes);
    }
    return {};
  }

 private:
  static CaptureTime convert_time(std::uint32_t seconds, std::uint32_t fraction,
                                  bool has_nanoseconds) {
    return seconds * kMicrosecondsPerSecond + (has_nanoseconds ? fraction / 1000 : fraction);
  }

  // Some writers exceed the snapshot length, the original length or one second, so those fields
  // show corruption only together with a jump in time.
  Status check_record_header(ByteSpan header) const {
    if (std::ranges::all_of(header, [](std::uint8_t byte) { return byte == 0; })) {
      return make_error(ErrorCode::kInvalidArgument,
                        "corrupt pcap record: its header is all zeros, as in a preallocated file");
    }
    const auto captured_bytes = load_field<std::uint32_t>(header, 8);
    const auto wire_bytes = load_field<std::uint32_t>(header, 12);
    // Such a record can extend beyond the file's end, where no later header shows the corruption.
    constexpr std::uint64_t kMaxExcessBytes = 1024;
    if (wire_bytes != 0 && captured_bytes <= kMaxPacketBytes &&
        captured_bytes > wire_bytes + kMaxExcessBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "corrupt pcap record: its captured length of {} bytes exceeds its original "
                        "length of {} bytes",
                        captured_bytes, wire_bytes);
    }
    const bool has_impossible_field =
        captured_bytes == 0 || captured_bytes > wire_bytes || wire_bytes > kMaxPacketBytes ||
        (snapshot_bytes_ != 0 && captured_bytes > snapshot_bytes_) ||
        load_field<std::uint32_t>(header, 4) > (has_nanoseconds_ ? 1'000'000'000U : 1'000'000U);
    if (has_impossible_field && earlier_seconds_ &&
        is_time_jump(load_field<std::uint32_t>(header, 0), *earlier_seconds_)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "corrupt pcap record: its timestamp jumps, and its lengths or its fraction "
                        "of a second are impossible");
    }
    return {};
  }

  // The captured length of the first record of `bytes` is corrupt if it covers the header of
  // another record, at the original length or the snapshot length.
  Status check_excess_bytes(ByteSpan bytes) const {
    const std::size_t captured_bytes = load_field<std::uint32_t>(bytes, 8);
    for (const std::size_t length : {load_field<std::uint32_t>(bytes, 12), snapshot_bytes_}) {
      if (length == 0 || captured_bytes < length + kRecordHeaderBytes ||
          bytes.size() < length + 2 * kRecordHeaderBytes) {
        continue;
      }
      const ByteSpan header = bytes.subspan(kRecordHeaderBytes + length);
      const auto next_captured_bytes = load_field<std::uint32_t>(header, 8);
      const auto next_wire_bytes = load_field<std::uint32_t>(header, 12);
      if (!is_time_jump(load_field<std::uint32_t>(header, 0),
                        load_field<std::uint32_t>(bytes, 0)) &&
          next_captured_bytes != 0 && next_captured_bytes <= next_wire_bytes &&
          next_wire_bytes <= kMaxPacketBytes) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "corrupt pcap record: its captured length of {} bytes covers the next record",
            captured_bytes);
      }
    }
    return {};
  }

  void parse_plain_records(ByteSpan& bytes, std::vector<CapturedPacket>& packets) const {
    if (earlier_seconds_ && !has_unknown_unit_ && !is_big_endian() &&
        link_layer_ != LinkLayer::kErf) {
      const std::uint32_t max_captured_bytes = snapshot_bytes_ != 0 ? snapshot_bytes_ : UINT32_MAX;
      bytes = has_nanoseconds_
                  ? parse_little_endian_records<true>(link_layer_, max_captured_bytes,
                                                      *earlier_seconds_, bytes, packets)
                  : parse_little_endian_records<false>(link_layer_, max_captured_bytes,
                                                       *earlier_seconds_, bytes, packets);
    }
  }

  // The fast path: parses the leading records that are complete, valid and not empty, and returns
  // the remaining bytes.
  template <bool HasNanoseconds>
  static ByteSpan parse_little_endian_records(LinkLayer link_layer,
                                              std::uint32_t max_captured_bytes,
                                              std::uint32_t earlier_seconds, ByteSpan bytes,
                                              std::vector<CapturedPacket>& packets) {
    while (bytes.size() >= kRecordHeaderBytes) {
      const auto load_word = [&](std::size_t offset) {
        return load_unaligned<std::uint32_t>(&bytes[offset]);
      };
      const std::size_t captured_bytes = load_word(8);
      if (captured_bytes - 1 >= std::min(kMaxPacketBytes, bytes.size() - kRecordHeaderBytes) ||
          captured_bytes > std::min(load_word(12), max_captured_bytes) ||
          is_time_jump(load_word(0), earlier_seconds)) [[unlikely]] {
        break;
      }
      append_packet(link_layer, bytes.subspan(kRecordHeaderBytes, captured_bytes), load_word(12),
                    convert_time(load_word(0), load_word(4), HasNanoseconds), packets);
      bytes = bytes.subspan(kRecordHeaderBytes + captured_bytes);
    }
    return bytes;
  }

  Status parse_file_header(ByteSpan header) {
    set_big_endian(!is_pcap_magic(load_unaligned<std::uint32_t>(header.data())));
    if (const auto version = load_field<std::uint16_t>(header, 4); version != 2) {
      return make_error(ErrorCode::kInvalidArgument, "unsupported pcap major version {}", version);
    }
    // The upper half of the field describes frame check sequences.
    TRAFMAT_ASSIGN(link_layer_, get_link_layer(load_field<std::uint32_t>(header, 20) & 0xFFFF));
    has_nanoseconds_ = load_field<std::uint32_t>(header, 0) == kNanosecondMagic;
    snapshot_bytes_ = load_field<std::uint32_t>(header, 16);
    earlier_seconds_.reset();
    has_file_header_ = true;
    has_unknown_unit_ = false;
    return {};
  }

  bool has_file_header_ = false;
  bool has_unknown_unit_ = false;  // Of the fractions of a second.
  bool has_nanoseconds_ = false;
  std::uint32_t snapshot_bytes_ = 0;
  std::optional<std::uint32_t> earlier_seconds_;  // Of a record after the last file header.
  LinkLayer link_layer_ = LinkLayer::kEthernet;
};

}  // namespace

std::unique_ptr<CaptureParser> make_headerless_pcap_parser(LinkLayer link_layer) {
  return std::make_unique<PcapParser>(link_layer);
}

std::unique_ptr<CaptureParser> make_pcap_parser(std::uint32_t magic) {
  return is_magic_of_either_order(magic) ? std::make_unique<PcapParser>() : nullptr;
}

}  // namespace trafmat
