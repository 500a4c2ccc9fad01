#include "capture/stream_source.h"

#include <vector>

#include "capture/capture_reader.h"
#include "capture/hdr_plausibility.h"
#include "capture/sflow_decoder.h"

namespace trafmat {
namespace {

class HdrSource final : public HeaderSource {
 public:
  explicit HdrSource(InputBuffer input) : input_(std::move(input)) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    TRAFMAT_TRY(input_.read_at_least(sizeof(PacketHeader)));
    const ByteSpan bytes = input_.get_bytes();
    const std::span headers(reinterpret_cast<const PacketHeader*>(bytes.data()),
                            bytes.size() / sizeof(PacketHeader));
    input_.consume_bytes(headers.size_bytes());
    return headers;
  }

  InputStatistics get_statistics() override { return input_.get_statistics(); }

 private:
  InputBuffer input_;
};

class CaptureSource final : public HeaderSource {
 public:
  explicit CaptureSource(InputBuffer input) : reader_(std::move(input)) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    TRAFMAT_ASSIGN(const std::span<const CapturedPacket> packets, reader_.read_packets());
    headers_.resize(packets.size());
    decode_packets(packets, headers_.data());
    return headers_;
  }

  InputStatistics get_statistics() override { return reader_.get_statistics(); }

 private:
  CaptureReader reader_;
  std::vector<PacketHeader> headers_;
};

class SflowCaptureSource final : public HeaderSource {
 public:
  explicit SflowCaptureSource(InputBuffer input) : reader_(std::move(input)) {}

  Result<std::span<const PacketHeader>> read_headers() override {
    headers_.clear();
    while (headers_.empty()) {
      TRAFMAT_ASSIGN(const std::span<const CapturedPacket> packets, reader_.read_packets());
      if (packets.empty()) {
        break;
      }
      for (const CapturedPacket& packet : packets) {
        decoder_.decode_datagram(find_udp_payload(packet).value_or(ByteSpan()), headers_);
      }
    }
    return headers_;
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics = reader_.get_statistics();
    statistics.sflow = decoder_.get_statistics();
    return statistics;
  }

 private:
  CaptureReader reader_;
  SflowDecoder decoder_;
  std::vector<PacketHeader> headers_;
};

Result<bool> detect_gzip(InputBuffer& input, InputFormat format, std::string_view file_name) {
  if (format != InputFormat::kHdr || file_name.ends_with(".gz")) {
    return has_gzip_signature(input);
  }
  if (file_name.ends_with(".hdr")) {
    return false;
  }
  return has_gzip_content(input);
}

Status check_hdr_content(InputBuffer& input) {
  constexpr std::size_t kMinCheckedBytes = 16 * sizeof(PacketHeader);
  TRAFMAT_TRY(input.read_at_least(sizeof(PacketHeader)));
  TRAFMAT_ASSIGN(const bool is_gzip, has_gzip_content(input));
  if (!is_gzip && !has_foreign_signature(input.get_bytes())) {
    return {};
  }
  TRAFMAT_TRY(input.read_at_least(kProbeBytes));
  if (input.get_bytes().size() >= kMinCheckedBytes &&
      has_many_undefined_statuses(input.get_bytes())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "not a .hdr stream but a capture or compressed data; check the file name and "
                      "--input-format");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<HeaderSource>> open_stream_source(std::unique_ptr<ByteSource> bytes,
                                                         InputFormat format,
                                                         std::string_view file_name,
                                                         std::optional<MemberBuffering> buffering) {
  InputBuffer input(std::move(bytes));
  TRAFMAT_ASSIGN(const bool is_gzip, detect_gzip(input, format, file_name));
  if (is_gzip) {
    input = InputBuffer(make_gzip_source(std::move(input), buffering));
  }
  if (format == InputFormat::kHdr) {
    TRAFMAT_TRY(check_hdr_content(input));
    return std::make_unique<HdrSource>(std::move(input));
  }
  if (format == InputFormat::kSflow) {
    return std::make_unique<SflowCaptureSource>(std::move(input));
  }
  return std::make_unique<CaptureSource>(std::move(input));
}

Status verify_stream_checksums(std::unique_ptr<ByteSource> bytes, InputFormat format,
                               std::string_view file_name) {
  InputBuffer input(std::move(bytes));
  TRAFMAT_ASSIGN(const bool is_gzip, detect_gzip(input, format, file_name));
  if (!is_gzip) {
    return {};
  }
  InputBuffer output(make_gzip_source(std::move(input)));
  for (bool has_more = true; has_more; output.consume_bytes(output.get_bytes().size())) {
    TRAFMAT_ASSIGN(has_more, output.read_more());
  }
  return {};
}

}  // namespace trafmat
