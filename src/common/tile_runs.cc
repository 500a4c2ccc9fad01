#include "common/tile_runs.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace trafmat {
namespace {

constexpr std::size_t kWordBits = 64;
constexpr std::uint8_t kContinuationBit = 0x80;
constexpr int kDigitBits = 7;

// A bitset is an array of little-endian words.
using TileWords = std::array<std::uint64_t, kTileCount / kWordBits>;

}  // namespace

std::string encode_tile_runs(const TileSet& tiles) {
  std::string bytes;
  std::size_t run_begin = 0;
  const auto end_run = [&](std::size_t run_end) {
    std::size_t length = run_end - run_begin;
    for (; length >= kContinuationBit; length >>= kDigitBits) {
      bytes.push_back(static_cast<char>(length | kContinuationBit));
    }
    bytes.push_back(static_cast<char>(length));
    run_begin = run_end;
  };
  const auto transitions = std::bit_cast<TileWords>(tiles ^ (tiles << 1));
  for (std::size_t index = 0; index < transitions.size(); ++index) {
    for (std::uint64_t word = transitions[index]; word != 0; word &= word - 1) {
      end_run((index * kWordBits) + std::countr_zero(word));
    }
  }
  if (tiles[kTileCount - 1]) {
    end_run(kTileCount);
  }
  return bytes;
}

Result<TileSet> decode_tile_runs(std::string_view bytes) {
  TileWords words{};
  std::size_t tile = 0;
  bool is_present = false;
  for (std::size_t offset = 0; offset < bytes.size(); is_present = !is_present) {
    std::size_t length = static_cast<std::uint8_t>(bytes[offset++]);
    if (length >= kContinuationBit) {
      const std::size_t high_digit =
          offset < bytes.size() ? static_cast<std::uint8_t>(bytes[offset++]) : kTileCount;
      length = (length - kContinuationBit) | (high_digit << kDigitBits);
    }
    const std::size_t run_end = tile + length;
    if (run_end > kTileCount) {
      return make_error(ErrorCode::kInvalidArgument, "tile runs exceed tile_count={}", kTileCount);
    }
    while (is_present && tile < run_end) {
      const std::size_t bit_count = std::min(run_end - tile, kWordBits - (tile % kWordBits));
      words[tile / kWordBits] |= ~std::uint64_t{0} >> (kWordBits - bit_count) << (tile % kWordBits);
      tile += bit_count;
    }
    tile = run_end;
  }
  return std::bit_cast<TileSet>(words);
}

}  // namespace trafmat
