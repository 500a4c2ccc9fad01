#include "storage/parts/part_holder.h"

#include <algorithm>
#include <utility>

namespace trafmat {

Result<AuditResponse> PartHolder::handle_request(const AuditRequest& request) {
  Feed& feed = feeds_[request.feed];
  if (request.incarnation != incarnation_ || request.stamp <= feed.stamp) {
    return make_error(ErrorCode::kFenced, "the audit of feed {} with epoch={} is outdated",
                      request.feed, request.stamp.epoch);
  }
  if (feed.stamp == RequestStamp{request.stamp.epoch, request.answered_counter}) {
    feed.oldest_written_offset = UINT64_MAX;
  }
  feed.stamp = request.stamp;
  feed.is_audited = true;
  inventory_.set_floor(request.feed, request.valid_floor);
  inventory_.set_committed_end(request.feed, request.committed_end);
  inventory_.remove_parts(request.removals);
  // In this order, a part that changes meanwhile is reported again by the next response.
  AuditResponse response{.summary = inventory_.take_summary(request.feed)};
  response.parts = inventory_.list_parts(request.feed, request.listed_range);
  feed.oldest_written_offset =
      std::min(feed.oldest_written_offset, response.summary.oldest_written_offset);
  response.summary.oldest_written_offset = feed.oldest_written_offset;
  if (request.checkpoint) {
    feed.checkpoint = request.checkpoint;
    feed.checkpoint->stamp = request.stamp;
  } else {
    response.checkpoint = feed.checkpoint;
  }
  return response;
}

std::vector<FeedId> PartHolder::take_unaudited_feeds() {
  std::vector<FeedId> feeds = inventory_.list_feeds();
  std::erase_if(feeds,
                [this](FeedId feed) { return std::exchange(feeds_[feed].is_audited, false); });
  return feeds;
}

}  // namespace trafmat
