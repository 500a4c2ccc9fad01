#include "block/frame/frame_assembler.h"

#include <algorithm>
#include <utility>

#include "block/frame/detailed_digest.h"
#include "block/volume/volume_section.h"

namespace trafmat {
namespace {

// Headers that are digested and then counted while they are still in the cache.
constexpr std::size_t kMaxStepSize = kHeaderPrefetchDistance;

// After this long without a batch, other work has probably evicted the table from the cache.
constexpr Duration kTableEvictionTime = std::chrono::microseconds(200);
constexpr std::size_t kMinReloadBatchSize = 1024;

}  // namespace

FrameAssembler::FrameAssembler(const FrameBuilder& builder, FeedPosition position, Options options)
    : builder_(builder),
      options_(options),
      fragment_begin_(position.valid_offset),
      frame_{.key_fingerprint = builder.get_key_fingerprint(),
             .sequences = {position.sequence, position.sequence},
             .valid = {position.valid_offset, position.valid_offset}} {
  TRAFMAT_CHECK(options.max_header_count <= kMaxFrameHeaderCount, "frame header_count={}",
                options.max_header_count);
  if (options.eager_encoding) {
    encoder_.emplace(builder.get_crypto_pan(), *options.eager_encoding);
  }
}

void FrameAssembler::add_batch(HeaderSpan batch, DetailSpan details) {
  TRAFMAT_CHECK(!batch.empty() && batch.size() <= kMaxBatchHeaderCount &&
                    frame_.sequences.size() + batch.size() <= options_.max_header_count &&
                    frame_.batches.size() < kMaxFrameBatchCount,
                "batch_index={} has header_count={}", frame_.batches.size(), batch.size());
  if (frame_.batches.empty() && details.empty()) {
    table_.emplace(std::min(options_.max_header_count, get_window_size(kBlockLevel)));
  } else if (table_ && batch.size() >= kMinReloadBatchSize &&
             Clock::now() > last_batch_time_ + kTableEvictionTime) {
    table_->load_slots();
  }
  DetailedDigestStream digest_stream(builder_.get_digester(), batch, details);
  const std::uint64_t first_sequence = frame_.sequences.end;
  if (!details.empty()) {
    TRAFMAT_CHECK(details.size() == batch.size(), "detail_count={}", details.size());
    if (!volume_) {
      volume_.emplace(frame_.valid.begin, options_.max_header_count);
    }
  }
  while (!batch.empty()) {
    const std::size_t slice_space =
        get_next_window_boundary(frame_.valid.end, kMinLevel) - frame_.valid.end;
    const HeaderSpan headers = batch.first(std::min({batch.size(), slice_space, kMaxStepSize}));
    digest_stream.consume_headers(headers.size());
    add_headers(headers, slice_details(details, 0, headers.size()));
    details = slice_details(details, headers.size());
    batch = batch.subspan(headers.size());
  }
  frame_.batches.push_back({{first_sequence, frame_.sequences.end}, digest_stream.finish_digest()});
  last_batch_time_ = Clock::now();
}

std::vector<SharedBytes> FrameAssembler::finish_frame(BlockLayout layout,
                                                      const TileSplitter* splitter,
                                                      std::size_t min_split_bytes) && {
  TRAFMAT_CHECK(!frame_.batches.empty());
  if (table_ && fragment_begin_ < frame_.valid.end) {
    complete_fragment();
  }
  if (!encoder_) {
    encoder_.emplace(builder_.get_crypto_pan(), FrameEncoding{layout, splitter, min_split_bytes});
  }
  pass_counted_fragments();
  const auto finish_tables = [&](const TileSplitter* parts, const VolumeBuilder::LinkSink& sink) {
    return std::move(*volume_).finish_tables(frame_.valid.end, &builder_.get_crypto_pan(), parts,
                                             sink);
  };
  std::vector<std::vector<SharedBytes>> tables;
  if (!table_) {
    tables = finish_tables(encoder_->choose_parts(volume_->count_partial_sums()),
                           std::bind_front(&FrameEncoder::add_links, &*encoder_));
  }
  std::vector<SharedBytes> outputs = std::move(*encoder_).finish_frame(frame_);
  const bool is_split = outputs.size() > 1;
  if (table_ && volume_) {
    splitter = options_.eager_encoding ? options_.eager_encoding->splitter : splitter;
    tables = finish_tables(is_split ? splitter : nullptr, nullptr);
  }
  for (auto output = outputs.begin() + (is_split ? 1 : 0);
       std::vector<SharedBytes> & part : tables) {
    *output = append_volume_section(output->span(), std::exchange(part, {}));
    ++output;
  }
  return outputs;
}

// `headers` fit into the open slice even if all are valid, so only the last can complete it.
void FrameAssembler::add_headers(HeaderSpan headers, DetailSpan details) {
  const std::uint64_t slice_end = get_next_window_boundary(frame_.valid.end, kMinLevel);
  const std::uint64_t fragment_end = get_next_window_boundary(frame_.valid.end, kBlockLevel);
  if (table_ && encoder_ && fragment_begin_ == frame_.valid.end) {
    encoder_->encode_held_fragments();
  }
  if (table_) {
    table_->add_headers(headers, get_slice_index({fragment_begin_, fragment_end}, frame_.valid.end),
                        frame_.status_counts);
  }
  if (!table_ || !details.empty()) {
    StatusCounts repeated_counts{};
    volume_->add_packets(headers, details, frame_.valid.end,
                         table_ ? repeated_counts : frame_.status_counts);
  }
  frame_.sequences.end += headers.size();
  frame_.valid.end = frame_.valid.begin + frame_.status_counts[0];
  if (frame_.valid.end == slice_end) {
    frame_.boundary_sequences.push_back(frame_.sequences.end);
    frame_.boundary_skipped_counts.push_back(SkippedCounts::from_statuses(frame_.status_counts));
  }
  if (table_ && frame_.valid.end == fragment_end) {
    complete_fragment();
  }
}

void FrameAssembler::complete_fragment() {
  counted_fragments_.push_back(
      {{std::exchange(fragment_begin_, frame_.valid.end), frame_.valid.end},
       table_->take_packets()});
  pass_counted_fragments();
}

// Does nothing until the encoding is known.
void FrameAssembler::pass_counted_fragments() {
  if (!encoder_) {
    return;
  }
  for (CountedFragment& fragment : std::exchange(counted_fragments_, {})) {
    encoder_->add_fragment(std::move(fragment));
  }
}

}  // namespace trafmat
