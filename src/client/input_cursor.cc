#include "client/input_cursor.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>

namespace trafmat {
namespace {

// A version byte, the header count and the digest.
constexpr char kCursorVersion = 1;
constexpr std::size_t kCountOffset = 1;
constexpr std::size_t kDigestOffset = kCountOffset + sizeof(std::uint64_t);
constexpr std::size_t kCursorBytes = kDigestOffset + sizeof(AesKey);

}  // namespace

Result<std::vector<std::uint64_t>> compute_input_aliases(const Input& input) {
  struct stat status{};
  if (stat(input.name.c_str(), &status) != 0) {
    return make_system_error(errno, input.name);
  }
  // An open file that was deleted has no path, and gets the alias of the empty path.
  std::error_code ignored;
  const auto hash_text = [&](const std::string& text) {
    return XXH3_64bits_withSeed(text.data(), text.size(), static_cast<XXH64_hash_t>(input.format));
  };
  return std::vector<std::uint64_t>{hash_text(std::filesystem::canonical(input.name, ignored)),
                                    hash_text(fmt::format("{}:{}", status.st_dev, status.st_ino))};
}

InputCursor::InputCursor(std::string_view key) : hash_state_(XXH3_createState()) {
  std::ranges::copy(as_byte_span(key.substr(0, key_.bytes.size())), key_.bytes.begin());
  TRAFMAT_CHECK(XXH3_128bits_reset(hash_state_.get()) == XXH_OK);
}

void InputCursor::advance_past(std::span<const PacketHeader> headers) {
  XXH3_128bits_update(hash_state_.get(), headers.data(), headers.size_bytes());
  header_count_ += headers.size();
}

std::string InputCursor::serialize() const {
  XXH128_canonical_t hash;
  XXH128_canonicalFromHash(&hash, XXH3_128bits_digest(hash_state_.get()));
  std::string serialized(kCursorBytes, kCursorVersion);
  store_unaligned(&serialized[kCountOffset], header_count_);
  // An unkeyed hash would let a reader of the log confirm guesses of real addresses.
  store_unaligned(&serialized[kDigestOffset], derive_key(key_, as_string_view(hash.digest)));
  return serialized;
}

std::uint64_t InputCursor::parse_header_count(std::string_view serialized) {
  if (serialized.size() != kCursorBytes || serialized[0] != kCursorVersion) {
    return 0;
  }
  return load_unaligned<std::uint64_t>(&serialized[kCountOffset]);
}

void InputCursor::HashStateDeleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

}  // namespace trafmat
