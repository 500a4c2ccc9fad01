#include "block/frame/frame_builder.h"

#include "block/aggregation/link_table.h"
#include "block/extraction/block_extractor.h"
#include "block/frame/batch_digest.h"
#include "block/frame/detailed_digest.h"
#include "block/frame/frame_assembler.h"

namespace trafmat {

FrameBuilder::FrameBuilder(const AnonymizationKey& key)
    : key_fingerprint_(compute_key_fingerprint(key)),
      crypto_pan_(key),
      digester_(std::make_unique<BatchDigester>(key)) {}

FrameBuilder::~FrameBuilder() = default;

SharedBytes FrameBuilder::build_frame(FeedPosition position,
                                      std::span<const HeaderSpan> batches) const {
  return build_frame(position, batches, nullptr, 0).front();
}

std::vector<SharedBytes> FrameBuilder::build_frame(FeedPosition position,
                                                   std::span<const HeaderSpan> batches,
                                                   const TileSplitter* splitter,
                                                   std::size_t min_split_bytes,
                                                   std::span<const DetailSpan> details) const {
  const FrameEncoding encoding{BlockLayout::kPairedFragments, splitter, min_split_bytes};
  std::size_t header_count = 0;
  for (const HeaderSpan batch : batches) {
    header_count += batch.size();
  }
  FrameAssembler assembler(*this, position,
                           {.max_header_count = header_count, .eager_encoding = encoding});
  for (std::size_t index = 0; index < batches.size(); ++index) {
    assembler.add_batch(batches[index], details.empty() ? DetailSpan() : details[index]);
  }
  return std::move(assembler).finish_frame(encoding.layout, splitter, min_split_bytes);
}

BatchDigest FrameBuilder::compute_batch_digest(HeaderSpan batch, DetailSpan details) const {
  return DetailedDigestStream(*digester_, batch, details).finish_digest();
}

LayerPtr aggregate_headers(HeaderSpan headers, const CryptoPan* crypto_pan, DetailSpan details) {
  TRAFMAT_CHECK(headers.size() <= get_window_size(kBlockLevel), "header_count={}", headers.size());
  LinkTable table(headers.size());
  StatusCounts status_counts{};
  table.add_headers(headers, 0, status_counts);
  std::vector<CountedPackets> packets;
  packets.push_back(table.take_packets());
  BlockExtractor extractor(std::move(packets), crypto_pan, /*splitter=*/nullptr);
  const auto [entries, wide_counts] = extractor.extract_next_part();
  std::vector<std::uint32_t> counts(entries.size);
  for (std::size_t i = 0; i < entries.size; ++i) {
    counts[i] = wide_counts.count_slice_packets(get_fragment_counts(entries.slice_counts[i], 0), 0);
  }
  return attach_volume(make_layer({entries.keys.get(), counts.data(), entries.size}),
                       aggregate_volume(headers, details, crypto_pan));
}

}  // namespace trafmat
