#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/bytes.h"
#include "common/cut.h"
#include "common/packet_header.h"
#include "simulation/simulator.h"
#include "support/reference_matrix.h"
#include "workload/reference_crypto_pan.h"

namespace trafmat::simulation {

// Feeds of valid headers that consist of blocks from a small random pool, so that the reference
// matrix of a cut costs far less than its packets. Each block begins with a link that no other
// block of any feed has. The other links occur in all feeds.
class BlockTraffic {
 public:
  static constexpr std::uint64_t kBlockSize = 50'021;  // No window ends with a block.

  BlockTraffic(Simulator& simulator, const KeyBytes& key, std::size_t link_count);

  [[nodiscard]] SharedBytes make_block(FeedId feed, std::uint64_t index) const;

  [[nodiscard]] Summary summarize_cut(const Cut& cut, const QueryOptions& options);

 private:
  struct Block {
    std::vector<std::uint32_t> link_indexes;  // One per packet.
    std::vector<PacketHeader> headers;
  };

  [[nodiscard]] const Block& select_block(FeedId feed, std::uint64_t index) const;
  [[nodiscard]] LinkKey anonymize_link(const PacketHeader& header);

  ReferenceCryptoPan crypto_pan_;
  std::uint64_t selection_key_;
  std::vector<LinkKey> anonymized_links_;
  std::vector<Block> blocks_;
  std::map<std::pair<FeedId, std::uint64_t>, LinkKey> first_links_;
};

}  // namespace trafmat::simulation
