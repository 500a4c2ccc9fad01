#include "collector/legacy/cursor_verifier.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "capture/decoding/merged_packet.h"
#include "capture/files/capture_decoder.h"
#include "capture/record_decoder.h"

namespace trafmat {
namespace {

// The releases that stored cursors split merged packets by the MTU alone.
Result<std::unique_ptr<RecordDecoder>> make_legacy_decoder(InputFormat format,
                                                           const DecodeOptions& options,
                                                           std::string_view state) {
  if (has_samples(format)) {
    return RecordDecoder::create(format, options, state);
  }
  return std::make_unique<CaptureDecoder>(options, /*reads_handshakes=*/false);
}

constexpr std::uint64_t kPrefixRatio = 16;

// The options that decode an input until it has given header_end headers.
struct Step {
  auto operator<=>(const Step&) const = default;

  std::uint64_t header_end = UINT64_MAX;
  std::uint32_t mtu = 0;
  bool decapsulates = false;
  bool decodes_as_first_release = false;
  bool counts_both_directions = false;
  bool continues_exporters = false;  // Release 0.2.0 decoded each capture of samples by itself.
};

using Decoding = std::vector<Step>;  // The last step has no end.

// Returns those with which the release of `cursor` may have decoded it, the likeliest first.
std::vector<Decoding> list_decodings(const wire::LegacyCursor& cursor,
                                     const RereadableInput& input) {
  if (input.format == InputFormat::kHdr) {
    return {{Step{}}};
  }
  if (has_samples(input.format)) {
    return {{Step{.continues_exporters = cursor.version() == 3}},
            {Step{.counts_both_directions = true}}};
  }
  if (!cursor.decoding_steps().empty()) {
    Decoding decoding;
    for (const wire::LegacyCursor::DecodingStep& step : cursor.decoding_steps()) {
      decoding.push_back({step.header_end(), step.mtu(), step.decapsulates()});
    }
    decoding.back().header_end = UINT64_MAX;
    return {decoding};
  }
  std::vector<Decoding> decodings;
  if (!cursor.has_first_time()) {
    decodings.push_back({{.decodes_as_first_release = true}});
  }
  for (const std::uint32_t mtu : {input.options.mtu, 0U, std::uint32_t{kEthernetMtu}}) {
    for (const bool decapsulates : {input.options.decapsulates, !input.options.decapsulates}) {
      decodings.push_back({{.mtu = mtu, .decapsulates = decapsulates}});
    }
  }
  return decodings;
}

DecodeOptions make_options(const RereadableInput& input, const Step& step) {
  DecodeOptions options = input.options;
  if (input.format == InputFormat::kPcap) {
    options.mtu = step.mtu;
    options.decapsulates = step.decapsulates;
    options.decodes_as_first_release = step.decodes_as_first_release;
  } else if (step.counts_both_directions) {
    options.sflow_direction = SflowDirection::kBoth;
  }
  return options;
}

// Passes each batch to `visit` until that returns false. The last one has no records.
template <typename Visitor>
Status visit_batches(const RereadableInput& input, Visitor visit) {
  TRAFMAT_ASSIGN(const std::unique_ptr<RecordSource> source, input.open_source());
  while (true) {
    const Result<RecordBatch> batch = source->read_records();
    if (!batch) {
      return batch.error().code == ErrorCode::kInvalidArgument ? Status{} : batch.error();
    }
    if (!visit(*batch) || batch->get_record_count() == 0) {
      return {};
    }
  }
}

// Likewise for each record, as its batch and its index.
template <typename Visitor>
Status visit_records(const RereadableInput& input, Visitor visit) {
  return visit_batches(input, [&](const RecordBatch& batch) {
    return std::ranges::all_of(std::views::iota(std::size_t{0}, batch.get_record_count()),
                               [&](std::size_t index) { return visit(batch, index); });
  });
}

// Compares consecutive headers with the digests of cursors.
class HeaderComparison {
 public:
  // `matches` is ordered by descending header count.
  HeaderComparison(const AnonymizationKey& key, std::vector<CursorMatch*> matches)
      : key_(key), undecided_(std::move(matches)) {
    TRAFMAT_CHECK(XXH3_128bits_reset(state_.get()) == XXH_OK);
  }

  [[nodiscard]] bool is_finished() const { return undecided_.empty(); }
  [[nodiscard]] std::uint64_t get_header_count() const { return header_count_; }

  void add_record(std::span<const PacketHeader> headers, CaptureTime time) {
    ++record_count_;
    period_.extend_to({time, time});
    if (header_count_ == 0 && !headers.empty()) {
      std::erase_if(undecided_, [&](const CursorMatch* match) {
        return match->cursor->has_first_time() && match->cursor->first_time() != time;
      });
    }
    for (const PacketHeader& header : headers) {
      XXH3_128bits_update(state_.get(), &header, sizeof(header));
      if (++header_count_ == prefix_count_) {
        compare_prefix();
      }
    }
    // A cursor that ends within a record stays unverified.
    while (!undecided_.empty() && undecided_.back()->cursor->header_count() <= header_count_) {
      CursorMatch& match = *undecided_.back();
      undecided_.pop_back();
      if (match.cursor->header_count() == header_count_ &&
          as_string_view(compute_digest()).starts_with(match.cursor->digest())) {
        match.record_count = record_count_;
        match.period = period_;
      }
    }
  }

  void finish_input() {
    for (CursorMatch* match : undecided_) {
      match->is_shorter = true;
    }
  }

 private:
  [[nodiscard]] AesKey compute_digest() const {
    XXH128_canonical_t hash;
    XXH128_canonicalFromHash(&hash, XXH3_128bits_digest(state_.get()));
    return derive_key(key_, as_string_view(hash.digest));
  }

  void compare_prefix() {
    const auto digest = load_unaligned<std::uint32_t>(compute_digest().data());
    std::erase_if(undecided_, [&](CursorMatch* match) {
      if (prefix_index_ >= match->cursor->prefix_digests_size()) {
        return false;
      }
      const bool is_equal = match->cursor->prefix_digests(prefix_index_) == digest;
      match->equal_header_count = std::max(match->equal_header_count, is_equal ? header_count_ : 0);
      return !is_equal;
    });
    ++prefix_index_;
    prefix_count_ *= kPrefixRatio;
  }

  const AnonymizationKey& key_;
  std::vector<CursorMatch*> undecided_;
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
  std::uint64_t record_count_ = 0;
  std::uint64_t header_count_ = 0;
  CaptureRange period_;
  int prefix_index_ = 0;
  std::uint64_t prefix_count_ = 1;
};

Status compare_headers(const RereadableInput& input, const Decoding& decoding,
                       HeaderComparison comparison) {
  std::vector<std::unique_ptr<RecordDecoder>> decoders;  // One per step.
  if (input.format != InputFormat::kHdr) {
    for (const Step& step : decoding) {
      TRAFMAT_ASSIGN(decoders.emplace_back(),
                     make_legacy_decoder(input.format, make_options(input, step),
                                         step.continues_exporters ? input.decoder_state : ""));
      decoders.back()->begin_input({});
    }
  }
  std::size_t step_index = 0;
  HeaderBatch decoded;
  const auto add_record = [&](const RecordBatch& batch, std::size_t index) {
    if (batch.packets.empty()) {
      comparison.add_record(batch.headers.subspan(index, 1), 0);
      return !comparison.is_finished();
    }
    while (decoding[step_index].header_end <= comparison.get_header_count()) {
      ++step_index;
    }
    decoded.clear_headers();
    if (!decoders[step_index]->decode_records(batch.packets.subspan(index, 1), decoded)) {
      return false;
    }
    comparison.add_record(decoded.headers, batch.packets[index].timestamp);
    return !comparison.is_finished();
  };
  TRAFMAT_TRY(visit_records(input, add_record));
  comparison.finish_input();
  return {};
}

// Release 0.3.0 also hashed the records of samples, whose headers depend on earlier captures.
Status compare_sample_records(const AnonymizationKey& key, const RereadableInput& input,
                              std::span<CursorMatch> matches) {
  std::multimap<std::uint64_t, CursorMatch*> undecided;  // By record count.
  for (CursorMatch& match : matches) {
    if (match.cursor->record_digest() != 0) {
      undecided.emplace(match.cursor->record_count(), &match);
    }
  }
  if (undecided.empty()) {
    return {};
  }
  std::uint64_t record_count = 0;
  std::uint64_t hash = 0;
  return visit_records(input, [&](const RecordBatch& batch, std::size_t index) {
    const CapturedPacket& packet = batch.packets[index];
    hash = XXH3_64bits_withSeed(packet.bytes.data(), packet.bytes.size(), hash + packet.timestamp);
    ++record_count;
    while (auto entry = undecided.extract(record_count)) {
      const AesKey digest = derive_key(key, {reinterpret_cast<const char*>(&hash), sizeof(hash)});
      if (load_unaligned<std::uint64_t>(digest.data()) == entry.mapped()->cursor->record_digest()) {
        entry.mapped()->record_count = record_count;
      }
    }
    return !undecided.empty();
  });
}

// Returns the longest first.
std::vector<CursorMatch*> list_unverified(std::span<CursorMatch> matches) {
  std::vector<CursorMatch*> unverified;
  for (CursorMatch& match : matches) {
    if (!match.record_count) {
      unverified.push_back(&match);
    }
  }
  std::ranges::sort(unverified, std::greater{},
                    [](const CursorMatch* match) { return match->cursor->header_count(); });
  return unverified;
}

}  // namespace

Status verify_cursors(const AnonymizationKey& cursor_key, const RereadableInput& input,
                      std::span<CursorMatch> matches) {
  if (has_samples(input.format)) {
    TRAFMAT_TRY(compare_sample_records(cursor_key, input, matches));
  }
  std::set<Decoding> tried_decodings;
  for (const CursorMatch* match : list_unverified(matches)) {
    for (const Decoding& decoding : list_decodings(*match->cursor, input)) {
      if (!match->record_count && tried_decodings.insert(decoding).second) {
        TRAFMAT_TRY(compare_headers(input, decoding, {cursor_key, list_unverified(matches)}));
      }
    }
  }
  return {};
}

Result<PacketLoss> read_stated_loss(const RereadableInput& input, const CursorMatch& match) {
  if (input.format == InputFormat::kHdr) {
    return PacketLoss{};
  }
  // Only such a cursor tells how much of the loss after its last record was stated.
  const bool has_trailing_loss = !match.cursor->decoding_steps().empty();
  const std::uint64_t offset_end = match.record_count.value_or(0) + (has_trailing_loss ? 0 : 1);
  PacketLoss loss{has_trailing_loss ? match.cursor->trailing_lost_packet_count() : 0};
  std::uint64_t offset = 0;
  TRAFMAT_TRY(visit_batches(input, [&](const RecordBatch& batch) {
    loss += batch.loss;
    offset += batch.get_record_count();
    return offset < offset_end;
  }));
  return loss;
}

Result<std::string> read_decoder_state(const RereadableInput& input, std::uint64_t record_count) {
  TRAFMAT_ASSIGN(const std::unique_ptr<RecordDecoder> decoder,
                 RecordDecoder::create(input.format, input.options, input.decoder_state));
  decoder->begin_input({});
  HeaderBatch decoded;
  bool is_decoded = true;
  TRAFMAT_TRY(visit_records(input, [&](const RecordBatch& batch, std::size_t index) {
    is_decoded = decoder->decode_records(batch.packets.subspan(index, 1), decoded).ok();
    decoded.clear_headers();
    return is_decoded && --record_count != 0;
  }));
  is_decoded = is_decoded && decoder->finish_input(/*is_continued=*/false, decoded).ok();
  return is_decoded ? decoder->serialize_state() : "";
}

}  // namespace trafmat
