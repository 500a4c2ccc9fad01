#include "block/frame_builder.h"

#include <algorithm>
#include <optional>

#include "block/batch_digest.h"
#include "block/block_codec.h"
#include "block/frame_tables.h"
#include "block/link_extraction.h"
#include "block/link_table.h"

namespace trafmat {
namespace {

// Headers that are digested and then counted while they are still in the cache.
constexpr std::size_t kMaxStepSize = LinkTable::kHeaderPrefetchDistance;

// The state of one build_frame call.
class FrameAssembler {
 public:
  FrameAssembler(const FrameBuilder& builder, FeedPosition position, std::size_t header_count)
      : crypto_pan_(builder.get_crypto_pan()),
        sequence_end_(position.sequence + header_count),
        block_begin_(position.valid_offset),
        frame_{.key_fingerprint = builder.get_key_fingerprint(),
               .sequences = {position.sequence, position.sequence},
               .valid = {position.valid_offset, position.valid_offset}} {}

  void add_batch(HeaderSpan batch, BatchDigester::Stream digest_stream) {
    const std::uint64_t first_sequence = frame_.sequences.end;
    while (!batch.empty()) {
      const std::size_t slice_space =
          get_next_window_boundary(frame_.valid.end, kMinLevel) - frame_.valid.end;
      const HeaderSpan headers = batch.first(std::min({batch.size(), slice_space, kMaxStepSize}));
      digest_stream.consume_headers(headers.size());
      add_headers(headers);
      batch = batch.subspan(headers.size());
    }
    frame_.batches.push_back(
        {{first_sequence, frame_.sequences.end}, digest_stream.finish_digest()});
  }

  SharedBytes finish_frame() {
    if (block_begin_ < frame_.valid.end) {
      finish_block();
    }
    ByteWriter writer;
    encode_frame_tables(frame_, writer);
    writer.write_bytes(blocks_.get_bytes());
    return std::move(writer).take_bytes();
  }

 private:
  // `headers` fit into the open slice even if all are valid, so only the last can complete it.
  void add_headers(HeaderSpan headers) {
    const std::uint64_t slice_end = get_next_window_boundary(frame_.valid.end, kMinLevel);
    const std::uint64_t block_end = get_next_window_boundary(frame_.valid.end, kBlockLevel);
    if (!table_) {
      table_.emplace(std::min(block_end - block_begin_, sequence_end_ - frame_.sequences.end));
    }
    table_->add_headers(headers, get_slice_index({block_begin_, block_end}, frame_.valid.end),
                        frame_.status_counts);
    frame_.sequences.end += headers.size();
    frame_.valid.end = frame_.valid.begin + frame_.status_counts[0];
    if (frame_.valid.end == slice_end) {
      frame_.boundary_sequences.push_back(frame_.sequences.end);
    }
    if (frame_.valid.end == block_end) {
      finish_block();
    }
  }

  void finish_block() {
    const BlockLinks links =
        extract_links(std::exchange(table_, std::nullopt).value().take_entries(), &crypto_pan_);
    blocks_.write_section([&] { encode_block(links, {block_begin_, frame_.valid.end}, blocks_); });
    block_begin_ = frame_.valid.end;
  }

  const CryptoPan& crypto_pan_;
  std::uint64_t sequence_end_;
  std::uint64_t block_begin_;
  FrameView frame_;  // The tables of the headers added so far.
  std::optional<LinkTable> table_;
  ByteWriter blocks_;
};

}  // namespace

FrameBuilder::FrameBuilder(const AnonymizationKey& key)
    : key_fingerprint_(compute_key_fingerprint(key)),
      crypto_pan_(key),
      digester_(std::make_unique<BatchDigester>(key)) {}

FrameBuilder::~FrameBuilder() = default;

SharedBytes FrameBuilder::build_frame(FeedPosition position,
                                      std::span<const HeaderSpan> batches) const {
  TRAFMAT_CHECK(!batches.empty() && batches.size() <= kMaxFrameBatchCount, "batch_count={}",
                batches.size());
  std::size_t header_count = 0;
  for (const HeaderSpan batch : batches) {
    TRAFMAT_CHECK(!batch.empty() && batch.size() <= kMaxBatchHeaderCount, "batch header_count={}",
                  batch.size());
    header_count += batch.size();
  }
  TRAFMAT_CHECK(header_count <= kMaxFrameHeaderCount, "frame header_count={}", header_count);

  FrameAssembler assembler(*this, position, header_count);
  for (const HeaderSpan batch : batches) {
    assembler.add_batch(batch, BatchDigester::Stream(*digester_, batch));
  }
  return assembler.finish_frame();
}

BatchDigest FrameBuilder::compute_batch_digest(HeaderSpan batch) const {
  return BatchDigester::Stream(*digester_, batch).finish_digest();
}

LayerPtr aggregate_headers(HeaderSpan headers, const CryptoPan* crypto_pan) {
  TRAFMAT_CHECK(headers.size() <= get_window_size(kBlockLevel), "header_count={}", headers.size());
  LinkTable table(headers.size());
  StatusCounts status_counts{};
  table.add_headers(headers, 0, status_counts);
  return make_layer(extract_links(std::move(table).take_entries(), crypto_pan).get_links());
}

}  // namespace trafmat
