#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "common/bytes.h"
#include "common/result.h"

namespace trafmat {

// Decompresses concatenated members, which some formats call frames or streams, and verifies their
// checksums. Performs no I/O.
class Decompressor {
 public:
  virtual ~Decompressor() = default;

  // Advances `input` and returns the output size, which is 0 only if `input` is exhausted or a
  // member has ended. Never continues past the end of a member.
  Result<std::size_t> decompress_bytes(ByteSpan& input, std::span<std::uint8_t> output);

  [[nodiscard]] bool is_within_member() const { return is_within_member_; }

 protected:
  struct Progress {
    std::size_t unused_input_bytes = 0;
    std::size_t unused_output_bytes = 0;
    bool is_member_complete = false;
  };

  virtual void start_member() = 0;
  virtual Result<Progress> continue_member(ByteSpan input, std::span<std::uint8_t> output) = 0;

 private:
  bool is_within_member_ = false;
};

struct CompressionFormat {
  std::string_view name;  // Also that of its program.
  std::string_view suffix;
  std::unique_ptr<Decompressor> (*make_decompressor)();
};

inline constexpr std::size_t kMaxCompressionSignatureBytes = 4;

// Each returns null if no format matches. The formats are gzip, zstd, xz, bzip2 and lz4.
[[nodiscard]] const CompressionFormat* find_compression_by_signature(ByteSpan bytes);
[[nodiscard]] const CompressionFormat* find_compression_by_suffix(std::string_view file_name);

// Returns `file_name` without the suffix of a compression format.
[[nodiscard]] std::string_view remove_compression_suffix(std::string_view file_name);

}  // namespace trafmat
