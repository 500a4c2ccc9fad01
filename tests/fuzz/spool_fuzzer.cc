#include "collector/legacy/legacy_cursor.h"
#include "collector/writer/packed_headers.h"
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
  // Cursors of each version whose other fields are all 0.
  for (const auto& [version, size] : {std::pair(1, 28), {2, 43}, {3, 105}}) {
    seeds.push_back(static_cast<char>(version) + std::string(size, 0));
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
  wire::InputProgress progress;
  progress.set_cursor(std::string(as_string_view(input)));
  const std::optional<ParsedCursor> parsed = parse_legacy_cursor(progress);
  TRAFMAT_CHECK(!parsed || !parsed->cursor.digest().empty());
}

}  // namespace trafmat
