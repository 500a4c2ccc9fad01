#include "feed_protocol/raw_batch.h"

#include <algorithm>
#include <utility>

#include "capture/files/hdrx_record.h"
#include "feed_protocol/batch_rules.h"

namespace trafmat {
namespace {

constexpr std::size_t kDetailedRecordBytes = sizeof(PacketHeader) + sizeof(PacketDetails);

bool has_details(std::size_t byte_count) {
  return byte_count > 1 && byte_count % kDetailedRecordBytes == 1;
}

ByteBuffer allocate_detailed_batch(std::size_t header_count) {
  ByteBuffer buffer(get_raw_batch_size(header_count, true));
  buffer.span().back() = 0;
  return buffer;
}

Status check_detailed_count(std::size_t header_count) {
  if (header_count > kMaxDetailedBatchHeaderCount) {
    return make_error(ErrorCode::kTooLarge, "batch has {} headers with lengths; the limit is {}",
                      header_count, kMaxDetailedBatchHeaderCount);
  }
  return {};
}

}  // namespace

RawBatchView RawBatchView::from_bytes(ByteSpan bytes) {
  const std::size_t detail_count =
      has_details(bytes.size()) ? bytes.size() / kDetailedRecordBytes : 0;
  const std::size_t header_count = (bytes.size() / sizeof(PacketHeader)) - detail_count;
  const auto* const headers = reinterpret_cast<const PacketHeader*>(bytes.data());
  return {{headers, header_count},
          {reinterpret_cast<const PacketDetails*>(headers + header_count), detail_count}};
}

SharedBytes make_raw_batch(std::span<const PacketHeader> headers, DetailSpan details) {
  if (details.empty()) {
    return SharedBytes::copy_from(
        {reinterpret_cast<const std::uint8_t*>(headers.data()), headers.size_bytes()});
  }
  ByteBuffer buffer = allocate_detailed_batch(headers.size());
  std::memcpy(buffer.data(), headers.data(), headers.size_bytes());
  std::memcpy(buffer.data() + headers.size_bytes(), details.data(), details.size_bytes());
  return std::move(buffer).share();
}

Result<SharedBytes> convert_hdrx_batch(ByteSpan body) {
  const std::span<const HdrxRecord> records = as_hdrx_records(body);
  TRAFMAT_TRY(check_detailed_count(records.size()));
  if (body.empty() || body.size() != records.size_bytes()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "batch size of {} bytes must be a positive multiple of the {}-byte record size",
        body.size(), sizeof(HdrxRecord));
  }
  ByteBuffer buffer = allocate_detailed_batch(records.size());
  auto* const headers = reinterpret_cast<PacketHeader*>(buffer.data());
  const std::size_t count = parse_hdrx_records(
      records, headers, reinterpret_cast<PacketDetails*>(headers + records.size()));
  if (count != records.size()) {
    return make_hdrx_error(records[count], count);
  }
  return std::move(buffer).share();
}

Result<std::size_t> check_raw_batch(std::uint64_t first_sequence, std::size_t byte_count) {
  if (has_details(byte_count)) {
    TRAFMAT_TRY(check_detailed_count(byte_count / kDetailedRecordBytes));
    byte_count = byte_count / kDetailedRecordBytes * sizeof(PacketHeader);
  }
  return check_batch_size(first_sequence, byte_count);
}

}  // namespace trafmat
