#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "query/labels/label_file.h"

namespace trafmat {

class CryptoPan;

// Maps each anonymized address to the label of its longest prefix. Immutable and thread-safe.
class LabelTable {
 public:
  // Keeps the real addresses if `crypto_pan` is null.
  static LabelTable create(LabelFile file, const CryptoPan* crypto_pan);

  // The stored form (docs/design/segment-format.md). Equal tables have equal bytes.
  [[nodiscard]] std::string serialize() const;
  static Result<LabelTable> parse(ByteSpan bytes);
  // Returns the peak memory of parse(), including `bytes`, without allocating any.
  static std::size_t estimate_parse_bytes(ByteSpan bytes);

  // Sorted, so the order of indexes is that of the labels.
  [[nodiscard]] const std::vector<std::string>& get_labels() const { return labels_; }
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }

  // Writes the index of each address's label to `labels`. Takes O(1) time per address for a routing
  // table, and O(log(prefixes)) at worst.
  void find_labels(std::span<const std::uint32_t> addresses, std::uint32_t* labels) const;

 private:
  struct Interval {
    std::uint32_t first_address = 0;
    std::uint32_t label = 0;
  };

  struct Search {
    std::uint32_t first_interval = 0;
    std::uint32_t interval_count = 0;
  };

  void append_interval(std::uint64_t first_address, std::uint32_t label);
  void build_index();

  std::vector<std::string> labels_;
  std::vector<Interval> intervals_;  // They partition all addresses, in order.
  // By an address's top bits: the label, if all such addresses have one. Otherwise kIsMixed, plus
  // an index in searches_.
  std::vector<std::uint32_t> buckets_;
  std::vector<Search> searches_;
  int bucket_shift_ = 0;
  std::size_t memory_bytes_ = 0;
};

using LabelTablePtr = std::shared_ptr<const LabelTable>;

}  // namespace trafmat
