#include "capture/capture_parser.h"
#include "capture/erf_record.h"

namespace trafmat {
namespace {

ErfHeader peek_header(ByteSpan bytes) {
  ByteReader reader(bytes);
  return ErfHeader::read_from(reader);
}

class ErfParser final : public CaptureParser {
 public:
  Status parse_records(ByteSpan& bytes, std::vector<CapturedPacket>& packets) override {
    while (bytes.size() >= ErfHeader::kFixedBytes) {
      const std::size_t record_bytes = boost::endian::load_big_u16(&bytes[10]);
      if (record_bytes < ErfHeader::kFixedBytes) {
        return make_error(ErrorCode::kInvalidArgument, "corrupt ERF record: invalid length");
      }
      if (bytes.size() < record_bytes) {
        break;
      }
      append_erf_record(bytes.first(record_bytes), packets);
      bytes = bytes.subspan(record_bytes);
    }
    return {};
  }
};

}  // namespace

void CaptureParser::append_erf_record(ByteSpan record, std::vector<CapturedPacket>& packets) {
  ByteReader reader(record);
  const ErfHeader header = ErfHeader::read_from(reader);
  add_loss({header.lost_packet_count, header.lost_packet_count == UINT16_MAX ? 1U : 0U}, packets);
  if (!header.is_metadata) {
    append_packet(header.link_layer.value_or(LinkLayer::kErf), reader.read_bytes(header.wire_bytes),
                  header.wire_bytes, header.timestamp, packets);
  }
}

Result<std::unique_ptr<CaptureParser>> detect_erf_parser(InputBuffer& input) {
  constexpr int kCheckedRecordCount = 3;
  constexpr CaptureTime kMaxTimeDifference = kMicrosecondsPerSecond * 86400 * 365;
  std::size_t offset = 0;
  CaptureTime first_time = 0;
  for (int index = 0; index < kCheckedRecordCount; ++index) {
    TRAFMAT_ASSIGN(const bool has_header, input.read_at_least(offset + ErfHeader::kFixedBytes));
    if (!has_header) {
      if (index > 1 || input.get_bytes().size() == offset) {
        break;
      }
      return std::unique_ptr<CaptureParser>();
    }
    const ErfHeader header = peek_header(input.get_bytes().subspan(offset));
    const CaptureTime time = header.link_layer ? header.timestamp : first_time;
    first_time = first_time == 0 ? time : first_time;
    if ((!header.link_layer && !header.is_metadata) ||
        header.record_bytes < ErfHeader::kFixedBytes ||
        std::max(time, first_time) - std::min(time, first_time) > kMaxTimeDifference) {
      return std::unique_ptr<CaptureParser>();
    }
    offset += header.record_bytes;
  }
  return std::make_unique<ErfParser>();
}

}  // namespace trafmat
