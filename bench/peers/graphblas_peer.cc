// Usage: graphblas_peer MAX_LEVEL FEED_FILE...
//
// Summarizes every merged window of levels 17 to MAX_LEVEL with SuiteSparse:GraphBLAS on one
// thread. Prints one JSON array per window in sealing order, then the CPU seconds without loading.
extern "C" {
#include <GraphBLAS.h>
}

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>
#include <numeric>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "common/cut.h"
#include "common/packet_header.h"
#include "common/summary.h"

namespace trafmat {
namespace {

constexpr GrB_Index kDimension = GrB_Index{1} << 32;
// Adding 2^kDegreeShift to each entry lets one reduction sum both packets and degrees.
constexpr int kDegreeShift = 34;

using Matrix = std::unique_ptr<std::remove_pointer_t<GrB_Matrix>,
                               decltype([](GrB_Matrix matrix) { GrB_Matrix_free(&matrix); })>;

void check_info(GrB_Info info) {
  if (info != GrB_SUCCESS) {
    throw std::runtime_error("GraphBLAS failed with info=" + std::to_string(info));
  }
}

Matrix make_matrix() {
  GrB_Matrix matrix = nullptr;
  check_info(GrB_Matrix_new(&matrix, GrB_UINT64, kDimension, kDimension));
  return Matrix(matrix);
}

std::vector<PacketHeader> read_valid_headers(const char* path, std::size_t count) {
  std::ifstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit);
  std::vector<PacketHeader> headers(count);
  for (PacketHeader& header : headers) {
    do {
      file.read(reinterpret_cast<char*>(&header), sizeof(header));
    } while (header.status != 0);
  }
  return headers;
}

Matrix build_matrix(std::span<const PacketHeader> headers) {
  std::vector<GrB_Index> rows(headers.size());
  std::vector<GrB_Index> columns(headers.size());
  const std::vector<std::uint64_t> ones(headers.size(), 1);
  for (std::size_t index = 0; index < headers.size(); ++index) {
    rows[index] = headers[index].source;
    columns[index] = headers[index].destination;
  }
  Matrix matrix = make_matrix();
  check_info(GrB_Matrix_build_UINT64(matrix.get(), rows.data(), columns.data(), ones.data(),
                                     headers.size(), GrB_PLUS_UINT64));
  return matrix;
}

Matrix add_matrices(const Matrix& left, const Matrix& right) {
  Matrix sum = make_matrix();
  check_info(GrB_Matrix_eWiseAdd_BinaryOp(sum.get(), nullptr, nullptr, GrB_PLUS_UINT64, left.get(),
                                          right.get(), nullptr));
  return sum;
}

Matrix sum_feeds(std::span<const std::vector<PacketHeader>> feeds, OffsetRange range) {
  if (feeds.size() == 1) {
    return build_matrix(std::span(feeds[0]).subspan(range.begin, range.size()));
  }
  return add_matrices(sum_feeds(feeds.first(feeds.size() / 2), range),
                      sum_feeds(feeds.subspan(feeds.size() / 2), range));
}

// Prints the highest packet counts, then the highest degrees, of the rows of `matrix`.
void print_top_values(const Matrix& matrix) {
  const Matrix marked = make_matrix();
  check_info(GrB_Matrix_apply_BinaryOp2nd_UINT64(marked.get(), nullptr, nullptr, GrB_PLUS_UINT64,
                                                 matrix.get(), std::uint64_t{1} << kDegreeShift,
                                                 nullptr));
  GrB_Vector totals = nullptr;
  check_info(GrB_Vector_new(&totals, GrB_UINT64, kDimension));
  check_info(GrB_Matrix_reduce_Monoid(totals, nullptr, nullptr, GrB_PLUS_MONOID_UINT64,
                                      marked.get(), nullptr));
  GrB_Index count = 0;
  check_info(GrB_Vector_nvals(&count, totals));
  std::vector<std::uint64_t> values(count);
  check_info(GrB_Vector_extractTuples_UINT64(nullptr, values.data(), &count, totals));
  GrB_Vector_free(&totals);
  for (const int shift : {0, kDegreeShift}) {
    const auto get_metric = [shift](std::uint64_t value) {
      return (value >> shift) % (std::uint64_t{1} << kDegreeShift);
    };
    const std::span top = std::span(values).first(std::min<std::size_t>(count, kDefaultTopCount));
    std::ranges::partial_sort(values, values.begin() + std::ssize(top), std::greater(), get_metric);
    for (const std::uint64_t value : top) {
      std::cout << ',' << get_metric(value);
    }
  }
}

// Cascading the transpose as well is faster than sorting every window by column.
struct Window {
  Matrix matrix;
  Matrix transpose;
};

void print_summary(const Window& window) {
  GrB_Index link_count = 0;
  std::uint64_t max_link_packets = 0;
  check_info(GrB_Matrix_nvals(&link_count, window.matrix.get()));
  check_info(GrB_Matrix_reduce_UINT64(&max_link_packets, nullptr, GrB_MAX_MONOID_UINT64,
                                      window.matrix.get(), nullptr));
  std::cout << '[' << link_count << ',' << max_link_packets;
  print_top_values(window.matrix);
  print_top_values(window.transpose);
  std::cout << "]\n";
}

Window summarize_windows(std::span<const std::vector<PacketHeader>> feeds, int level,
                         std::uint64_t index) {
  Window window;
  if (level == kMinLevel) {
    window = {sum_feeds(feeds, get_window_range(level, index)), make_matrix()};
    check_info(
        GrB_transpose(window.transpose.get(), nullptr, nullptr, window.matrix.get(), nullptr));
  } else {
    const Window first = summarize_windows(feeds, level - 1, 2 * index);
    const Window second = summarize_windows(feeds, level - 1, (2 * index) + 1);
    window = {add_matrices(first.matrix, second.matrix),
              add_matrices(first.transpose, second.transpose)};
  }
  print_summary(window);
  return window;
}

void run_peer(int max_level, std::span<char*> paths) {
  std::vector<std::vector<PacketHeader>> feeds;
  for (const char* path : paths) {
    feeds.push_back(read_valid_headers(path, get_window_size(max_level)));
  }
  check_info(GrB_init(GrB_NONBLOCKING));
  check_info(GxB_Global_Option_set(GxB_GLOBAL_NTHREADS, 1));
  const std::clock_t start = std::clock();
  summarize_windows(feeds, max_level, 0);
  std::cout << static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC << '\n';
}

}  // namespace
}  // namespace trafmat

int main(int argc, char** argv) {
  if (argc < 3) {
    std::cerr << "usage: graphblas_peer MAX_LEVEL FEED_FILE...\n";
    return 2;
  }
  trafmat::run_peer(std::stoi(argv[1]), std::span(argv, argc).subspan(2));
}
