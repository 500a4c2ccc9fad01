#include "capture/removed_file_scanner.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "capture/input_list.h"

namespace trafmat {
namespace {

// The packets of a source that have not been compared yet.
struct PacketReader {
  // Leaves `headers` empty only at the end of the source.
  Status fill_buffer() {
    if (headers.empty()) {
      TRAFMAT_ASSIGN(headers, source->read_headers());
      timestamps = source->get_timestamps();
    }
    return {};
  }

  [[nodiscard]] std::span<const CaptureTime> get_timestamps(std::size_t count) const {
    return timestamps.first(std::min(count, timestamps.size()));
  }

  void skip_packets(std::size_t count) {
    headers = headers.subspan(count);
    timestamps = timestamps.subspan(get_timestamps(count).size());
  }

  std::unique_ptr<HeaderSource> source;
  std::span<const PacketHeader> headers;
  std::span<const CaptureTime> timestamps;
};

Result<bool> is_complete_copy(const Input& copy, const Input& original, const StopFlag& stop) {
  PacketReader expected;
  PacketReader actual;
  TRAFMAT_ASSIGN(expected.source, original.open_source(stop, ChecksumOrder::kAfterHeaders));
  TRAFMAT_ASSIGN(actual.source, copy.open_source(stop, ChecksumOrder::kAfterHeaders));
  while (true) {
    TRAFMAT_TRY(expected.fill_buffer());
    TRAFMAT_TRY(actual.fill_buffer());
    if (expected.headers.empty()) {
      return actual.source->get_statistics().recorded_drop_count >=
             expected.source->get_statistics().recorded_drop_count;
    }
    const std::size_t count = std::min(expected.headers.size(), actual.headers.size());
    if (count == 0 ||
        !std::ranges::equal(expected.headers.first(count), actual.headers.first(count)) ||
        !std::ranges::equal(expected.get_timestamps(count), actual.get_timestamps(count))) {
      return false;
    }
    expected.skip_packets(count);
    actual.skip_packets(count);
  }
}

std::optional<std::uint64_t> measure_content_size(const ListedFile& file, const StopFlag& stop) {
  const CompressionFormat* format = find_compression_by_signature(as_byte_span(file.head));
  std::uint64_t size = 0;
  const auto count_bytes = [&](ByteSpan bytes) {
    size += bytes.size();
    return !stop;
  };
  if (format == nullptr ||
      decompress_file(file, *format, count_bytes) == DecompressionResult::kFailed) {
    return std::nullopt;
  }
  return size;
}

}  // namespace

RemovedFileScanner::RemovedFileScanner(Input removed, std::optional<Input> copy)
    : outcome_(std::async(
          std::launch::async, [this, removed = std::move(removed), copy = std::move(copy)] {
            if (!copy) {
              return Outcome{.content_size = measure_content_size(*removed.listed_file, stop_)};
            }
            const Result<bool> is_complete = is_complete_copy(*copy, removed, stop_);
            return Outcome{.is_copy_complete = is_complete.ok() && *is_complete};
          })) {}

std::optional<RemovedFileScanner::Outcome> RemovedFileScanner::take_outcome() {
  if (outcome_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    return std::nullopt;
  }
  return outcome_.get();
}

}  // namespace trafmat
