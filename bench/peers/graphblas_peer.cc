// Usage: graphblas_peer LEVEL OUTPUT_FILE INPUT_FILE...
//
// Summarizes merged windows with SuiteSparse:GraphBLAS on one thread. compare.py describes the
// arguments and the output.
extern "C" {
#include <GraphBLAS.h>
}

#include <sys/resource.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>
#include <numeric>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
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

Window add_windows(const Window& first, const Window& second) {
  return {add_matrices(first.matrix, second.matrix),
          add_matrices(first.transpose, second.transpose)};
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
    window = add_windows(first, summarize_windows(feeds, level - 1, (2 * index) + 1));
  }
  print_summary(window);
  return window;
}

void write_window(const Window& window, const char* path) {
  std::ofstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  GrB_Descriptor descriptor = nullptr;
  check_info(GrB_Descriptor_new(&descriptor));
  check_info(GxB_Desc_set(descriptor, GxB_COMPRESSION, GxB_COMPRESSION_LZ4));
  for (GrB_Matrix matrix : {window.matrix.get(), window.transpose.get()}) {
    void* blob = nullptr;
    GrB_Index size = 0;
    check_info(GxB_Matrix_serialize(&blob, &size, matrix, descriptor));
    file.write(reinterpret_cast<const char*>(&size), sizeof(size));
    file.write(static_cast<const char*>(blob), static_cast<std::streamsize>(size));
    std::free(blob);
  }
  GrB_Descriptor_free(&descriptor);
}

Window read_window(const char* path) {
  std::ifstream file(path, std::ios::binary);
  file.exceptions(std::ios::failbit);
  const auto read_matrix = [&] {
    GrB_Index size = 0;
    file.read(reinterpret_cast<char*>(&size), sizeof(size));
    std::vector<char> blob(size);
    file.read(blob.data(), std::ssize(blob));
    GrB_Matrix matrix = nullptr;
    check_info(GrB_Matrix_deserialize(&matrix, GrB_UINT64, blob.data(), size));
    return Matrix(matrix);
  };
  return {read_matrix(), read_matrix()};
}

// Prints the user and system seconds that `summarize` takes, and returns its result.
Window measure_cpu_time(const auto& summarize) {
  rusage start{};
  rusage end{};
  getrusage(RUSAGE_SELF, &start);
  Window window = summarize();
  getrusage(RUSAGE_SELF, &end);
  const auto to_seconds = [](timeval time) { return time.tv_sec + (time.tv_usec / 1e6); };
  std::cout << '[' << to_seconds(end.ru_utime) - to_seconds(start.ru_utime) << ','
            << to_seconds(end.ru_stime) - to_seconds(start.ru_stime) << "]\n";
  return window;
}

Window summarize_feeds(int level, std::span<char*> paths) {
  std::vector<std::vector<PacketHeader>> feeds;
  for (const char* path : paths) {
    feeds.push_back(read_valid_headers(path, get_window_size(level)));
  }
  return measure_cpu_time([&] { return summarize_windows(feeds, level, 0); });
}

Window summarize_halves(const Window& first, const Window& second) {
  return measure_cpu_time([&] {
    Window window = add_windows(first, second);
    print_summary(window);
    return window;
  });
}

void run_peer(int level, const char* output_path, std::span<char*> paths) {
  check_info(GrB_init(GrB_NONBLOCKING));
  check_info(GxB_Global_Option_set(GxB_GLOBAL_NTHREADS, 1));
  const Window window =
      std::string_view(paths.front()).ends_with(".hdr")
          ? summarize_feeds(level, paths)
          : summarize_halves(read_window(paths.front()), read_window(paths.back()));
  if (level < kMaxLevel) {
    write_window(window, output_path);
  }
}

}  // namespace
}  // namespace trafmat

int main(int argc, char** argv) {
  if (argc < 4) {
    std::cerr << "usage: graphblas_peer LEVEL OUTPUT_FILE INPUT_FILE...\n";
    return 2;
  }
  trafmat::run_peer(std::stoi(argv[1]), argv[2], std::span(argv, argc).subspan(3));
}
