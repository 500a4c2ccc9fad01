#pragma once

#include <variant>
#include <vector>

#include "block/extraction/link_extraction.h"
#include "block/extraction/packet_extraction.h"
#include "block/extraction/part_extraction.h"

namespace trafmat {

// Turns the counted packets of one block into its sorted links, part by part.
class BlockExtractor {
 public:
  // `fragments` are one result of a LinkTable, or two that are not flat. There is one part if
  // `splitter` is null; otherwise its tile sets must cover all tiles. Addresses stay unchanged if
  // `crypto_pan` is null.
  BlockExtractor(std::vector<CountedPackets> fragments, const CryptoPan* crypto_pan,
                 const TileSplitter* splitter);

  // Call once per part. The result is valid until this object is moved or destroyed.
  [[nodiscard]] BlockLinks extract_next_part();

 private:
  std::variant<LinkExtractor, PartExtractor, PacketExtractor> extractor_;
};

}  // namespace trafmat
