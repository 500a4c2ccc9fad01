#include "client/input_cursor.h"
#include "client/packed_headers.h"
#include "fuzz/fuzz_target.h"

// What a collector reads back: packed headers from its spool, and cursors from the log.
namespace trafmat {
namespace {

constexpr std::size_t kHeaderCount = 40;
constexpr std::size_t kLinkCount = 8;

const CryptoPan& get_crypto_pan() {
  static const CryptoPan kCryptoPan({});
  return kCryptoPan;
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  std::vector<PacketHeader> headers(kHeaderCount, {.status = 1});
  for (std::uint32_t index = 1; index < kHeaderCount; ++index) {
    headers[index] = {static_cast<std::uint32_t>(index % kLinkCount), 9, 0};
  }
  std::vector<std::string> seeds = {
      std::string(as_string_view(pack_headers(headers).back().span()))};
  for (const std::size_t timestamp_count : {std::size_t{0}, kHeaderCount}) {
    InputCursor cursor({});
    cursor.advance_past(headers, std::vector<CaptureTime>(timestamp_count, 5));
    seeds.push_back(cursor.compute_position().serialize());
  }
  return seeds;
}

void test_input(ByteSpan input) {
  const SharedBytes links =
      SharedBytes::from_string(std::string(kLinkCount * sizeof(std::uint64_t), 1));
  const auto headers =
      unpack_headers({links, SharedBytes::copy_from(input)}, kHeaderCount, &get_crypto_pan());
  TRAFMAT_CHECK(headers.ok() ? headers->size() == kHeaderCount
                             : headers.error().code == ErrorCode::kCorrupt);
  if (const auto position = InputPosition::parse_bytes(as_string_view(input))) {
    const auto copy = InputPosition::parse_bytes(position->serialize());
    TRAFMAT_CHECK(copy && copy->has_same_headers(*position));
  }
}

}  // namespace trafmat
