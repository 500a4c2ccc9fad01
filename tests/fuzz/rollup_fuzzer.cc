#include "common/check.h"
#include "fuzz/fuzz_target.h"
#include "query/rollup/rollup_format.h"

// An input is read as the payload of a rollup record, and as its checkpoint.
namespace trafmat {
namespace {

constexpr std::uint64_t kHeadSequence = 5;
constexpr std::array<FeedId, 2> kFeeds = {0, 1};

Rollup make_interval() {
  Rollup rollup{.head = {.link = {.time = {5'000'000, 10'000'000}}}};
  rollup.head.peaks.prefixes[0] = {{7, 2, 0x01020300, rollup.head.link.time}, 20};
  rollup.head.deferred_cut = {.time = rollup.head.link.time, .windows = {{.valid = {0, 9}}}};
  RollupTraffic& traffic = rollup.head.traffic = {.series = {{5'000'000, 9, 900}}};
  traffic.rankings.fill({{{0x01020000, 5, 1}, {0xFFFF0000, 3}}, 2});
  for (const FeedId feed : kFeeds) {
    rollup.head.feeds[feed].totals = {9, 18, 18, 18, 900, 1800, {1, 2, 3}, 2, 2};
    rollup.feed_traffic[feed] = traffic;
  }
  return rollup;
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  Rollup interval = make_interval();
  Rollup minute{.head = {.link = {.tier = RollupTier::kMinute}}};
  minute.add_child(interval);
  std::vector<std::string> inputs = encode_rollup(minute, kHeadSequence - 1);
  inputs.push_back(encode_rollup(interval, kHeadSequence).at(0));
  inputs.push_back(encode_rollup_state({.begin_time = 1,
                                        .roots = {minute.head.link},
                                        .cursors = {{3, {.valid_end = 9, .pending_time = 1}}},
                                        .deferred_sequences = {kHeadSequence},
                                        .lost_periods = {{1, 2}}}));
  return inputs;
}

void test_input(ByteSpan input) {
  if (const Result<RollupState> state = decode_rollup_state(as_string_view(input))) {
    TRAFMAT_CHECK(decode_rollup_state(encode_rollup_state(*state)).value() == *state);
  }
  Result<RollupRecord> record = decode_rollup_record(as_string_view(input), kHeadSequence, kFeeds);
  if (!record || !record->head) {
    return;
  }
  Rollup day{.head = {.link = {.tier = RollupTier::kDay}}};
  for (const Rollup& child : {Rollup{*record->head, record->feed_traffic}, make_interval()}) {
    day.add_child(child);
  }
  day.truncate_rankings();
  for (const std::uint32_t prefix_length : kRollupPrefixLengths) {
    std::ignore =
        make_peaks_json(day.head.peaks.get_grouped_peaks(prefix_length, Weight::kBytes), {});
  }
  for (const BoundedRanking& ranking : day.head.traffic.rankings) {
    TRAFMAT_CHECK(select_top_values(subtract_ranking(ranking, {}), 10).entries.size() <= 10);
  }
  for (std::uint64_t sequence = 10; const std::string& payload : encode_rollup(day, sequence)) {
    const Result<RollupRecord> copy = decode_rollup_record(payload, sequence++, kFeeds);
    TRAFMAT_CHECK(!copy || !copy->head || copy->head->traffic == day.head.traffic);
  }
}

}  // namespace trafmat
