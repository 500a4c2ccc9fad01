#pragma once

#include <string>
#include <string_view>

#include "client/input_cursor.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// A running capture is buffered before a session provides the key of its cursors. A deferred cursor
// has the CursorHashes, followed by a serialized position whose digests are zero.
[[nodiscard]] std::string serialize_deferred_cursor(InputPosition position,
                                                    const CursorHashes& hashes);

// Encrypts the hashes of a deferred cursor, which would let a reader of the spool confirm guesses
// of real addresses.
void encrypt_deferred_cursor(const AnonymizationKey& key, wire::InputProgress& input);

// Replaces a result of encrypt_deferred_cursor() with a serialized InputPosition.
void resolve_deferred_cursor(const AnonymizationKey& key, std::string_view cursor_key,
                             wire::InputProgress& input);

}  // namespace trafmat
