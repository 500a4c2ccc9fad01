#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "block/extraction/block_links.h"
#include "block/volume/volume_codec.h"
#include "matrix/tile_split.h"

namespace trafmat {

// Divides sorted entries among parts. It encodes the table of each, and can add up its links.
class EntrySplitter {
 public:
  struct Options {
    // Requires that the entries are those of one fragment, with their slices.
    bool collects_links = false;
    std::size_t expected_entry_count = 0;     // Only sizes allocations.
    ServiceKey omitted_service = UINT64_MAX;  // Its entries count only for the links.
  };
  struct Link {
    LinkKey key;
    FragmentCounts counts;
  };
  struct Part {
    VolumeEncoder encoder;
    std::vector<Link> links;
  };
  struct State {
    const TileSplitter* splitter;
    Options options;
    std::vector<Part> parts;
    WideCountTable wide_counts;
    // The last link may continue. Its counts are 0 before the first entry.
    LinkKey last_link = 0;
    SliceCounts last_counts{};
  };

  // There is one part if `splitter` is null.
  EntrySplitter(const TileSplitter* splitter, Options options);

  // Omits the entries that are in no part.
  void add_entries(std::span<const VolumeEntry> entries);

  // Call these at most once per part, after all entries.
  [[nodiscard]] SharedBytes finish_table(std::size_t part);
  // The result must not outlive this object.
  [[nodiscard]] BlockLinks finish_links(std::size_t part);

 private:
  State state_;
};

}  // namespace trafmat
