#include "query/explore/matrix_export.h"

#include <boost/json/value.hpp>

#include "common/service_context.h"
#include "matrix/packed_builder.h"
#include "query/explore/layer_link_reader.h"
#include "support/reference_matrix.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

// Divides even a small matrix into many pages and jobs.
constexpr std::size_t kSmallMemoryLimit = std::size_t{8} << 20;

struct StringSink final : ExportSink {
  void set_size(const ExportSize& stated_size) override { size = stated_size; }

  Task<Status> write_part(SharedBytes part) override {
    if (text.size() >= capacity) {
      co_return make_error(ErrorCode::kDiskFull, "the sink is full");
    }
    text += as_string_view(part.span());
    max_part_bytes = std::max(max_part_bytes, part.size());
    co_return Status{};
  }

  std::size_t capacity = SIZE_MAX;
  ExportSize size;
  std::string text;
  std::size_t max_part_bytes = 0;
};

Status export_layers(const std::vector<LayerPtr>& layers, const ExportOptions& options,
                     StringSink& sink, std::size_t memory_limit = kSmallMemoryLimit) {
  ServiceContext context(1, 3, memory_limit);
  const auto run_export = [&]() -> Task<Status> {
    const JobContext jobs{context.workers, context.memory, Priority::kQuery};
    TRAFMAT_CO_ASSIGN(const auto reader,
                      co_await open_layer_reader(layers, options.selection, jobs));
    co_return co_await export_matrix(*reader, options.format, {}, jobs, sink);
  };
  Status status = context.runtime.run_blocking(run_export());
  EXPECT_EQ(context.memory.get_used_bytes(), 0);
  return status;
}

std::string format_expected_mtx(const reference::Links& links, const LinkSelection& selection) {
  reference::Links selected;
  for (const auto& [key, count] : links) {
    const std::uint32_t source = get_source(key);
    const std::uint32_t destination = get_destination(key);
    if (selection.source_filter.accepts(source) &&
        selection.destination_filter.accepts(destination)) {
      const LinkKey swapped_key =
          make_link_key(__builtin_bswap32(source), __builtin_bswap32(destination));
      selected.emplace_back(selection.swaps_bytes ? swapped_key : key, count);
    }
  }
  selected = reference::sum_links(selected);
  std::string text =
      fmt::format("%%MatrixMarket matrix coordinate integer general\n4294967296 4294967296 {}\n",
                  selected.size());
  for (const auto& [key, count] : selected) {
    text += fmt::format("{} {} {}\n", (key >> 32) + 1, (key & UINT32_MAX) + 1, count);
  }
  return text;
}

LayerPtr make_row_layer(std::uint32_t link_count) {
  LayerBuilder builder;
  for (std::uint32_t destination = 0; destination < link_count; ++destination) {
    builder.append_link(make_link_key(5, destination), 1);
  }
  return builder.finish_layer();
}

TEST(MatrixExportTest, MatchesTheReferenceForEveryShapeFilterAndByteOrder) {
  std::mt19937_64 random(1);
  for (const reference::Shape shape : reference::kShapes) {
    std::vector<LayerPtr> layers = reference::generate_layers(shape, 6, 150'000, random);
    const reference::Links links = reference::list_links(layers);
    std::transform(layers.begin(), layers.begin() + 3, layers.begin(), pack_layer);
    const AddressFilter filter = reference::generate_filter(links, random);
    for (const LinkSelection& selection : std::vector<LinkSelection>{
             {}, {filter, {}}, {{}, filter}, {{}, {}, true}, {filter, {}, true}}) {
      StringSink sink;
      ASSERT_OK(export_layers(layers, {ExportFormat::kMtx, selection}, sink));
      EXPECT_TRUE(sink.text == format_expected_mtx(links, selection)) << static_cast<int>(shape);
    }
  }
}

TEST(MatrixExportTest, BytesDoNotDependOnLayersOrPageSize) {
  std::mt19937_64 random(2);
  // Under kSmallMemoryLimit, the PageCache holds only part of this matrix.
  const auto layers = reference::generate_layers(reference::Shape::kScan, 4, 400'000, random);
  const LayerPtr sum = reference::build_layer(reference::sum_links(reference::list_links(layers)));
  for (const ExportFormat format : {ExportFormat::kCsv, ExportFormat::kTable, ExportFormat::kJson,
                                    ExportFormat::kGrb, ExportFormat::kLinks}) {
    StringSink many_pages;
    StringSink one_page;
    ASSERT_OK(export_layers(layers, {format}, many_pages));
    ASSERT_OK(export_layers({sum}, {format}, one_page, SIZE_MAX));
    EXPECT_LT(many_pages.max_part_bytes * 4, one_page.max_part_bytes);
    EXPECT_TRUE(many_pages.text == one_page.text) << get_format_info(format).name;
  }
}

TEST(MatrixExportTest, CountsAbove32BitsAndExtremeAddressesAreExact) {
  const LayerPtr layer = reference::build_layer({{0, 1}, {7, 4'000'000'000}, {UINT64_MAX, 2}});
  StringSink sink;
  ASSERT_OK(export_layers({layer, layer, layer}, {ExportFormat::kCsv}, sink));
  EXPECT_EQ(sink.text,
            "source,destination,packets\n0.0.0.0,0.0.0.0,3\n0.0.0.0,0.0.0.7,12000000000\n"
            "255.255.255.255,255.255.255.255,6\n");
}

TEST(MatrixExportTest, SwappedExtremeAddressesAreExactForEveryLinkCount) {
  const LinkSelection selection{.swaps_bytes = true};
  reference::Links links = {{0, 1}, {UINT64_MAX, 3'000'000'000}};
  for (LinkKey key = 1; key < 70; ++key) {
    const LayerPtr layer = reference::build_layer(links);
    StringSink sink;
    ASSERT_OK(export_layers({layer, layer}, {ExportFormat::kMtx, selection}, sink));
    EXPECT_EQ(sink.text,
              format_expected_mtx(reference::list_links(std::vector{layer, layer}), selection));
    links.insert(links.end() - 1, {key, key});
  }
}

TEST(MatrixExportTest, LargeRowIsWrittenInBoundedParts) {
  StringSink sink;
  ASSERT_OK(export_layers({make_row_layer(1'000'000)}, {ExportFormat::kCsv}, sink));
  EXPECT_EQ(std::ranges::count(sink.text, '\n'), 1'000'001);
  EXPECT_LT(sink.max_part_bytes, kSmallMemoryLimit / 32);
  EXPECT_NEAR(sink.size.estimated_bytes, sink.text.size(), 0.1 * sink.text.size());
}

TEST(MatrixExportTest, CancelledReadDoesNotFailTheNextOne) {
  ServiceContext context(1, 1, kSmallMemoryLimit);
  const JobContext jobs{context.workers, context.memory, Priority::kQuery};
  const auto reader =
      context.runtime.run_blocking(open_layer_reader({make_row_layer(100)}, {}, jobs));
  ASSERT_OK(reader);
  const WorkContextPtr cancelled = WorkContext::create({.is_cancelled = true});
  EXPECT_FALSE(
      context.runtime.run_blocking(run_in_context(cancelled, (*reader)->read_links({}))).ok());
  const auto layers = context.runtime.run_blocking((*reader)->read_links({}));
  ASSERT_OK(layers);
  EXPECT_EQ(count_stored_links(*layers), 100);
}

TEST(MatrixExportTest, SinkErrorEndsTheExport) {
  StringSink sink;
  sink.capacity = 100'000;
  const Status status = export_layers({make_row_layer(100'000)}, {ExportFormat::kGrb}, sink);
  EXPECT_EQ(status.error().code, ErrorCode::kDiskFull);
}

TEST(MatrixExportTest, SwappedCopyAboveItsLimitIsRefusedBeforeAnyOutput) {
  StringSink sink;
  const Status status =
      export_layers({make_row_layer(200'000)}, {ExportFormat::kGrb, {.swaps_bytes = true}}, sink);
  EXPECT_EQ(status.error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(sink.text, "");
}

}  // namespace
}  // namespace trafmat
