#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "anonymize/key.h"
#include "capture/input.h"

struct XXH3_state_s;

namespace trafmat {

// Returns hashes of a regular file's format and `first_timestamp` (see InputStatistics): with its
// canonical path less any ".gz", with its inode and, unless the timestamp is 0, by themselves. A
// shared alias makes two inputs candidates for being the same; their cursors decide.
Result<std::vector<std::uint64_t>> compute_input_aliases(const Input& input,
                                                         std::uint64_t first_timestamp);

// A position in an input: the number of headers before it, their keyed digest, and short keyed
// digests of the first 1, 16, 256, ..., 2^20 of them.
class InputCursor {
 public:
  // Starts at the first header. `key` is FeedWriterStatus::cursor_key.
  explicit InputCursor(std::string_view key);

  void advance_past(std::span<const PacketHeader> headers);

  [[nodiscard]] std::uint64_t get_header_count() const { return header_count_; }

  // The result does not depend on how the headers were divided among calls.
  [[nodiscard]] std::string serialize() const;

  // Returns whether `serialized` is a later position, and none of its digests shows that it belongs
  // to another input.
  [[nodiscard]] bool may_precede(std::string_view serialized) const;

  // Returns 0 unless `serialized` is a result of serialize().
  [[nodiscard]] static std::uint64_t parse_header_count(std::string_view serialized);

 private:
  struct HashStateDeleter {
    void operator()(XXH3_state_s* state) const;
  };

  [[nodiscard]] AesKey compute_digest() const;

  AnonymizationKey key_;
  std::unique_ptr<XXH3_state_s, HashStateDeleter> hash_state_;
  std::uint64_t header_count_ = 0;
  std::string prefix_digests_;
  std::uint64_t next_prefix_count_ = 1;
};

}  // namespace trafmat
