#include "capture/files/capture_parser.h"
#include "capture/files/erf_record.h"

namespace trafmat {
namespace {

struct RecordRun {
  int record_count = 0;
  std::size_t end_offset = 0;
  bool has_later_timestamp = false;  // Than that of the first packet.
};

// Covers up to `max_record_count` records whose headers are in `bytes`. Returns nothing if one of
// those is not plausible as ERF.
std::optional<RecordRun> match_leading_records(ByteSpan bytes, int max_record_count) {
  constexpr CaptureTime kMaxTimeDifference = kMicrosecondsPerSecond * 86400 * 365;
  RecordRun run;
  CaptureTime first_time = 0;
  for (; run.record_count < max_record_count &&
         run.end_offset + ErfHeader::kFixedBytes <= bytes.size();
       ++run.record_count) {
    PacketReader reader(bytes.subspan(run.end_offset));
    const ErfHeader header = ErfHeader::read_from(reader);
    const CaptureTime time = header.link_layer ? header.timestamp : first_time;
    first_time = first_time == 0 ? time : first_time;
    if ((!header.link_layer && !header.is_metadata) ||
        header.record_bytes < ErfHeader::kFixedBytes ||
        std::max(time, first_time) - std::min(time, first_time) > kMaxTimeDifference) {
      return std::nullopt;
    }
    run.has_later_timestamp |= time > first_time;
    run.end_offset += header.record_bytes;
  }
  return run;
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
  PacketReader reader(record);
  const ErfHeader header = ErfHeader::read_from(reader);
  add_loss({header.lost_packet_count, header.lost_packet_count == UINT16_MAX ? 1U : 0U}, packets);
  if (!header.is_metadata) {
    append_packet(header.link_layer.value_or(LinkLayer::kErf), reader.read_bytes(header.wire_bytes),
                  header.wire_bytes, header.timestamp, packets);
  }
}

bool begins_with_erf_records(ByteSpan bytes, int record_count) {
  const std::optional<RecordRun> run = match_leading_records(bytes, record_count);
  // A repeated byte pattern can form a chain of records too, but with one timestamp.
  return run && run->record_count == record_count && run->has_later_timestamp;
}

Result<std::unique_ptr<CaptureParser>> detect_erf_parser(InputBuffer& input) {
  constexpr int kCheckedRecordCount = 3;
  while (const std::optional<RecordRun> run =
             match_leading_records(input.get_bytes(), kCheckedRecordCount)) {
    if (run->record_count < kCheckedRecordCount) {
      TRAFMAT_ASSIGN(const bool has_header,
                     input.read_at_least(run->end_offset + ErfHeader::kFixedBytes));
      if (has_header) {
        continue;
      }
      if (run->record_count <= 1 && input.get_bytes().size() != run->end_offset) {
        break;
      }
    }
    return std::make_unique<ErfParser>();
  }
  return std::unique_ptr<CaptureParser>();
}

}  // namespace trafmat
