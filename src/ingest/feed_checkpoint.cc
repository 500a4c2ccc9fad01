#include "ingest/feed_checkpoint.h"

#include <algorithm>
#include <cstdint>

namespace trafmat {
namespace {

constexpr int kStatusCount = static_cast<int>(kHeaderStatusNames.size());

}  // namespace

Result<wire::FeedCheckpoint> parse_feed_checkpoint(const std::string& checkpoint) {
  wire::FeedCheckpoint parsed;
  if (checkpoint.empty()) {
    parsed.set_version(kCheckpointVersion);
    parsed.mutable_status_counts()->Resize(kStatusCount, 0);
  } else if (!parsed.ParseFromString(checkpoint) || parsed.version() == 0 ||
             parsed.version() > kCheckpointVersion || parsed.status_counts_size() != kStatusCount) {
    return make_error(ErrorCode::kCorrupt,
                      "feed checkpoint is malformed or has version={} outside [1, {}]",
                      parsed.version(), kCheckpointVersion);
  }
  return parsed;
}

Result<StatusCounts> parse_status_counts(const std::string& checkpoint) {
  TRAFMAT_ASSIGN(const wire::FeedCheckpoint parsed, parse_feed_checkpoint(checkpoint));
  StatusCounts counts{};
  std::ranges::copy(parsed.status_counts(), counts.begin());
  return counts;
}

}  // namespace trafmat
