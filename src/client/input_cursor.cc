#include "client/input_cursor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxh_x86dispatch.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>

namespace trafmat {
namespace {

// A version byte, the header count, the digest, and the digests of the prefixes.
constexpr char kCursorVersion = 1;
constexpr std::size_t kCountOffset = 1;
constexpr std::size_t kDigestOffset = kCountOffset + sizeof(std::uint64_t);
constexpr std::size_t kPrefixDigestsOffset = kDigestOffset + sizeof(AesKey);
constexpr std::size_t kPrefixDigestBytes = 4;
constexpr std::uint64_t kPrefixRatio = 16;
constexpr std::uint64_t kMaxPrefixCount = std::uint64_t{1} << 20;

}  // namespace

Result<std::vector<std::uint64_t>> compute_input_aliases(const Input& input,
                                                         std::uint64_t first_timestamp) {
  struct statx status{};
  if (statx(AT_FDCWD, input.name.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return make_system_error(errno, input.name);
  }
  // An open file that was deleted has no path, and gets the alias of the empty path.
  std::error_code ignored;
  std::filesystem::path path = std::filesystem::canonical(input.name, ignored);
  if (path.extension() == ".gz") {
    path.replace_extension();
  }
  const std::string timestamp = first_timestamp == 0 ? "" : fmt::format("{}@", first_timestamp);
  const auto hash_text = [&](const std::string& name) {
    const std::string text = timestamp + name;
    return XXH3_64bits_withSeed(text.data(), text.size(), static_cast<XXH64_hash_t>(input.format));
  };
  // File systems give a deleted file's inode number to the next new file.
  const statx_timestamp birth_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  const std::string inode =
      fmt::format("{}:{}:{}:{}.{}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                  birth_time.tv_sec, birth_time.tv_nsec);
  std::vector<std::uint64_t> aliases{hash_text(path), hash_text(inode)};
  if (first_timestamp != 0) {
    aliases.push_back(hash_text("*"));
  }
  return aliases;
}

InputCursor::InputCursor(std::string_view key) : hash_state_(XXH3_createState()) {
  std::ranges::copy(as_byte_span(key.substr(0, key_.bytes.size())), key_.bytes.begin());
  TRAFMAT_CHECK(XXH3_128bits_reset(hash_state_.get()) == XXH_OK);
}

void InputCursor::advance_past(std::span<const PacketHeader> headers) {
  while (!headers.empty()) {
    const auto part =
        headers.first(std::min<std::uint64_t>(headers.size(), next_prefix_count_ - header_count_));
    XXH3_128bits_update(hash_state_.get(), part.data(), part.size_bytes());
    header_count_ += part.size();
    headers = headers.subspan(part.size());
    if (header_count_ == next_prefix_count_) {
      const AesKey digest = compute_digest();
      prefix_digests_.append(digest.begin(), digest.begin() + kPrefixDigestBytes);
      next_prefix_count_ =
          header_count_ < kMaxPrefixCount ? header_count_ * kPrefixRatio : UINT64_MAX;
    }
  }
}

std::string InputCursor::serialize() const {
  std::string serialized(kPrefixDigestsOffset, kCursorVersion);
  store_unaligned(&serialized[kCountOffset], header_count_);
  store_unaligned(&serialized[kDigestOffset], compute_digest());
  return serialized + prefix_digests_;
}

bool InputCursor::may_precede(std::string_view serialized) const {
  return parse_header_count(serialized) > header_count_ &&
         serialized.substr(kPrefixDigestsOffset).starts_with(prefix_digests_);
}

AesKey InputCursor::compute_digest() const {
  XXH128_canonical_t hash;
  XXH128_canonicalFromHash(&hash, XXH3_128bits_digest(hash_state_.get()));
  // An unkeyed hash would let a reader of the log confirm guesses of real addresses.
  return derive_key(key_, as_string_view(hash.digest));
}

std::uint64_t InputCursor::parse_header_count(std::string_view serialized) {
  if (serialized.size() < kPrefixDigestsOffset || serialized[0] != kCursorVersion) {
    return 0;
  }
  return load_unaligned<std::uint64_t>(&serialized[kCountOffset]);
}

void InputCursor::HashStateDeleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

}  // namespace trafmat
