#include "workload/report/acknowledgement_history.h"

#include <algorithm>
#include <map>

#include "workload/report/latency_sample.h"

namespace trafmat {

std::uint64_t AcknowledgementHistory::get_acknowledged_end() const {
  return record.sequence_ends().empty() ? schedule.get_sequences().begin
                                        : *record.sequence_ends().rbegin();
}

double AcknowledgementHistory::find_acknowledgement_time(std::uint64_t sequence_end) const {
  const auto& ends = record.sequence_ends();
  const auto position = std::lower_bound(ends.begin(), ends.end(), sequence_end);
  return position == ends.end() ? kInfiniteLatency : record.times(position - ends.begin());
}

double AcknowledgementHistory::find_valid_acknowledgement_time(std::uint64_t valid_end) const {
  return find_acknowledgement_time(schedule.get_generator().find_sequence_end(valid_end));
}

Result<AcknowledgementHistories> collect_acknowledgements(const wire::RunRecord& record) {
  std::multimap<FeedId, const wire::FeedAcknowledgements*> records;
  for (const wire::CollectorMeasurements& collector : record.collectors()) {
    for (const wire::FeedAcknowledgements& feed : collector.feeds()) {
      records.emplace(feed.feed(), &feed);
    }
  }
  AcknowledgementHistories histories;
  for (const FeedSchedule& schedule : make_feed_schedules(record.scenario())) {
    const FeedId feed = histories.size();
    if (records.count(feed) != 1) {
      return make_error(ErrorCode::kInvalidArgument, "feed={} has {} collector records, expected 1",
                        feed, records.count(feed));
    }
    histories.push_back({schedule, *records.find(feed)->second});
  }
  return histories;
}

}  // namespace trafmat
