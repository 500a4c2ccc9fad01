#include "capture/input_list.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <iterator>
#include <map>
#include <ranges>

namespace trafmat {
namespace {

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
                                                 const InputSettings& settings) {
  TRAFMAT_ASSIGN(const std::vector<std::string> paths, list_regular_files(directory));
  if (paths.empty()) {
    return make_error(ErrorCode::kNotFound, "{}: the directory has no files", directory);
  }
  std::multimap<CaptureTime, Input> by_time;
  std::int64_t change_time = 0;
  const auto ids = std::make_shared<std::vector<FileId>>();
  // By path: the modification time and the first timestamp.
  std::map<std::string, std::pair<std::int64_t, CaptureTime>, std::less<>> listed_times;
  for (const std::string& path : paths) {
    TRAFMAT_ASSIGN(Input input, resolve_directory_input(path, settings));
    if (listed_times.contains(input.name)) {
      continue;
    }
    TRAFMAT_ASSIGN(const FileStatus status, input.read_status());
    CaptureTime time = read_first_timestamp(input).value_or(0);
    if (const auto original = listed_times.find(remove_compression_suffix(input.name));
        original != listed_times.end()) {
      const auto [modification_time, original_time] = original->second;
      input.has_listed_original =
          status.modification_time >= modification_time && (time == 0 || time == original_time);
      time = input.has_listed_original ? original_time : time;
    }
    listed_times[input.name] = {status.modification_time, time};
    change_time = std::max(change_time, status.change_time);
    ids->push_back(status.id);
    input.listed_timestamp = time;
    input.listed_file.reset();  // A directory can have more files than RLIMIT_NOFILE.
    by_time.emplace(time, std::move(input));
  }
  std::vector<Input> inputs;
  for (Input& input : by_time | std::views::values) {
    input.listing_change_time = change_time;
    input.listed_ids = ids;
    inputs.push_back(std::move(input));
  }
  return inputs;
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
    TRAFMAT_ASSIGN(std::vector<Input> files, list_directory_inputs(name, settings));
    std::ranges::move(files, std::back_inserter(inputs));
  }
  bool has_successor = false;
  for (Input& input : std::views::reverse(inputs)) {
    input.has_successor = has_successor;
    std::error_code ignored;
    has_successor |=
        input.kind == InputKind::kFile && !std::filesystem::is_empty(input.name, ignored);
  }
  return inputs;
}

std::optional<CaptureTime> read_first_timestamp(const Input& input) {
  const StopFlag stop = false;
  // The samples of a capture may depend on the previous one, but its datagrams do not.
  Input packets = input;
  packets.format = input.format == InputFormat::kHdr ? InputFormat::kHdr : InputFormat::kPcap;
  const auto source = packets.open_source(stop, ChecksumOrder::kAfterHeaders);
  if (!source.ok()) {
    return 0;
  }
  if (const auto headers = (*source)->read_headers(); !headers.ok() || headers->empty()) {
    return headers.ok() ? std::nullopt : std::optional<CaptureTime>(0);
  }
  const std::span<const CaptureTime> timestamps = (*source)->get_timestamps();
  return timestamps.empty() ? 0 : timestamps.front();
}

Result<std::shared_ptr<const ListedFile>> open_listed_file(const std::string& path) {
  TRAFMAT_ASSIGN(FileDescriptor descriptor, open_file(path, O_RDONLY));
  TRAFMAT_ASSIGN(std::string head, read_file_head(descriptor.get()));
  return std::make_shared<const ListedFile>(std::move(descriptor), std::move(head));
}

Result<Input> open_directory_input(Input input) {
  const auto file = open_listed_file(input.name);
  if (file.ok() || file.error().code != ErrorCode::kNotFound) {
    // Reading the input reports any other error.
    input.listed_file = file.ok() ? *file : nullptr;
    return input;
  }
  for (const std::string& path : list_compressed_copies(input.name)) {
    input.name = path;
    TRAFMAT_ASSIGN(input.listed_file, open_listed_file(path));
    if (input.listed_timestamp.value_or(0) == 0 ||
        read_first_timestamp(input) == input.listed_timestamp) {
      return input;
    }
  }
  return file.error();
}

}  // namespace trafmat
