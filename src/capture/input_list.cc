#include "capture/input_list.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <functional>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "capture/files/decompressor.h"

namespace trafmat {
namespace {

constexpr std::size_t kComparisonBytes = std::size_t{64} << 10;

std::size_t compute_head_hash(std::string_view head) { return std::hash<std::string_view>()(head); }

// Returns whether the open file of `input` has the capture that was listed.
bool has_listed_content(const Input& input) {
  if (!input.listed_content) {
    return true;
  }
  const ListedContent& content = *input.listed_content;
  if (content.first_timestamp != 0) {
    return read_first_timestamp(input) == content.first_timestamp;
  }
  const std::string_view head = input.listed_file->head;
  return compute_head_hash(head.substr(0, content.head_size)) == content.head_hash;
}

// Returns the compressed copies of the file at `path`.
std::vector<std::string> list_compressed_copies(const std::filesystem::path& path) {
  Result<std::vector<std::string>> paths = list_regular_files(path.parent_path());
  if (!paths.ok()) {
    return {};
  }
  std::erase_if(*paths, [&](const std::string& other) {
    return other == path || std::filesystem::path(remove_compression_suffix(other)) != path;
  });
  return *paths;
}

enum class DecompressionResult : std::uint8_t { kComplete, kIncomplete, kFailed };

// Passes the content of `file` to `consume_bytes` in parts. Fails if that returns false.
DecompressionResult decompress_file(const ListedFile& file, const CompressionFormat& format,
                                    const std::function<bool(ByteSpan)>& consume_bytes) {
  const std::unique_ptr<Decompressor> decompressor = format.make_decompressor();
  std::vector<std::uint8_t> compressed(kComparisonBytes);
  std::vector<std::uint8_t> content(kComparisonBytes);
  for (off_t offset = 0;;) {
    const ssize_t count =
        pread(file.descriptor.get(), compressed.data(), compressed.size(), offset);
    if (count < 0) {
      return DecompressionResult::kFailed;
    }
    if (count == 0) {
      return offset == 0 || decompressor->is_within_member() ? DecompressionResult::kIncomplete
                                                             : DecompressionResult::kComplete;
    }
    offset += count;
    ByteSpan bytes(compressed.data(), static_cast<std::size_t>(count));
    for (bool has_output = true; has_output || !bytes.empty();) {
      const Result<std::size_t> size = decompressor->decompress_bytes(bytes, content);
      if (!size.ok() || !consume_bytes(ByteSpan(content.data(), *size))) {
        return DecompressionResult::kFailed;
      }
      has_output = *size != 0;
    }
  }
}

// Opens the file of `input`, which is from a directory, or its compressed copy.
Result<Input> open_directory_input(Input input) {
  const std::string listed_path = input.name;
  const auto file = open_listed_file(listed_path);
  input.listed_file = file.ok() ? *file : nullptr;
  // Reading the input reports any other error.
  if (file.ok() ? has_listed_content(input) : file.error().code != ErrorCode::kNotFound) {
    return input;
  }
  const bool has_timestamp = input.listed_content && input.listed_content->first_timestamp != 0;
  for (const std::string& path : list_compressed_copies(listed_path)) {
    input.name = path;
    TRAFMAT_ASSIGN(input.listed_file, open_listed_file(path));
    if (has_timestamp ? has_listed_content(input) : !file.ok()) {
      return input;
    }
  }
  if (!file.ok()) {
    return file.error();
  }
  return make_error(ErrorCode::kNotFound,
                    "{}: the file was replaced or rewritten after its directory was listed, so its "
                    "listed packets were not read; use --follow for files that are being rotated",
                    listed_path);
}

Result<Input> resolve_directory_input(const std::string& path, const InputSettings& settings) {
  Result<Input> input = Input::resolve(path, settings);
  if (!input.ok() && input.error().code == ErrorCode::kNotFound) {
    if (const auto copies = list_compressed_copies(path); !copies.empty()) {
      input = Input::resolve(copies.front(), settings);
    }
  }
  return input.ok() ? open_directory_input(*input) : input;
}

// A ring of files reuses its names, so only timestamps give its order.
Result<std::vector<Input>> list_directory_inputs(const std::string& directory,
                                                 std::size_t listing_index,
                                                 const InputSettings& settings) {
  // A file that the listing misses changes at this time or later.
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  const std::int64_t listing_time = (now.tv_sec * 1'000'000'000) + now.tv_nsec;
  std::int64_t max_change_time = 0;
  TRAFMAT_ASSIGN(const std::vector<std::string> paths, list_regular_files(directory));
  if (paths.empty()) {
    return make_error(ErrorCode::kNotFound, "{}: the directory has no files", directory);
  }
  std::multimap<CaptureTime, Input> by_time;
  std::set<std::string, std::less<>> listed_paths;
  for (const std::string& path : paths) {
    TRAFMAT_ASSIGN(Input input, resolve_directory_input(path, settings));
    if (!listed_paths.insert(input.name).second) {
      continue;
    }
    TRAFMAT_ASSIGN(const FileStatus status, input.read_status());
    max_change_time = std::max(max_change_time, status.change_time);
    if (listed_paths.contains(remove_compression_suffix(input.name)) && is_incomplete_copy(input)) {
      continue;
    }
    const CaptureTime time = read_first_timestamp(input).value_or(0);
    const std::string_view head = input.listed_file ? input.listed_file->head : std::string_view();
    input.listed_content = {listing_index, time, head.size(), compute_head_hash(head),
                            status.change_time};
    input.listed_file.reset();  // A directory can have more files than RLIMIT_NOFILE.
    by_time.emplace(time, std::move(input));
  }
  std::vector<Input> inputs;
  for (Input& input : by_time | std::views::values) {
    if (input.listed_content) {
      input.listed_content->max_watermark = std::min(max_change_time, listing_time - 1);
    }
    inputs.push_back(std::move(input));
  }
  return inputs;
}

void mark_successors(std::span<Input> inputs) {
  bool has_successor = false;
  const ListedContent* next = nullptr;
  for (Input& input : std::views::reverse(inputs)) {
    if (auto& content = input.listed_content) {
      content->watermark = next != nullptr && next->listing_index == content->listing_index
                               ? std::min(next->watermark, next->change_time - 1)
                               : content->max_watermark;
      next = &*content;
    }
    input.has_successor = has_successor;
    std::error_code ignored;
    has_successor |=
        input.kind == InputKind::kFile && !std::filesystem::is_empty(input.name, ignored);
  }
}

}  // namespace

Result<std::vector<Input>> resolve_inputs(std::span<const std::string> names,
                                          const InputSettings& settings) {
  std::vector<Input> inputs;
  for (const std::string& name : names) {
    if (std::error_code ignored; !std::filesystem::is_directory(name, ignored)) {
      TRAFMAT_ASSIGN(inputs.emplace_back(), Input::resolve(name, settings));
      continue;
    }
    TRAFMAT_ASSIGN(std::vector<Input> files, list_directory_inputs(name, inputs.size(), settings));
    std::ranges::move(files, std::back_inserter(inputs));
  }
  mark_successors(inputs);
  return inputs;
}

std::optional<CaptureTime> read_first_timestamp(const Input& input) {
  const StopFlag stop = false;
  const auto source = input.open_records(stop, ChecksumOrder::kAfterRecords);
  const Result<RecordBatch> batch = source.ok() ? (*source)->read_records() : source.error();
  if (batch.ok() && batch->get_record_count() == 0) {
    return std::nullopt;
  }
  return batch.ok() && !batch->packets.empty() ? batch->packets.front().timestamp : 0;
}

std::optional<std::uint32_t> read_gzip_content_size(const ListedFile& file,
                                                    std::uint64_t file_size) {
  const CompressionFormat* format = find_compression_by_signature(as_byte_span(file.head));
  std::uint32_t size = 0;
  if (format == nullptr || format->name != "gzip" || file_size < sizeof(size) ||
      std::cmp_not_equal(pread(file.descriptor.get(), &size, sizeof(size),
                               static_cast<off_t>(file_size - sizeof(size))),
                         sizeof(size))) {
    return std::nullopt;
  }
  return le32toh(size);
}

Result<std::shared_ptr<const ListedFile>> open_listed_file(const std::string& path) {
  TRAFMAT_ASSIGN(FileDescriptor descriptor, open_file(path, O_RDONLY));
  TRAFMAT_ASSIGN(std::string head, read_file_head(descriptor.get()));
  return std::make_shared<const ListedFile>(std::move(descriptor), std::move(head));
}

bool is_incomplete_copy(const Input& input) {
  const CompressionFormat* format = find_compression_by_suffix(input.name);
  if (format == nullptr || !input.listed_file) {
    return false;
  }
  const Result<FileDescriptor> original =
      open_file(std::string(remove_compression_suffix(input.name)), O_RDONLY | O_NONBLOCK);
  if (!original.ok()) {
    return false;
  }
  std::vector<std::uint8_t> expected(kComparisonBytes);
  const auto matches_original = [&](ByteSpan actual) {
    return std::cmp_equal(read(original->get(), expected.data(), actual.size()), actual.size()) &&
           std::memcmp(actual.data(), expected.data(), actual.size()) == 0;
  };
  return decompress_file(*input.listed_file, *format, matches_original) ==
         DecompressionResult::kIncomplete;
}

Result<Input> open_next_input(std::span<Input> inputs) {
  while (inputs.front().listed_content) {
    ListedContent& content = *inputs.front().listed_content;
    TRAFMAT_ASSIGN(Input input, open_directory_input(inputs.front()));
    if (content.first_timestamp != 0 || !input.listed_file || input.format == InputFormat::kHdr) {
      return input;
    }
    TRAFMAT_ASSIGN(const FileStatus status, input.read_status());
    const std::optional<CaptureTime> time = read_first_timestamp(input);
    if (!time) {
      input.end_offset = static_cast<off_t>(status.size);
    }
    if (!time || *time == 0) {
      return input;
    }
    content.first_timestamp = *time;
    const auto successor = std::ranges::find_if(inputs, [&](const Input& other) {
      return !other.listed_content ||
             other.listed_content->listing_index != content.listing_index ||
             other.listed_content->first_timestamp > *time;
    });
    std::rotate(inputs.begin(), inputs.begin() + 1, successor);
    mark_successors(inputs);
  }
  return inputs.front();
}

}  // namespace trafmat
