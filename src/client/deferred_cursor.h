#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "capture/sampling/sample_position.h"
#include "client/input_cursor.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// A running capture is buffered before a session provides the key of its cursors. A deferred cursor
// has the CursorHashes, followed by a serialized position whose digests are zero.
[[nodiscard]] std::string serialize_deferred_cursor(InputPosition position,
                                                    const CursorHashes& hashes);

struct DeferredSequences {
  SamplePosition samples;        // As that of a socket.
  bool is_gap_measured = false;  // Whether their collector has compared them with the feed's.
};

// Returns `cursor`, which has no sample cursor, with the sequence numbers of the exporters of
// `samples`. resolve_deferred_cursor() converts them to a sample cursor.
[[nodiscard]] std::string add_deferred_sequences(const std::string& cursor,
                                                 const SamplePosition& samples,
                                                 bool is_gap_measured);

// Returns those of a result of encrypt_deferred_cursor(), if it has any.
[[nodiscard]] std::optional<DeferredSequences> read_deferred_sequences(
    const AnonymizationKey& key, const wire::InputProgress& input);

// Encrypts the hashes and exporter ids of a deferred cursor, which would let a reader of the spool
// confirm guesses of real addresses.
void encrypt_deferred_cursor(const AnonymizationKey& key, wire::InputProgress& input);

// Replaces a result of encrypt_deferred_cursor() with a serialized InputPosition.
void resolve_deferred_cursor(const AnonymizationKey& key, std::string_view cursor_key,
                             wire::InputProgress& input);

}  // namespace trafmat
