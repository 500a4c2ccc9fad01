#include "client/deferred_cursor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "anonymize/aes_cipher.h"
#include "client/sample_resumer.h"

namespace trafmat {
namespace {

// No sample cursor begins with this record count.
constexpr std::uint64_t kSequencesTag = UINT64_MAX;

// Deferred sequences replace the sample cursor: this header, and any number of DeferredSequence.
struct SequencesHeader {
  std::uint64_t tag = kSequencesTag;
  CaptureTime first_time = 0;
  CaptureTime last_time = 0;
  std::uint64_t is_gap_measured = 0;
};
struct DeferredSequence {
  std::uint64_t id = 0;
  std::uint32_t begin = 0;
  std::uint32_t end = 0;  // 0 if it is unknown.
};
static_assert(sizeof(DeferredSequence) == sizeof(AesBlock));

std::optional<InputPosition> parse_position(std::string_view cursor) {
  return InputPosition::parse_bytes(cursor.substr(sizeof(CursorHashes)));
}

bool has_deferred_sequences(const InputPosition& position) {
  return position.sample_cursor.size() > sizeof(SequencesHeader) &&
         load_unaligned<SequencesHeader>(as_byte_span(position.sample_cursor).data()).tag ==
             kSequencesTag;
}

// Counter mode, with one AES key per input and `nonce`. It is its own inverse.
void apply_key_stream(const AnonymizationKey& key, const wire::InputProgress& input,
                      std::string_view nonce, std::span<char> bytes) {
  std::vector<AesBlock> key_stream(bytes.size() / sizeof(AesBlock));
  for (std::size_t index = 0; index < key_stream.size(); ++index) {
    key_stream[index] = {static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8)};
  }
  AesCipher(
      derive_key(key, fmt::format("deferred cursor {} {}", fmt::join(input.aliases(), " "), nonce)))
      .encrypt_blocks(key_stream);
  const std::string_view mask(reinterpret_cast<const char*>(key_stream.data()),
                              key_stream.size() * sizeof(AesBlock));
  std::ranges::transform(mask, bytes, bytes.begin(), std::bit_xor<char>());
}

void mask_hashes(const AnonymizationKey& key, wire::InputProgress& input) {
  std::string& cursor = *input.mutable_cursor();
  apply_key_stream(key, input, cursor.substr(sizeof(CursorHashes)),
                   std::span(cursor).first(sizeof(CursorHashes)));
}

// The nonce is `sequences` without the ids.
void mask_exporter_ids(const AnonymizationKey& key, const wire::InputProgress& input,
                       std::string& sequences) {
  const auto is_id_byte = [](std::size_t index) {
    return index >= sizeof(SequencesHeader) &&
           (index - sizeof(SequencesHeader)) % sizeof(DeferredSequence) <
               sizeof(DeferredSequence::id);
  };
  std::string nonce;
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    nonce += is_id_byte(index) ? '\0' : sequences[index];
  }
  std::string masked = sequences;
  apply_key_stream(key, input, nonce, masked);
  for (std::size_t index = 0; index < sequences.size(); ++index) {
    sequences[index] = is_id_byte(index) ? masked[index] : nonce[index];
  }
}

}  // namespace

std::string serialize_deferred_cursor(InputPosition position, const CursorHashes& hashes) {
  position.set_digests({});
  return std::string(reinterpret_cast<const char*>(&hashes), sizeof(hashes)) + position.serialize();
}

std::string add_deferred_sequences(const std::string& cursor, const SamplePosition& samples,
                                   bool is_gap_measured) {
  std::optional<InputPosition> position = parse_position(cursor);
  TRAFMAT_CHECK(position.has_value());
  const SequencesHeader header{.first_time = samples.first_time,
                               .last_time = samples.last_time,
                               .is_gap_measured = is_gap_measured ? 1U : 0U};
  position->sample_cursor.assign(reinterpret_cast<const char*>(&header), sizeof(header));
  for (const SequenceRange& range : samples.newest_ranges) {
    if (range.datagram_range_id == 0) {
      const DeferredSequence sequence{range.id, range.begin, range.is_end_known ? range.end : 0};
      position->sample_cursor.append(reinterpret_cast<const char*>(&sequence), sizeof(sequence));
    }
  }
  return has_deferred_sequences(*position)
             ? cursor.substr(0, sizeof(CursorHashes)) + position->serialize()
             : cursor;
}

std::optional<DeferredSequences> read_deferred_sequences(const AnonymizationKey& key,
                                                         const wire::InputProgress& input) {
  std::optional<InputPosition> position = parse_position(input.cursor());
  if (!position || !has_deferred_sequences(*position)) {
    return std::nullopt;
  }
  mask_exporter_ids(key, input, position->sample_cursor);
  ByteSpan bytes = as_byte_span(position->sample_cursor);
  const auto header = load_unaligned<SequencesHeader>(bytes.data());
  SamplePosition samples{.first_hash = header.first_time,
                         .first_time = header.first_time,
                         .last_time = header.last_time,
                         .is_live = true};
  for (bytes = bytes.subspan(sizeof(header)); bytes.size() >= sizeof(DeferredSequence);
       bytes = bytes.subspan(sizeof(DeferredSequence))) {
    const auto [id, begin, end] = load_unaligned<DeferredSequence>(bytes.data());
    samples.newest_ranges.push_back({.id = id, .begin = begin, .end = end, .is_begin_final = true});
  }
  samples.new_ranges = samples.newest_ranges;
  return DeferredSequences{std::move(samples), header.is_gap_measured != 0};
}

void encrypt_deferred_cursor(const AnonymizationKey& key, wire::InputProgress& input) {
  if (std::optional<InputPosition> position = parse_position(input.cursor());
      position && has_deferred_sequences(*position)) {
    mask_exporter_ids(key, input, position->sample_cursor);
    input.set_cursor(input.cursor().substr(0, sizeof(CursorHashes)) + position->serialize());
  }
  mask_hashes(key, input);
}

void resolve_deferred_cursor(const AnonymizationKey& key, std::string_view cursor_key,
                             wire::InputProgress& input) {
  const std::optional<DeferredSequences> sequences = read_deferred_sequences(key, input);
  mask_hashes(key, input);
  auto digests = load_unaligned<CursorHashes>(as_byte_span(input.cursor()).data());
  for (CursorHash& hash : digests) {
    hash = encrypt_hash(parse_cursor_key(cursor_key), hash);
  }
  std::optional<InputPosition> position = parse_position(input.cursor());
  TRAFMAT_CHECK(position.has_value());
  position->set_digests(digests);
  if (sequences) {
    SampleResumer resumer(parse_cursor_key(cursor_key), {}, sequences->samples);
    resumer.advance_to(sequences->samples);
    position->sample_cursor = resumer.serialize_cursor(/*is_within_read=*/false);
  }
  input.set_cursor(position->serialize());
}

}  // namespace trafmat
