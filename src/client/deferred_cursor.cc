#include "client/deferred_cursor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "anonymize/aes_cipher.h"

namespace trafmat {

std::string serialize_deferred_cursor(InputPosition position, const CursorHashes& hashes) {
  position.set_digests({});
  return std::string(reinterpret_cast<const char*>(&hashes), sizeof(hashes)) + position.serialize();
}

// Counter mode, with one AES key per input and position. It is its own inverse.
void encrypt_deferred_cursor(const AnonymizationKey& key, wire::InputProgress& input) {
  std::string& cursor = *input.mutable_cursor();
  CursorHashes key_stream{};
  for (std::size_t index = 0; index < key_stream.size(); ++index) {
    key_stream[index].front() = static_cast<std::uint8_t>(index);
  }
  AesCipher(derive_key(key, fmt::format("deferred cursor {} {}", fmt::join(input.aliases(), " "),
                                        cursor.substr(sizeof(CursorHashes)))))
      .encrypt_blocks(key_stream);
  const std::string_view mask(reinterpret_cast<const char*>(&key_stream), sizeof(key_stream));
  std::ranges::transform(mask, cursor, cursor.begin(), std::bit_xor<char>());
}

void resolve_deferred_cursor(const AnonymizationKey& key, std::string_view cursor_key,
                             wire::InputProgress& input) {
  encrypt_deferred_cursor(key, input);
  auto digests = load_unaligned<CursorHashes>(as_byte_span(input.cursor()).data());
  for (CursorHash& hash : digests) {
    hash = encrypt_hash(parse_cursor_key(cursor_key), hash);
  }
  std::optional<InputPosition> position =
      InputPosition::parse_bytes(input.cursor().substr(sizeof(CursorHashes)));
  TRAFMAT_CHECK(position.has_value());
  position->set_digests(digests);
  input.set_cursor(position->serialize());
}

}  // namespace trafmat
