#include "query/explore/matrix_export.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <utility>
#include <vector>

#include "matrix/volume.h"
#include "query/explore/graphblas_blob.h"
#include "query/explore/link_encoding.h"
#include "query/explore/ordered_pipeline.h"
#include "query/explore/page_cache.h"

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;
using ByteCounts = std::span<const std::uint64_t>;

constexpr std::size_t kMinBufferedLinkCount = std::size_t{1} << 12;
constexpr std::size_t kMaxBufferedLinkCount = std::size_t{3} << 20;
constexpr std::size_t kMaxPageLinkCount = std::size_t{1} << 17;
constexpr std::size_t kSamplesPerPage = 16;

// Returns consecutive ranges that cover the key space. If there are several, none is empty.
std::vector<KeyRange> plan_pages(std::vector<LinkKey> sample_keys) {
  hwy::Sorter()(sample_keys.data(), sample_keys.size(), hwy::SortAscending());
  std::vector<KeyRange> pages(1);
  for (std::size_t index = kSamplesPerPage; index < sample_keys.size(); index += kSamplesPerPage) {
    pages.back().last = sample_keys[index] - 1;
    pages.push_back({.first = sample_keys[index]});
  }
  return pages;
}

// Reads a matrix in pages, which are key ranges with similar numbers of links, and encodes several
// pages concurrently.
class MatrixWriter {
 public:
  MatrixWriter(LinkReader& reader, JobContext context, ExportSink& sink, bool has_bytes)
      : has_bytes_(has_bytes),
        reader_(reader),
        context_(context),
        sink_(sink),
        cache_(context.memory) {}

  Task<Status> prepare_pages() {
    const std::size_t buffered_link_count =
        std::clamp(context_.memory.get_cluster_limit_bytes() / 16 / kMaxLinkRecordBytes,
                   kMinBufferedLinkCount, kMaxBufferedLinkCount);
    const std::size_t page_link_count = std::min(buffered_link_count / 2, kMaxPageLinkCount);
    TRAFMAT_CO_ASSIGN(LinkIndex index,
                      co_await reader_.build_index(page_link_count / kSamplesPerPage));
    totals_ = index.totals;
    pages_ = co_await context_.workers.run(
        context_.priority, [&] { return plan_pages(std::move(index.sample_keys)); });
    const std::size_t page_bytes =
        std::min(page_link_count, totals_.link_count) * kMaxLinkRecordBytes;
    TRAFMAT_CO_ASSIGN(pipeline_depth_,
                      co_await PipelineDepth::create_adaptive(
                          context_.memory, page_bytes, buffered_link_count / page_link_count));
    co_return Status{};
  }

  Task<Status> write_records(ExportFormat format, boost::json::object description) {
    std::string header = encode_header(format, totals_, std::move(description));
    sink_.set_size({totals_, header.size() + estimate_record_bytes(format)});
    TRAFMAT_CO_TRY(co_await write_text(std::move(header)));
    TRAFMAT_CO_TRY(
        co_await write_pages([format](const Layers& layers, std::size_t page, ByteCounts bytes) {
          return encode_records(format, layers, page == 0, bytes);
        }));
    co_return co_await write_text(encode_footer(format));
  }

  // Reads the pages once to count the rows, and once more for each array.
  Task<Status> write_graphblas_blob() {
    cache_.set_limit_bytes(context_.memory.get_limit_bytes() / 6);
    RowSummary matrix;
    std::vector<RowSummary> preceding;  // By page.
    TRAFMAT_CO_TRY(co_await process_pages<RowSummary>(
        [](const Layers& layers, std::size_t /*page*/, ByteCounts /*bytes*/) {
          return summarize_rows(layers);
        },
        [&](RowSummary rows) -> Task<Status> {
          preceding.push_back(matrix);
          matrix.append_run(rows);
          co_return Status{};
        }));
    std::string header = encode_blob_header(matrix);
    sink_.set_size({totals_, get_blob_size(header)});
    TRAFMAT_CO_TRY(co_await write_text(std::move(header)));
    for (const BlobArray array : kBlobArrays) {
      TRAFMAT_CO_TRY(co_await write_pages([&](const Layers& layers, std::size_t page,
                                              ByteCounts bytes) {
        if (array != BlobArray::kValues || !has_bytes_) {
          return encode_array_part(array, layers, preceding[page]);
        }
        return encode_links(layers, sizeof(std::uint64_t),
                            [next = bytes.data()](char* output, LinkKey, std::uint64_t) mutable {
                              return write_binary(output, *next++);
                            });
      }));
      TRAFMAT_CO_TRY(co_await write_text(encode_array_footer(array, matrix)));
    }
    co_return Status{};
  }

 private:
  // Extrapolates from the records of a sample of page boundaries.
  [[nodiscard]] std::uint64_t estimate_record_bytes(ExportFormat format) const {
    LayerBuilder sample;
    for (std::size_t page = 0; page < pages_.size(); page += pages_.size() / 256 + 1) {
      sample.append_link(pages_[page].last, 1);
    }
    const EncodedLinks records = encode_records(format, Layers{sample.finish_layer()}, false);
    return totals_.link_count * records.bytes.size() / records.totals.link_count;
  }

  Task<Status> write_text(std::string text) {
    return sink_.write_part(SharedBytes::from_string(std::move(text)));
  }

  // Calls `transform(layers, page, byte_counts)` on workers and awaits `consume(result)` in page
  // order.
  template <typename T, typename Transform, typename Consumer>
  Task<Status> process_pages(Transform transform, Consumer consume) {
    const auto read_page = [this, transform](std::size_t page) -> Task<Result<T>> {
      Layers layers = cache_.find_page(page);
      if (layers.empty()) {
        TRAFMAT_CO_ASSIGN(layers, co_await reader_.read_links(pages_[page]));
      }
      co_return co_await context_.workers.run(context_.priority, [&]() -> Result<T> {
        TRAFMAT_ASSIGN(const Layers unpacked, load_key_range(layers, {}));
        Layers sum = consolidate_layers(unpacked);
        TRAFMAT_ASSIGN(const auto byte_counts, read_link_bytes(sum_volumes(unpacked)));
        if (has_bytes_ && !sum.empty()) {
          std::size_t link_count = 0;
          stream_link_sum(sum, LinkOrder::kAny,
                          [&](const LinkBatch& links) { link_count += links.size; });
          if (link_count != byte_counts.size()) {
            return make_error(ErrorCode::kInternal, "a page has {} links, but bytes for {}",
                              link_count, byte_counts.size());
          }
          sum.front() = attach_volume(sum.front(), sum_volumes(unpacked));
        }
        cache_.offer_page(page, sum);
        return transform(sum, page, byte_counts);
      });
    };
    return run_ordered_pipeline<T>(pages_.size(), pipeline_depth_, read_page, consume);
  }

  template <typename Encoder>
  Task<Status> write_pages(Encoder encode_page) {
    LinkTotals written;
    TRAFMAT_CO_TRY(co_await process_pages<EncodedLinks>(encode_page, [&](EncodedLinks links) {
      written += links.totals;
      return sink_.write_part(std::move(links.bytes));
    }));
    if (written.link_count != totals_.link_count || written.packet_count != totals_.packet_count) {
      co_return make_error(ErrorCode::kInternal,
                           "the pages hold {} links and {} packets, but the index has {} and {}",
                           written.link_count, written.packet_count, totals_.link_count,
                           totals_.packet_count);
    }
    co_return Status{};
  }

  const bool has_bytes_;
  LinkReader& reader_;
  JobContext context_;
  ExportSink& sink_;
  PageCache cache_;
  LinkTotals totals_;
  std::vector<KeyRange> pages_;
  PipelineDepth pipeline_depth_{1};
};

}  // namespace

Task<Status> export_matrix(LinkReader& reader, ExportFormat format, boost::json::object description,
                           JobContext context, ExportSink& sink) {
  MatrixWriter writer(reader, context, sink, description.contains("valid_bytes"));
  TRAFMAT_CO_TRY(co_await writer.prepare_pages());
  if (format == ExportFormat::kGrb) {
    co_return co_await writer.write_graphblas_blob();
  }
  co_return co_await writer.write_records(format, std::move(description));
}

}  // namespace trafmat
