#include "block/frame/frame_assembler.h"

#include <algorithm>
#include <utility>

#include "block/frame/batch_digest.h"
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
             .valid = {position.valid_offset, position.valid_offset}},
      table_(std::min(options.max_header_count, get_window_size(kBlockLevel))) {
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
  if (!frame_.batches.empty() && batch.size() >= kMinReloadBatchSize &&
      Clock::now() > last_batch_time_ + kTableEvictionTime) {
    table_.load_slots();
  }
  BatchDigester::Stream digest_stream(builder_.get_digester(), batch);
  const std::uint64_t first_sequence = frame_.sequences.end;
  const BatchDigest details_digest = builder_.compute_details_digest(details);
  if (!details.empty()) {
    TRAFMAT_CHECK(details.size() == batch.size(), "detail_count={}", details.size());
    add_details(batch, details);
  }
  while (!batch.empty()) {
    const std::size_t slice_space =
        get_next_window_boundary(frame_.valid.end, kMinLevel) - frame_.valid.end;
    const HeaderSpan headers = batch.first(std::min({batch.size(), slice_space, kMaxStepSize}));
    digest_stream.consume_headers(headers.size());
    add_headers(headers);
    batch = batch.subspan(headers.size());
  }
  frame_.batches.push_back({{first_sequence, frame_.sequences.end},
                            combine_digests(digest_stream.finish_digest(), details_digest)});
  last_batch_time_ = Clock::now();
}

std::vector<SharedBytes> FrameAssembler::finish_frame(BlockLayout layout,
                                                      const TileSplitter* splitter,
                                                      std::size_t min_split_bytes) && {
  TRAFMAT_CHECK(!frame_.batches.empty());
  if (fragment_begin_ < frame_.valid.end) {
    complete_fragment();
  }
  if (!encoder_) {
    encoder_.emplace(builder_.get_crypto_pan(), FrameEncoding{layout, splitter, min_split_bytes});
  }
  pass_counted_fragments();
  std::vector<SharedBytes> outputs = std::move(*encoder_).finish_frame(frame_);
  if (volume_) {
    append_volume_sections(options_.eager_encoding ? options_.eager_encoding->splitter : splitter,
                           outputs);
  }
  return outputs;
}

// A pass of its own, so that its table and that of the links do not evict each other.
void FrameAssembler::add_details(HeaderSpan headers, DetailSpan details) {
  if (!volume_) {
    volume_.emplace(frame_.valid.begin, options_.max_header_count);
  }
  for (std::uint64_t offset = frame_.valid.end; !headers.empty();) {
    const std::size_t size =
        std::min(headers.size(), get_next_window_boundary(offset, kMinLevel) - offset);
    offset += volume_->add_packets(headers.first(size), details.first(size), offset);
    headers = headers.subspan(size);
    details = details.subspan(size);
  }
}

void FrameAssembler::append_volume_sections(const TileSplitter* splitter,
                                            std::vector<SharedBytes>& outputs) {
  const bool is_split = outputs.size() > 1;
  auto output = outputs.begin() + (is_split ? 1 : 0);
  for (const std::vector<SharedBytes>& tables : std::move(*volume_).finish_tables(
           frame_.valid.end, &builder_.get_crypto_pan(), is_split ? splitter : nullptr)) {
    *output = append_volume_section(output->span(), tables);
    ++output;
  }
}

// `headers` fit into the open slice even if all are valid, so only the last can complete it.
void FrameAssembler::add_headers(HeaderSpan headers) {
  const std::uint64_t slice_end = get_next_window_boundary(frame_.valid.end, kMinLevel);
  const std::uint64_t fragment_end = get_next_window_boundary(frame_.valid.end, kBlockLevel);
  if (encoder_ && fragment_begin_ == frame_.valid.end) {
    encoder_->encode_held_fragments();
  }
  table_.add_headers(headers, get_slice_index({fragment_begin_, fragment_end}, frame_.valid.end),
                     frame_.status_counts);
  frame_.sequences.end += headers.size();
  frame_.valid.end = frame_.valid.begin + frame_.status_counts[0];
  if (frame_.valid.end == slice_end) {
    frame_.boundary_sequences.push_back(frame_.sequences.end);
    frame_.boundary_skipped_counts.push_back(SkippedCounts::from_statuses(frame_.status_counts));
  }
  if (frame_.valid.end == fragment_end) {
    complete_fragment();
  }
}

void FrameAssembler::complete_fragment() {
  counted_fragments_.push_back(
      {{std::exchange(fragment_begin_, frame_.valid.end), frame_.valid.end},
       table_.take_packets()});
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
