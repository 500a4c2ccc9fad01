#include "storage/files/direct_io.h"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

namespace trafmat {
namespace {

Status write_vectors(int descriptor, std::span<iovec> vectors, std::uint64_t offset) {
  while (!vectors.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(
        ::pwritev(descriptor, vectors.data(),
                  static_cast<int>(std::min<std::size_t>(vectors.size(), IOV_MAX)),
                  static_cast<off_t>(offset)));
    if (written < 0) {
      return make_system_error(errno, "pwritev");
    }
    auto remaining = static_cast<std::size_t>(written);
    offset += remaining;
    while (!vectors.empty() && remaining >= vectors[0].iov_len) {
      remaining -= vectors[0].iov_len;
      vectors = vectors.subspan(1);
    }
    if (remaining > 0) {
      vectors[0] = {static_cast<char*>(vectors[0].iov_base) + remaining,
                    vectors[0].iov_len - remaining};
    }
  }
  return {};
}

}  // namespace

Error classify_read_error(Error error) {
  error.code = error.code == ErrorCode::kIoError ? ErrorCode::kCorrupt : error.code;
  return error;
}

Result<SharedBytes> DirectReader::read_range(std::uint64_t offset, std::size_t length) {
  const auto is_buffered = [&] {
    return offset >= buffer_offset_ && offset + length <= buffer_offset_ + buffer_.size();
  };
  const bool is_in_bounds = offset <= end_offset_ && length <= end_offset_ - offset;
  if (is_in_bounds && !is_buffered()) {
    const std::uint64_t end = offset + length;
    const std::uint64_t read_ahead_end = std::min(end + read_ahead_bytes_, end_offset_);
    Status status = fill_buffer(offset, read_ahead_end);
    // The unreadable sector may be beyond the range.
    if (!status && round_up(end, kPageSize) < read_ahead_end) {
      status = fill_buffer(offset, end);
    }
    if (!status) {
      return status.error();
    }
  }
  if (!is_in_bounds || !is_buffered()) {
    return make_error(ErrorCode::kCorrupt, "offset={} length={} is past the end of the data",
                      offset, length);
  }
  return buffer_.slice(offset - buffer_offset_, length);
}

Status DirectReader::verify_readable(std::uint64_t offset) {
  for (; offset < end_offset_; offset += read_ahead_bytes_) {
    TRAFMAT_TRY(fill_buffer(offset, std::min(offset + read_ahead_bytes_, end_offset_)));
  }
  return {};
}

Status DirectReader::fill_buffer(std::uint64_t begin, std::uint64_t end) {
  const std::uint64_t offset = begin - begin % kPageSize;
  ByteBuffer buffer(round_up(end, kPageSize) - offset);
  const ssize_t count = TEMP_FAILURE_RETRY(
      ::pread(descriptor_, buffer.data(), buffer.size(), static_cast<off_t>(offset)));
  if (count < 0) {
    return classify_read_error(make_system_error(errno, "pread"));
  }
  buffer.truncate(static_cast<std::size_t>(count));
  buffer_offset_ = offset;
  buffer_ = std::move(buffer).share();
  return {};
}

std::size_t DirectWrite::Piece::count_uncopied_bytes() const {
  const bool is_aligned =
      offset % kPageSize == 0 && reinterpret_cast<std::uintptr_t>(bytes.data()) % kPageSize == 0;
  return is_aligned ? bytes.size() - bytes.size() % kPageSize : 0;
}

void DirectWrite::add_bytes(std::uint64_t offset, SharedBytes bytes) {
  TRAFMAT_CHECK(offset >= end_offset_, "offset={} end_offset={}", offset, end_offset_);
  end_offset_ = offset + bytes.size();
  pieces_.push_back({offset, std::move(bytes)});
}

Result<SharedBytes> DirectWrite::write_to(int descriptor, std::size_t zero_bytes) const {
  std::size_t staged_bytes = round_up(end_offset_, kPageSize) - begin_offset_ + zero_bytes;
  for (const Piece& piece : pieces_) {
    staged_bytes -= piece.count_uncopied_bytes();
  }
  const ByteBuffer staging(staged_bytes);
  std::vector<iovec> vectors;
  const auto add_vector = [&](ByteSpan bytes) {
    if (!bytes.empty()) {
      vectors.push_back({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
    }
  };

  std::uint8_t* run_begin = staging.data();
  std::uint8_t* cursor = run_begin;
  std::uint64_t offset = begin_offset_;
  for (const Piece& piece : pieces_) {
    cursor = std::fill_n(cursor, piece.offset - offset, 0);
    const std::size_t uncopied_bytes = piece.count_uncopied_bytes();
    if (uncopied_bytes > 0) {
      add_vector({std::exchange(run_begin, cursor), cursor});
      add_vector(piece.bytes.span().first(uncopied_bytes));
    }
    cursor = std::ranges::copy(piece.bytes.span().subspan(uncopied_bytes), cursor).out;
    offset = piece.offset + piece.bytes.size();
  }
  std::uint8_t* const staging_end = staging.data() + staging.size();
  std::fill(cursor, staging_end, 0);
  add_vector({run_begin, staging_end});

  TRAFMAT_TRY(write_vectors(descriptor, vectors, begin_offset_));
  return SharedBytes::copy_from({cursor - end_offset_ % kPageSize, cursor});
}

}  // namespace trafmat
