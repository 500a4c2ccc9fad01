#include "capture/files/capture_reader.h"

#include "capture/decoding/packet_decoder.h"
#include "capture/files/headerless_pcap.h"

namespace trafmat {

Result<RecordBatch> CaptureReader::read_records() {
  if (error_) {
    return *error_;
  }
  if (!parser_) {
    TRAFMAT_TRY(select_parser());
  }
  take_leading_losses();
  if (next_index_ == packets_.size()) {
    const Status status = parse_packets();
    losses_ = parser_->take_losses();
    take_leading_losses();
    if (!status.ok()) {
      if (loss_.is_empty()) {
        return status.error();
      }
      if (status.error().code != kIdleInputCode) {
        error_ = status.error();
      }
      return RecordBatch{.loss = std::exchange(loss_, {})};
    }
  }
  const std::size_t end = losses_.empty() ? packets_.size() : losses_.front().packet_index;
  const std::size_t begin = std::exchange(next_index_, end);
  const auto packets = std::span(packets_).subspan(begin, end - begin);
  probe_.inspect_packets(packets);
  return RecordBatch{
      .packets = packets, .loss = std::exchange(loss_, {}), .is_end = packets.empty()};
}

Status CaptureReader::parse_packets() {
  packets_.clear();
  next_index_ = 0;
  for (bool has_more = !parse_error_; has_more;) {
    ByteSpan bytes = input_.get_bytes();
    const Status status = parser_->parse_records(bytes, packets_);
    input_.consume_bytes(input_.get_bytes().size() - bytes.size());
    if (!packets_.empty() && is_completed_by_padding(packets_.back())) {
      packets_.pop_back();
      has_incomplete_record_ = true;
    }
    if (!packets_.empty()) {
      break;  // The next call reports any error.
    }
    if (!status.ok()) {
      parse_error_ = make_error(status.error().code, "{} (after {} packets)",
                                status.error().message, packet_count_);
      break;
    }
    TRAFMAT_ASSIGN(has_more, input_.read_more());
  }
  packet_count_ += packets_.size();
  if (!parse_error_) {
    return {};
  }
  TRAFMAT_ASSIGN(const bool is_at_end, allows_padding_ ? skip_padding() : false);
  return is_at_end ? Status{} : *parse_error_;
}

bool CaptureReader::is_completed_by_padding(const CapturedPacket& packet) const {
  constexpr std::size_t kMinRecordHeaderBytes = 16;  // No format has a valid one of zeros.
  const ByteSpan rest = input_.get_bytes();
  if (rest.size() < kMinRecordHeaderBytes) {
    return false;
  }
  const ByteSpan bytes(packet.bytes.data(), rest.data() + kMinRecordHeaderBytes);
  const std::size_t written_bytes = as_string_view(bytes).find_last_not_of('\0') + 1;
  if (written_bytes != 0 && written_bytes >= packet.bytes.size()) {
    return false;
  }
  const CapturedPacket written(packet.link_layer, packet.bytes.first(written_bytes),
                               packet.get_wire_bytes());
  // Without allows_padding_, the next record is an error, so the capture must be read again anyway.
  return written_bytes == 0 || (decodes_payloads_ && !allows_padding_) ||
         decode_packet(written, decapsulates_) != decode_packet(packet, decapsulates_);
}

Result<bool> CaptureReader::skip_padding() {
  for (bool has_more = true; has_more;) {
    if (as_string_view(input_.get_bytes()).find_first_not_of('\0') != std::string_view::npos) {
      return false;
    }
    input_.consume_bytes(input_.get_bytes().size());
    TRAFMAT_ASSIGN(has_more, input_.read_more());
  }
  return true;
}

void CaptureReader::take_leading_losses() {
  for (; !losses_.empty() && losses_.front().packet_index == next_index_; losses_.pop_front()) {
    loss_ += losses_.front().loss;
    drop_count_ += losses_.front().loss.packet_count;
  }
}

InputStatistics CaptureReader::get_statistics() {
  InputStatistics statistics = input_.get_statistics();
  statistics.first_timestamp = parser_ ? parser_->get_first_timestamp() : 0;
  statistics.is_truncated |= has_incomplete_record_;
  statistics.recorded_drop_count = drop_count_;
  if (!decodes_payloads_) {
    statistics.undecoded_payload = probe_.find_dominant_payload(decapsulates_);
  }
  return statistics;
}

Status CaptureReader::select_parser() {
  constexpr std::size_t kMinFileBytes = 24;
  TRAFMAT_ASSIGN(const bool has_file_header, input_.read_at_least(kMinFileBytes));
  if (!has_file_header) {
    return make_error(ErrorCode::kInvalidArgument,
                      "not a pcap or pcapng capture: {} bytes are too few for a file header",
                      input_.get_bytes().size());
  }
  const auto magic = load_unaligned<std::uint32_t>(input_.get_bytes().data());
  parser_ = make_pcap_parser(magic);
  if (!parser_) {
    parser_ = make_pcapng_parser(magic);
  }
  if (!parser_) {
    TRAFMAT_ASSIGN(parser_, detect_erf_parser(input_));
  }
  // A followed file can have been truncated under its writer.
  if (!parser_ && allows_padding_) {
    TRAFMAT_ASSIGN(parser_, detect_headerless_pcap_parser(input_));
  }
  if (!parser_) {
    // The message omits the bytes, which are a real address if this is a .hdr stream.
    return make_error(ErrorCode::kInvalidArgument,
                      "not a pcap or pcapng capture: unknown magic number, and no ERF records; a "
                      ".hdr stream needs "
                      "--input-format hdr");
  }
  return {};
}

}  // namespace trafmat
