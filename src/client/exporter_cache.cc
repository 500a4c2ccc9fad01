#include "client/exporter_cache.h"

#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>

#include "client/sample_resumer.h"
#include "common/file.h"
#include "protocol/spool.pb.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kCacheVersion = 1;
constexpr std::string_view kCacheFileName = "exporters";
constexpr int kMaxInputCount = 16;
constexpr Duration kMinWriteInterval = std::chrono::seconds(5);
// Unchanged states are written again, because they expire by the time of their input's last read.
constexpr Duration kRefreshInterval = std::chrono::minutes(1);

wire::CachedExporters read_cache(const std::filesystem::path& path) {
  const Result<std::string> contents = read_file(path);
  if (!contents || contents->size() < sizeof(std::uint64_t)) {
    return {};
  }
  const std::string message = contents->substr(sizeof(std::uint64_t));
  wire::CachedExporters cache;
  const bool is_valid = load_unaligned<std::uint64_t>(as_byte_span(*contents).data()) ==
                            XXH3_64bits(message.data(), message.size()) &&
                        cache.ParseFromString(message) && cache.version() == kCacheVersion;
  return is_valid ? cache : wire::CachedExporters();
}

// Returns the position of a socket that has only the exporters of `position`.
SamplePosition select_exporters(const SamplePosition& position) {
  SamplePosition result{.first_hash = position.first_time,
                        .first_time = position.first_time,
                        .last_time = position.last_time,
                        .newest_ranges = position.newest_ranges,
                        .exporter_states = position.exporter_states,
                        .is_live = true};
  std::erase_if(result.newest_ranges,
                [](const SequenceRange& range) { return range.datagram_range_id != 0; });
  return result;
}

void write_cache(const std::filesystem::path& path, const AnonymizationKey& key,
                 const SamplePosition& position) {
  SampleResumer resumer(key, {}, position);
  resumer.advance_to(position);
  InputPosition cursor = InputCursor(key).compute_position();
  cursor.sample_cursor = resumer.serialize_cursor(/*is_within_read=*/false);

  wire::CachedExporters cache;
  cache.set_version(kCacheVersion);
  wire::CachedExporters::Input& newest = *cache.add_inputs();
  newest.set_first_time(position.first_time);
  newest.set_cursor(cursor.serialize());
  const wire::CachedExporters earlier = read_cache(path);
  for (const wire::CachedExporters::Input& input : earlier.inputs()) {
    if (input.first_time() != position.first_time && cache.inputs_size() < kMaxInputCount) {
      *cache.add_inputs() = input;
    }
  }
  const std::string message = cache.SerializeAsString();
  std::string checksum(sizeof(std::uint64_t), '\0');
  store_unaligned(checksum.data(), std::uint64_t{XXH3_64bits(message.data(), message.size())});
  if (!write_file_atomically(path, checksum + message)) {
    unlink(path.c_str());  // Its states may be outdated.
  }
}

}  // namespace

ExporterCache::ExporterCache(const std::filesystem::path& spool_directory,
                             const AnonymizationKey& key, WorkerPool& spool_thread)
    : path_(spool_directory / kCacheFileName), key_(key), spool_thread_(spool_thread) {}

ExporterCache::~ExporterCache() {
  start_write();
  if (write_.valid()) {
    write_.wait();
  }
}

std::shared_ptr<const SampleIndex> ExporterCache::load_index(const SamplePosition& position) const {
  const wire::CachedExporters cache = read_cache(path_);
  std::vector<std::string> cursors;
  for (const wire::CachedExporters::Input& input : cache.inputs()) {
    cursors.push_back(input.cursor());
  }
  return SampleResumer(key_, cursors, select_exporters(position)).get_index();
}

void ExporterCache::update_position(std::shared_ptr<const SamplePosition> position) {
  if (!position || position->exporter_states.empty()) {
    return;
  }
  position_ = std::move(position);
  const Duration age = Clock::now() - write_time_;
  if (!written_position_ || age >= kRefreshInterval ||
      (age >= kMinWriteInterval &&
       position_->exporter_states != written_position_->exporter_states)) {
    start_write();
  }
}

void ExporterCache::start_write() {
  if (std::exchange(written_position_, position_) == position_) {
    return;
  }
  write_time_ = Clock::now();
  const auto completion = std::make_shared<std::promise<void>>();
  write_ = completion->get_future();
  spool_thread_.post(Priority::kIngest,
                     [path = path_, key = key_, position = position_, completion] {
                       write_cache(path, key, select_exporters(*position));
                       completion->set_value();
                     });
}

}  // namespace trafmat
