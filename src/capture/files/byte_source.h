#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "capture/input_statistics.h"
#include "common/bytes.h"
#include "common/file.h"
#include "common/result.h"

namespace trafmat {

// Setting it, from any thread or a signal handler, ends an input within kStopPollMilliseconds.
using StopFlag = std::atomic<bool>;
inline constexpr int kStopPollMilliseconds = 100;

// Returns true once `descriptor` is readable, or false once `stop` is set.
Result<bool> wait_until_readable(int descriptor, const StopFlag& stop);

// The code of a read that found no new bytes in a growing file. Such a read can be repeated.
inline constexpr ErrorCode kIdleInputCode = ErrorCode::kTimeout;

class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Fills a prefix of the non-empty `output` and returns its size, which is 0 only at the end.
  virtual Result<std::size_t> read_bytes(std::span<std::uint8_t> output) = 0;

  // Skips the hole of a sparse file at the current offset, except for its last 4 KiB, unless no
  // data follows it. Returns the number of skipped zeros.
  virtual std::uint64_t skip_hole() { return 0; }

  [[nodiscard]] virtual InputStatistics get_statistics() const { return {}; }
};

// Returns the first 4 KiB of a regular file without their trailing zeros. They identify its content
// while it is written.
Result<std::string> read_file_head(int descriptor);

// Returns whether a regular file ends with as many zeros as only a preallocated one usually has.
[[nodiscard]] bool has_padding(int descriptor, std::uint64_t file_size);

// Ends the message of a failed read if only the trailing zeros of earlier reads have changed.
inline constexpr std::string_view kPaddingChangeMessage =
    "the zeros at the file's end have changed";

// Reads a pipe, or a file from the descriptor's offset, which it does not move. At the end of a
// file, and before its padding, a read fails with kIdleInputCode while `may_grow` is set and
// returns true; the next read first waits for kStopPollMilliseconds. A read fails with kNotFound if
// the file no longer begins with `head` or has the bytes of earlier reads. A file ends at
// `end_offset`, if that is set. `stop` must outlive the source.
[[nodiscard]] std::unique_ptr<ByteSource> make_descriptor_source(
    FileDescriptor descriptor, const StopFlag& stop, std::function<bool()> may_grow = {},
    std::string head = {}, std::optional<off_t> end_offset = {});

}  // namespace trafmat
