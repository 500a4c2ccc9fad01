#include "capture/files/compressed_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <deque>

#include "common/clock.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr std::size_t kDiscardBufferBytes = std::size_t{256} << 10;
constexpr Duration kUnverifiedWarningDelay = std::chrono::seconds(5);

// Call it at the end of the input. Corruption can also make a member seem to continue, so what an
// incomplete member has produced may be wrong.
Status check_complete(const Decompressor& decompressor, const CompressionFormat& format) {
  if (decompressor.is_within_member()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "truncated or corrupt {0} data: the last member has no checksum; to count "
                      "its packets unverified, pipe it through `{0} -dc`",
                      format.name);
  }
  return {};
}

class CompressedSource final : public ByteSource {
 public:
  CompressedSource(InputBuffer compressed, const CompressionFormat& format)
      : compressed_(std::move(compressed)), format_(format) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    while (true) {
      ByteSpan input = compressed_.get_bytes();
      TRAFMAT_ASSIGN(const std::size_t count, decompressor_->decompress_bytes(input, output));
      compressed_.consume_bytes(compressed_.get_bytes().size() - input.size());
      if (count != 0) {
        return count;
      }
      if (!input.empty()) {
        continue;
      }
      TRAFMAT_ASSIGN(const bool has_more, compressed_.read_more());
      if (!has_more) {
        TRAFMAT_TRY(check_complete(*decompressor_, format_));
        return count;
      }
    }
  }

  [[nodiscard]] InputStatistics get_statistics() const override {
    InputStatistics statistics = compressed_.get_statistics();
    statistics.is_compressed = true;
    return statistics;
  }

 private:
  InputBuffer compressed_;
  const CompressionFormat& format_;
  std::unique_ptr<Decompressor> decompressor_ = format_.make_decompressor();
};

// Passes compressed data through unchanged, but withholds each member until its checksum is
// verified.
class VerifiedMemberSource final : public ByteSource {
 public:
  VerifiedMemberSource(InputBuffer compressed, const CompressionFormat& format,
                       MemberBuffering buffering)
      : compressed_(std::move(compressed)), format_(format), buffering_(buffering) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    if (member_.empty()) {
      TRAFMAT_ASSIGN(member_, read_member());
    }
    const std::size_t count = std::min(output.size(), member_.size());
    const auto end = member_.begin() + static_cast<std::ptrdiff_t>(count);
    std::copy(member_.begin(), end, output.data());
    member_.erase(member_.begin(), end);
    return count;
  }

 private:
  // The result is empty at the end of the input.
  Result<std::deque<std::uint8_t>> read_member() {
    std::deque<std::uint8_t> member;
    const TimePoint warning_time = Clock::now() + kUnverifiedWarningDelay;
    while (member.empty() || decompressor_->is_within_member()) {
      ByteSpan input = compressed_.get_bytes();
      TRAFMAT_ASSIGN(const std::size_t count,
                     decompressor_->decompress_bytes(input, discard_buffer_.span()));
      member.insert(member.end(), compressed_.get_bytes().data(), input.data());
      compressed_.consume_bytes(compressed_.get_bytes().size() - input.size());
      if (member.size() > buffering_.max_bytes) {
        return make_error(ErrorCode::kTooLarge,
                          "a {} member exceeds the {} that can be buffered until its checksum "
                          "arrives; save the input to a file and collect that",
                          format_.name, format_byte_size(buffering_.max_bytes));
      }
      if (count != 0 || (!member.empty() && !decompressor_->is_within_member())) {
        continue;
      }
      if (!member.empty() && Clock::now() >= warning_time && !std::exchange(has_warned_, true)) {
        spdlog::warn(
            "{} data from a pipe is buffered until its checksum arrives; send a live "
            "stream uncompressed",
            format_.name);
      }
      TRAFMAT_ASSIGN(const bool has_more, compressed_.read_more());
      if (!has_more) {
        TRAFMAT_TRY(check_complete(*decompressor_, format_));
        break;
      }
    }
    return member;
  }

  InputBuffer compressed_;
  const CompressionFormat& format_;
  MemberBuffering buffering_;
  std::unique_ptr<Decompressor> decompressor_ = format_.make_decompressor();
  ByteBuffer discard_buffer_{kDiscardBufferBytes};
  std::deque<std::uint8_t> member_;  // Verified and not yet read.
  bool has_warned_ = false;
};

}  // namespace

std::unique_ptr<ByteSource> make_compressed_source(InputBuffer compressed,
                                                   const CompressionFormat& format,
                                                   std::optional<MemberBuffering> buffering) {
  if (buffering) {
    compressed = InputBuffer(
        std::make_unique<VerifiedMemberSource>(std::move(compressed), format, *buffering));
  }
  return std::make_unique<CompressedSource>(std::move(compressed), format);
}

}  // namespace trafmat
