#include "block/frame_builder.h"

#include "block/batch_digest.h"
#include "block/frame_assembler.h"
#include "block/link_extraction.h"
#include "block/link_table.h"

namespace trafmat {

FrameBuilder::FrameBuilder(const AnonymizationKey& key)
    : key_fingerprint_(compute_key_fingerprint(key)),
      crypto_pan_(key),
      digester_(std::make_unique<BatchDigester>(key)) {}

FrameBuilder::~FrameBuilder() = default;

SharedBytes FrameBuilder::build_frame(FeedPosition position,
                                      std::span<const HeaderSpan> batches) const {
  std::size_t header_count = 0;
  for (const HeaderSpan batch : batches) {
    header_count += batch.size();
  }
  FrameAssembler assembler(*this, position,
                           {.max_header_count = header_count, .encodes_eagerly = true});
  for (const HeaderSpan batch : batches) {
    assembler.add_batch(batch);
  }
  return std::move(assembler).finish_frame(BlockLayout::kSingleParts);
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
