#include "workload/run_record.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "common/file.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 30;

std::uint64_t compute_checksum(const std::string& bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

// Describes everything that determines the traffic and its schedule.
std::string describe_traffic(const wire::Scenario& scenario) {
  std::string profiles;
  for (const wire::SimulatedFeed& feed : scenario.feeds()) {
    profiles += fmt::format("{}{}", feed.profile(),
                            feed.end_time() < scenario.end_time() ? "(silent)" : "");
  }
  return fmt::format(
      "seed={} start={} rate={} first_feed_rate={:.0f} duration={} raw={} detail_level={} "
      "attack_time={} "
      "rate_changes={} profiles={}",
      scenario.seed(), scenario.start_unix_micros(), scenario.rate(), scenario.feeds(0).rate(),
      scenario.end_time(), scenario.sends_raw_batches(), scenario.detail_level(),
      scenario.attack_time(), scenario.rate_changes_size(), profiles);
}

}  // namespace

Status write_run_record(const std::filesystem::path& path, const wire::RunRecord& record) {
  wire::RunRecordFile file;
  file.set_format_version(kFormatVersion);
  file.set_record(record.SerializeAsString());
  file.set_checksum(compute_checksum(file.record()));
  return write_file_atomically(std::filesystem::absolute(path), file.SerializeAsString(), 0644);
}

Status merge_run_record(const std::filesystem::path& path, wire::RunRecord& record) {
  TRAFMAT_ASSIGN(const std::string bytes, read_file(path, kMaxRecordBytes));
  wire::RunRecordFile file;
  wire::RunRecord part;
  if (!file.ParseFromString(bytes) || file.format_version() != kFormatVersion ||
      file.checksum() != compute_checksum(file.record()) || !part.ParseFromString(file.record())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a complete run record of format_version={}", path.string(),
                      kFormatVersion);
  }
  if (record.has_scenario() &&
      describe_traffic(part.scenario()) != describe_traffic(record.scenario())) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {}, but the other records have {}",
                      path.string(), describe_traffic(part.scenario()),
                      describe_traffic(record.scenario()));
  }
  if (part.has_driver() || !record.has_scenario()) {
    record.mutable_scenario()->Swap(part.mutable_scenario());
  }
  if (part.has_driver()) {
    record.mutable_driver()->Swap(part.mutable_driver());
  }
  record.mutable_collectors()->MergeFrom(part.collectors());
  record.mutable_checks()->MergeFrom(part.checks());
  record.mutable_applied_faults()->MergeFrom(part.applied_faults());
  return {};
}

}  // namespace trafmat
