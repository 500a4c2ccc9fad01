#pragma once

#include <cstddef>
#include <vector>

#include "common/async.h"
#include "common/result.h"
#include "matrix/address_totals.h"
#include "matrix/key_range.h"

namespace trafmat {

struct LinkIndex {
  LinkTotals totals;
  std::vector<LinkKey> sample_keys;  // Unsorted.
};

// Reads an immutable matrix by key range. Use it from one executor.
class LinkReader {
 public:
  virtual ~LinkReader() = default;

  // Counts the links and samples about one in `sample_stride`, which must be positive.
  virtual Task<Result<LinkIndex>> build_index(std::size_t sample_stride) = 0;

  // Returns unpacked layers whose sum is the matrix within `range`. Calls may overlap in time, and
  // are fastest if they start in the order of consecutive ranges.
  virtual Task<Result<std::vector<LayerPtr>>> read_links(KeyRange range) = 0;
};

}  // namespace trafmat
