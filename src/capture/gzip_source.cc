#include "capture/gzip_source.h"

#include <isa-l/igzip_lib.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <deque>

#include "capture/hdr_plausibility.h"
#include "common/clock.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr std::string_view kGzipSignature = "\x1f\x8b\x08";  // ID1, ID2 and the deflate method.
constexpr std::size_t kDiscardBufferBytes = std::size_t{256} << 10;
constexpr Duration kUnverifiedWarningDelay = std::chrono::seconds(5);

class Inflater {
 public:
  Inflater() { start_member(); }

  // Advances `input` and returns the output size, which is 0 only if `input` is exhausted.
  Result<std::size_t> decompress_bytes(ByteSpan& input, std::span<std::uint8_t> output) {
    while (true) {
      // Block devices and archivers pad a member with zeros, which gzip(1) also ignores.
      while (!is_within_member_ && !input.empty() && input.front() == 0) {
        input = input.subspan(1);
      }
      is_within_member_ |= !input.empty();
      state_->next_in = const_cast<std::uint8_t*>(input.data());
      state_->avail_in = static_cast<std::uint32_t>(input.size());
      state_->next_out = output.data();
      state_->avail_out = static_cast<std::uint32_t>(output.size());
      if (const int code = continue_member(); code < 0) {
        return make_error(
            ErrorCode::kInvalidArgument, "corrupt gzip data: {}",
            code == ISAL_INCORRECT_CHECKSUM ? "checksum mismatch" : "invalid encoding");
      }
      input = input.last(state_->avail_in);
      const std::size_t output_size = output.size() - state_->avail_out;
      if (state_->block_state == ISAL_BLOCK_FINISH) {
        start_member();
      }
      if (output_size != 0 || input.empty()) {
        return output_size;
      }
    }
  }

  [[nodiscard]] bool is_within_member() const { return is_within_member_; }

  // Call it at the end of the input. Corruption can also make a member seem to continue, so what
  // an incomplete member has produced may be wrong.
  [[nodiscard]] Status check_complete() const {
    if (is_within_member_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "truncated or corrupt gzip data: the last member has no checksum; to count "
                        "its packets unverified, pipe it through `gzip -dc`");
    }
    return {};
  }

 private:
  void start_member() {
    isal_inflate_init(state_.get());
    state_->crc_flag = ISAL_GZIP_NO_HDR_VER;
    isal_gzip_header_init(&header_);
    has_header_ = false;
    is_within_member_ = false;
  }

  int continue_member() {
    if (!has_header_) {
      if (const int code = isal_read_gzip_header(state_.get(), &header_); code != ISAL_DECOMP_OK) {
        return code;
      }
      has_header_ = true;
    }
    return isal_inflate(state_.get());
  }

  std::unique_ptr<inflate_state> state_ = std::make_unique<inflate_state>();
  isal_gzip_header header_{};
  bool has_header_ = false;
  bool is_within_member_ = false;
};

class GzipSource final : public ByteSource {
 public:
  explicit GzipSource(InputBuffer compressed) : compressed_(std::move(compressed)) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    while (true) {
      ByteSpan input = compressed_.get_bytes();
      TRAFMAT_ASSIGN(const std::size_t count, inflater_.decompress_bytes(input, output));
      compressed_.consume_bytes(compressed_.get_bytes().size() - input.size());
      if (count != 0) {
        return count;
      }
      TRAFMAT_ASSIGN(const bool has_more, compressed_.read_more());
      if (!has_more) {
        TRAFMAT_TRY(inflater_.check_complete());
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
  Inflater inflater_;
};

// Passes gzip data through unchanged, but withholds each member until its checksum is verified.
class VerifiedMemberSource final : public ByteSource {
 public:
  VerifiedMemberSource(InputBuffer compressed, MemberBuffering buffering)
      : compressed_(std::move(compressed)), buffering_(buffering) {}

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
    while (member.empty() || inflater_.is_within_member()) {
      ByteSpan input = compressed_.get_bytes();
      TRAFMAT_ASSIGN(const std::size_t count,
                     inflater_.decompress_bytes(input, discard_buffer_.span()));
      member.insert(member.end(), compressed_.get_bytes().data(), input.data());
      compressed_.consume_bytes(compressed_.get_bytes().size() - input.size());
      if (member.size() > buffering_.max_bytes) {
        return make_error(ErrorCode::kTooLarge,
                          "a gzip member exceeds the {} that can be buffered until its checksum "
                          "arrives; save the input to a file and collect that",
                          format_byte_size(buffering_.max_bytes));
      }
      if (count != 0 || (!member.empty() && !inflater_.is_within_member())) {
        continue;
      }
      if (!member.empty() && Clock::now() >= warning_time && !std::exchange(has_warned_, true)) {
        spdlog::warn(
            "gzip data from a pipe is buffered until its checksum arrives; send a live "
            "stream uncompressed");
      }
      TRAFMAT_ASSIGN(const bool has_more, compressed_.read_more());
      if (!has_more) {
        TRAFMAT_TRY(inflater_.check_complete());
        break;
      }
    }
    return member;
  }

  InputBuffer compressed_;
  MemberBuffering buffering_;
  Inflater inflater_;
  ByteBuffer discard_buffer_{kDiscardBufferBytes};
  std::deque<std::uint8_t> member_;  // Verified and not yet read.
  bool has_warned_ = false;
};

// Tells corrupt gzip data from a .hdr stream that begins with the signature: the remaining header
// fields have values that RFC 1952 defines, and many of the would-be statuses are undefined.
bool resembles_gzip(ByteSpan bytes) {
  if (!has_many_undefined_statuses(bytes)) {
    return false;
  }
  const bool has_known_flags = bytes[3] < 32 && (bytes[8] == 0 || bytes[8] == 2 || bytes[8] == 4);
  const bool has_known_system = bytes[9] < 20 || bytes[9] == 255;
  return has_known_flags && has_known_system;
}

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
    const Result<std::size_t> count = inflater.decompress_bytes(probe, output);
    if (!count.ok()) {
      return resembles_gzip(input.get_bytes());
    }
    if (!inflater.is_within_member()) {
      return true;
    }
    has_output |= *count != 0;
  }
  return has_output || resembles_gzip(input.get_bytes());
}

std::unique_ptr<ByteSource> make_gzip_source(InputBuffer compressed,
                                             std::optional<MemberBuffering> buffering) {
  if (buffering) {
    compressed =
        InputBuffer(std::make_unique<VerifiedMemberSource>(std::move(compressed), *buffering));
  }
  return std::make_unique<GzipSource>(std::move(compressed));
}

}  // namespace trafmat
