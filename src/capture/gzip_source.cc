#include "capture/gzip_source.h"

#define ZLIB_CONST
#include <zlib.h>

#include <array>

namespace trafmat {
namespace {

constexpr std::string_view kGzipSignature = "\x1f\x8b\x08";  // ID1, ID2 and the deflate method.
constexpr std::size_t kProbeBytes = 4096;

class Inflater {
 public:
  Inflater() {
    constexpr int kGzipWrapper = 16;
    TRAFMAT_CHECK(inflateInit2(&stream_, MAX_WBITS + kGzipWrapper) == Z_OK);
  }
  Inflater(const Inflater&) = delete;
  Inflater& operator=(const Inflater&) = delete;
  ~Inflater() { inflateEnd(&stream_); }

  // Advances `input` and returns the output size, which is 0 only if `input` is exhausted.
  Result<std::size_t> decompress(ByteSpan& input, std::span<std::uint8_t> output) {
    stream_.next_in = input.data();
    stream_.avail_in = static_cast<uInt>(input.size());
    stream_.next_out = output.data();
    stream_.avail_out = static_cast<uInt>(output.size());
    int code = Z_OK;
    while (code == Z_OK && stream_.avail_out == output.size()) {
      code = inflate(&stream_, Z_NO_FLUSH);
      if (code == Z_STREAM_END) {
        code = inflateReset(&stream_);
      }
    }
    if (code != Z_OK && code != Z_BUF_ERROR) {
      return make_error(ErrorCode::kInvalidArgument, "corrupt gzip data: {}",
                        stream_.msg != nullptr ? stream_.msg : zError(code));
    }
    input = input.last(stream_.avail_in);
    return output.size() - stream_.avail_out;
  }

  [[nodiscard]] bool is_within_member() const { return stream_.total_in != 0; }

 private:
  z_stream stream_{};
};

class GzipSource final : public ByteSource {
 public:
  explicit GzipSource(InputBuffer compressed) : compressed_(std::move(compressed)) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    while (true) {
      ByteSpan input = compressed_.get_bytes();
      TRAFMAT_ASSIGN(const std::size_t count, inflater_.decompress(input, output));
      compressed_.consume_bytes(compressed_.get_bytes().size() - input.size());
      if (count != 0) {
        return count;
      }
      TRAFMAT_ASSIGN(const bool has_more, compressed_.read_more());
      if (!has_more) {
        is_truncated_ = inflater_.is_within_member();
        return count;
      }
    }
  }

  [[nodiscard]] InputStatistics get_statistics() const override {
    InputStatistics statistics = compressed_.get_statistics();
    statistics.is_truncated = is_truncated_;
    return statistics;
  }

 private:
  InputBuffer compressed_;
  Inflater inflater_;
  bool is_truncated_ = false;
};

}  // namespace

Result<bool> has_gzip_signature(InputBuffer& input) {
  TRAFMAT_TRY(input.read_at_least(kGzipSignature.size()));
  return as_string_view(input.get_bytes()).starts_with(kGzipSignature);
}

Result<bool> has_gzip_content(InputBuffer& input) {
  TRAFMAT_ASSIGN(const bool has_signature, has_gzip_signature(input));
  if (!has_signature) {
    return false;
  }
  TRAFMAT_ASSIGN(const bool is_long, input.read_at_least(kProbeBytes));
  ByteSpan probe = is_long ? input.get_bytes().first(kProbeBytes) : input.get_bytes();
  Inflater inflater;
  std::array<std::uint8_t, kProbeBytes> output{};
  bool has_output = false;
  while (!probe.empty()) {
    const Result<std::size_t> count = inflater.decompress(probe, output);
    if (!count.ok()) {
      return false;
    }
    if (!inflater.is_within_member()) {
      return true;
    }
    has_output |= *count != 0;
  }
  return has_output;
}

std::unique_ptr<ByteSource> make_gzip_source(InputBuffer compressed) {
  return std::make_unique<GzipSource>(std::move(compressed));
}

}  // namespace trafmat
