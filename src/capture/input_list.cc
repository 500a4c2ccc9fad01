#include "capture/input_list.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <ranges>

namespace trafmat {
namespace {

// A ring of files reuses its names, so only timestamps give its order.
std::vector<Input> sort_by_first_timestamp(std::vector<Input> inputs) {
  std::multimap<CaptureTime, Input> by_time;
  for (Input& input : inputs) {
    const CaptureTime time = read_first_timestamp(input).value_or(0);
    by_time.emplace(time, std::move(input));
  }
  std::ranges::transform(by_time, inputs.begin(),
                         [](auto& entry) { return std::move(entry.second); });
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
    TRAFMAT_ASSIGN(const std::vector<std::string> paths, list_regular_files(name));
    if (paths.empty()) {
      return make_error(ErrorCode::kNotFound, "{}: the directory has no files", name);
    }
    TRAFMAT_ASSIGN(std::vector<Input> files, resolve_inputs(paths, settings));
    std::int64_t change_time = 0;
    const auto ids = std::make_shared<std::vector<FileId>>();
    for (const Input& file : files) {
      TRAFMAT_ASSIGN(const FileStatus status, file.read_status());
      change_time = std::max(change_time, status.change_time);
      ids->push_back(status.id);
    }
    for (Input& file : sort_by_first_timestamp(std::move(files))) {
      file.listing_change_time = change_time;
      file.listed_ids = ids;
      inputs.push_back(std::move(file));
    }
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

}  // namespace trafmat
