#include "capture/stream_source.h"

#include <algorithm>
#include <array>

#include "capture/files/capture_reader.h"
#include "capture/files/hdr_plausibility.h"
#include "capture/files/hdrx_source.h"

namespace trafmat {
namespace {

// A record of zeros is a valid packet, so padding cannot be told from packets.
constexpr std::size_t kMinPaddingRecordCount = 64;

Status check_hdr_prefix(ByteSpan bytes, bool has_compression_suffix) {
  // Short compressed data has been decompressed, unless its name says that it is a .hdr stream.
  constexpr std::size_t kMinCheckedBytes = 16 * sizeof(PacketHeader);
  if (bytes.size() < kMinCheckedBytes) {
    return {};
  }
  if (const Status status = check_hdr_content(bytes, has_compression_suffix); !status.ok()) {
    return make_error(status.error().code, "{}; check the file name and --input-format",
                      status.error().message);
  }
  return {};
}

class HdrSource final : public RecordSource {
 public:
  HdrSource(InputBuffer input, bool has_compression_suffix, bool is_followed)
      : input_(std::move(input)),
        min_hole_count_(is_followed ? 2 : kMinPaddingRecordCount),
        is_file_(input_.get_statistics().progress.has_value()),
        has_compression_suffix_(has_compression_suffix),
        is_probe_complete_(input_.get_bytes().size() >= kProbeBytes) {}

  Result<RecordBatch> read_records() override {
    static constexpr std::array<PacketHeader, 4096> kZeroHeaders{};
    while (true) {
      TRAFMAT_TRY(input_.read_at_least(sizeof(PacketHeader)));
      TRAFMAT_TRY(continue_probe());
      const ByteSpan bytes = input_.get_bytes();
      std::span headers(reinterpret_cast<const PacketHeader*>(bytes.data()),
                        bytes.size() / sizeof(PacketHeader));
      if (headers.empty() && zero_count_ >= kMinPaddingRecordCount) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "the file ends with at least {} records of zeros, as a preallocated file "
            "does; truncate it, and if they are packets from 0.0.0.0 to 0.0.0.0, send "
            "only those zeros through a pipe",
            kMinPaddingRecordCount);
      }
      std::size_t count = headers.size();
      while (is_file_ && count != 0 && headers[count - 1] == PacketHeader{}) {
        --count;
      }
      std::size_t leading_count = count == 0 ? headers.size() : 0;
      while (is_file_ && !has_records_ && leading_count < count &&
             headers[leading_count] == PacketHeader{}) {
        ++leading_count;
      }
      if (leading_count != 0) {
        zero_count_ += leading_count;
        consume_bytes(leading_count * sizeof(PacketHeader));
        continue;
      }
      if (!has_records_ && zero_count_ >= min_hole_count_) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "the file begins with {} records of zeros, as after a truncation under its writer; if "
            "they are packets from 0.0.0.0 to 0.0.0.0, send the file through a pipe",
            zero_count_);
      }
      has_records_ = true;
      if (zero_count_ != 0) {
        headers = std::span(kZeroHeaders).first(std::min(zero_count_, kZeroHeaders.size()));
        zero_count_ -= headers.size();
        return RecordBatch{.headers = headers};
      }
      consume_bytes(count * sizeof(PacketHeader));
      return RecordBatch{.headers = headers.first(count), .is_end = count == 0};
    }
  }

  InputStatistics get_statistics() override { return input_.get_statistics(); }

 private:
  // A live stream cannot wait for kProbeBytes, so the content check is repeated once they have
  // arrived or the input has ended.
  Status continue_probe() {
    const ByteSpan bytes = input_.get_bytes();
    const bool is_at_end = bytes.size() < sizeof(PacketHeader);
    if (!is_probe_complete_ &&
        (is_at_end || consumed_prefix_.size() + bytes.size() >= kProbeBytes)) {
      const std::string prefix = consumed_prefix_ + std::string(as_string_view(bytes));
      TRAFMAT_TRY(check_hdr_prefix(as_byte_span(prefix), has_compression_suffix_));
      is_probe_complete_ = true;
    }
    return {};
  }

  void consume_bytes(std::size_t count) {
    if (!is_probe_complete_) {
      consumed_prefix_ += as_string_view(input_.get_bytes().first(count));
    }
    input_.consume_bytes(count);
  }

  InputBuffer input_;
  std::size_t min_hole_count_;  // As many leading records of zeros are no packets.
  bool is_file_;
  bool has_compression_suffix_;
  bool is_probe_complete_;
  bool has_records_ = false;  // Whether any were returned.
  std::string consumed_prefix_;
  std::size_t zero_count_ = 0;  // Consumed records of zeros that were not yet returned.
};

// Returns null for uncompressed data.
Result<const CompressionFormat*> detect_compression(InputBuffer& input, InputFormat format,
                                                    std::string_view file_name) {
  TRAFMAT_TRY(input.read_at_least(kMaxCompressionSignatureBytes));
  const CompressionFormat* compression = find_compression_by_signature(input.get_bytes());
  if (compression == nullptr || format != InputFormat::kHdr ||
      find_compression_by_suffix(file_name) != nullptr) {
    return compression;
  }
  if (file_name.ends_with(".hdr") || file_name.ends_with(".hdrx")) {
    return nullptr;
  }
  TRAFMAT_TRY(input.read_at_least(kProbeBytes));
  return is_compressed_content(input.get_bytes()) ? compression : nullptr;
}

Status check_hdr_input(InputBuffer& input, bool has_compression_suffix) {
  TRAFMAT_TRY(input.read_at_least(sizeof(PacketHeader)));
  for (bool has_more = true; has_more && needs_longer_probe(input.get_bytes());) {
    TRAFMAT_ASSIGN(has_more, input.read_more());
  }
  return check_hdr_prefix(input.get_bytes(), has_compression_suffix);
}

// Detects the compression and the format at its first read.
class StreamSource final : public RecordSource {
 public:
  StreamSource(std::unique_ptr<ByteSource> bytes, InputFormat format, std::string_view file_name,
               std::optional<MemberBuffering> buffering, DecodeOptions options)
      : input_(std::move(bytes)),
        format_(format),
        file_name_(file_name),
        buffering_(buffering),
        options_(std::move(options)) {}

  Result<RecordBatch> read_records() override {
    const Status status = records_ ? Status{} : select_source();
    Result<RecordBatch> batch = status.ok() ? records_->read_records() : status.error();
    if (!batch.ok() && batch.error().code == kIdleInputCode) {
      return RecordBatch{};
    }
    return batch;
  }

  InputStatistics get_statistics() override {
    if (records_) {
      return records_->get_statistics();
    }
    InputStatistics statistics = input_.get_statistics();
    statistics.is_truncated = false;
    return statistics;
  }

 private:
  Status select_source() {
    if (!is_compressed_) {
      TRAFMAT_ASSIGN(const auto* compression, detect_compression(input_, format_, file_name_));
      if (compression != nullptr) {
        input_ = InputBuffer(make_compressed_source(std::move(input_), *compression, buffering_));
        is_compressed_ = true;
      }
    }
    TRAFMAT_ASSIGN(const bool has_bytes, input_.read_at_least(1));
    // A capture program creates its next file before it writes the header. An empty pipe means that
    // the program failed.
    if (format_ == InputFormat::kHdr && options_.is_hdrx) {
      records_ = make_hdrx_source(std::move(input_), options_.keeps_details);
    } else if (format_ == InputFormat::kHdr || (!has_bytes && input_.get_statistics().progress)) {
      const bool has_compression_suffix =
          !is_compressed_ && find_compression_by_suffix(file_name_) != nullptr;
      TRAFMAT_TRY(check_hdr_input(input_, has_compression_suffix));
      records_ = std::make_unique<HdrSource>(std::move(input_), has_compression_suffix,
                                             options_.allows_padding);
    } else {
      records_ = std::make_unique<CaptureReader>(std::move(input_), format_, options_);
    }
    return {};
  }

  InputBuffer input_;  // Until it moves to records_.
  InputFormat format_;
  std::string file_name_;
  std::optional<MemberBuffering> buffering_;
  DecodeOptions options_;
  bool is_compressed_ = false;
  std::unique_ptr<RecordSource> records_;
};

}  // namespace

std::unique_ptr<RecordSource> make_stream_source(std::unique_ptr<ByteSource> bytes,
                                                 InputFormat format, std::string_view file_name,
                                                 std::optional<MemberBuffering> buffering,
                                                 const DecodeOptions& options) {
  return std::make_unique<StreamSource>(std::move(bytes), format, file_name, buffering, options);
}

Status verify_stream_checksums(std::unique_ptr<ByteSource> bytes, InputFormat format,
                               std::string_view file_name) {
  InputBuffer input(std::move(bytes));
  TRAFMAT_ASSIGN(const auto* compression, detect_compression(input, format, file_name));
  if (compression == nullptr) {
    return {};
  }
  InputBuffer output(make_compressed_source(std::move(input), *compression));
  for (bool has_more = true; has_more; output.consume_bytes(output.get_bytes().size())) {
    if (const Result<bool> result = output.read_more();
        result.ok() || result.error().code != kIdleInputCode) {
      TRAFMAT_ASSIGN(has_more, result);
    }
  }
  return {};
}

}  // namespace trafmat
