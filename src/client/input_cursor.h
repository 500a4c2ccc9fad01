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

// Returns hashes of the format with the canonical path and with the inode of a regular file. A
// shared alias makes two inputs candidates for being the same; their cursors decide.
Result<std::vector<std::uint64_t>> compute_input_aliases(const Input& input);

// A position in an input: the number of headers before it and their keyed digest.
class InputCursor {
 public:
  // Starts at the first header. `key` is FeedWriterStatus::cursor_key.
  explicit InputCursor(std::string_view key);

  void advance_past(std::span<const PacketHeader> headers);

  [[nodiscard]] std::uint64_t get_header_count() const { return header_count_; }

  // The result does not depend on how the headers were divided among calls.
  [[nodiscard]] std::string serialize() const;

  // Returns 0 unless `serialized` is a result of serialize().
  [[nodiscard]] static std::uint64_t parse_header_count(std::string_view serialized);

 private:
  struct HashStateDeleter {
    void operator()(XXH3_state_s* state) const;
  };

  AnonymizationKey key_;
  std::unique_ptr<XXH3_state_s, HashStateDeleter> hash_state_;
  std::uint64_t header_count_ = 0;
};

}  // namespace trafmat
