#include "block/extraction/block_extractor.h"

#include <array>
#include <utility>

namespace trafmat {
namespace {

std::variant<LinkExtractor, PartExtractor, PacketExtractor> make_extractor(
    std::vector<CountedPackets> fragments, const CryptoPan* crypto_pan,
    const TileSplitter* splitter) {
  static const TileSplitter single_part(std::array{get_all_tiles()});
  const TileSplitter& parts = splitter != nullptr ? *splitter : single_part;
  if (fragments.front().is_flat) {
    return PacketExtractor(std::move(fragments.front().singles), crypto_pan, parts);
  }
  if (splitter == nullptr) {
    return LinkExtractor(fragments, crypto_pan);
  }
  return PartExtractor(std::move(fragments), crypto_pan, parts);
}

}  // namespace

BlockExtractor::BlockExtractor(std::vector<CountedPackets> fragments, const CryptoPan* crypto_pan,
                               const TileSplitter* splitter)
    : extractor_(make_extractor(std::move(fragments), crypto_pan, splitter)) {}

BlockLinks BlockExtractor::extract_next_part() {
  return std::visit([](auto& extractor) { return extractor.extract_next_part(); }, extractor_);
}

}  // namespace trafmat
