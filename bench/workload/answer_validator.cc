#include "workload/answer_validator.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace trafmat {

using enum SimulatedSelector;

AnswerValidator::AnswerValidator(std::vector<TrafficGenerator> generators)
    : generators_(std::move(generators)), all_feeds_(generators_.size()) {
  std::iota(all_feeds_.begin(), all_feeds_.end(), 0);
  observed_.sealed.resize(generators_.size());
  observed_.open.resize(generators_.size());
}

Status AnswerValidator::validate_answer(const SimulatedQuery& query,
                                        const ObservedOffsets& observed_at_send,
                                        const ParsedAnswer& answer) {
  TRAFMAT_TRY(check_selection(query, answer));
  for (std::size_t position = 0; position < answer.cut.size(); ++position) {
    TRAFMAT_TRY(check_window(answer, position));
  }
  if (!query.has_plain_metrics()) {
    return {};
  }
  if (answer.summary.valid_packets != count_packets(answer.cut)) {
    return make_error(ErrorCode::kCorrupt, "valid_packets={}, but the cut holds {}",
                      answer.summary.valid_packets, count_packets(answer.cut));
  }
  if (answer.summary.valid_bytes.has_value() != (query.weight == Weight::kBytes)) {
    return make_error(ErrorCode::kCorrupt, "valid_bytes does not match the query's weight");
  }
  TRAFMAT_TRY(check_repeatability(answer));
  return check_monotonicity(query, observed_at_send, answer);
}

Status AnswerValidator::check_selection(const SimulatedQuery& query,
                                        const ParsedAnswer& answer) const {
  if (answer.level != query.level || answer.is_open != (query.selector == kOpen)) {
    return make_error(ErrorCode::kCorrupt, "level={} and is_open={} do not match the query",
                      answer.level, answer.is_open);
  }
  std::vector<FeedId> feeds(answer.cut.size());
  std::ranges::transform(answer.cut, feeds.begin(), &FeedRange::feed);
  const std::vector<FeedId>& selected = query.feeds.empty() ? all_feeds_ : query.feeds;
  const bool has_common_index = query.selector == kIndex || query.selector == kLatest;
  if (has_common_index
          ? feeds != selected
          : !std::ranges::is_sorted(feeds) || !std::ranges::includes(selected, feeds)) {
    return make_error(ErrorCode::kCorrupt, "feeds={} do not match the query",
                      fmt::join(feeds, ","));
  }
  for (const std::uint64_t index : answer.indices) {
    if (has_common_index && index != (query.selector == kIndex ? query.index : answer.indices[0])) {
      return make_error(ErrorCode::kCorrupt, "index={} does not match the query", index);
    }
  }
  return {};
}

Status AnswerValidator::check_window(const ParsedAnswer& answer, std::size_t position) const {
  const auto& [feed, valid] = answer.cut[position];
  const OffsetRange window = get_window_range(answer.level, answer.indices[position]);
  if (answer.is_open ? valid.begin != window.begin || !window.contains(valid.end)
                     : valid != window) {
    return make_error(ErrorCode::kCorrupt, "feed={} has valid offsets [{}, {}) for index={}", feed,
                      valid.begin, valid.end, answer.indices[position]);
  }
  // An open prefix may end with invalid headers.
  const TrafficGenerator& generator = generators_[feed];
  const OffsetRange sequences = answer.sequences[position];
  const bool has_expected_end = answer.is_open
                                    ? generator.count_valid_headers(sequences.end) == valid.end
                                    : sequences.end == generator.find_sequence_end(valid.end);
  if (sequences.begin != generator.find_sequence_end(valid.begin) || !has_expected_end) {
    return make_error(ErrorCode::kCorrupt, "feed={} has sequences [{}, {}), expected [{}, {})",
                      feed, sequences.begin, sequences.end,
                      generator.find_sequence_end(valid.begin),
                      generator.find_sequence_end(valid.end));
  }
  return {};
}

Status AnswerValidator::check_monotonicity(const SimulatedQuery& query,
                                           const ObservedOffsets& observed_at_send,
                                           const ParsedAnswer& answer) {
  if (query.selector == kIndex || query.selector == kTime) {
    return {};
  }
  const std::vector<std::uint64_t> valid_ends = answer.get_valid_ends(generators_.size());
  const std::uint64_t common_end = std::ranges::min(observed_at_send.sealed);
  for (const FeedId feed : query.feeds.empty() ? all_feeds_ : query.feeds) {
    const std::uint64_t sealed_end =
        query.selector == kLatest ? common_end : observed_at_send.sealed[feed];
    const std::uint64_t min_end =
        answer.is_open ? observed_at_send.open[feed] : align_to_window(sealed_end, query.level);
    if (valid_ends[feed] < min_end) {
      return make_error(ErrorCode::kCorrupt, "feed={} moved backward from valid_end={} to {}", feed,
                        min_end, valid_ends[feed]);
    }
    std::uint64_t& observed_end = (answer.is_open ? observed_.open : observed_.sealed)[feed];
    observed_end = std::max(observed_end, valid_ends[feed]);
  }
  return {};
}

Status AnswerValidator::check_repeatability(const ParsedAnswer& answer) {
  Summary summary = answer.summary;
  for (Ranking* ranking : {&summary.top_sources, &summary.top_destinations, &summary.top_fan_out,
                           &summary.top_fan_in}) {
    ranking->resize(std::min<std::size_t>(ranking->size(), kDefaultTopCount));
  }
  const Weight weight = summary.valid_bytes ? Weight::kBytes : Weight::kPackets;
  if (summaries_.try_emplace({answer.cut, weight}, summary).first->second != summary) {
    return make_error(ErrorCode::kCorrupt,
                      "the metrics differ from an earlier answer for the same cut");
  }
  return {};
}

}  // namespace trafmat
