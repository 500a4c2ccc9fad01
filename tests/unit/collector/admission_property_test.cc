#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>

#include "unit/collector/admission_driver.h"

// TRAFMAT_ADMISSION_SEEDS sets the number of seeds.
namespace trafmat {
namespace {

enum class Traffic : std::uint8_t { kDistinct, kRareDuplicates, kMirrored, kIdentical };
enum class Copy : std::uint8_t {
  kOverlap,
  kSmallOverlap,
  kExcerpt,
  kFilter,
  kMerge,
  kSort,
  kConcatenation
};

constexpr std::size_t kRecordCount = 9000;
constexpr std::size_t kCollectedCount = 7000;

std::uint64_t get_seed_count() {
  const char* text = std::getenv("TRAFMAT_ADMISSION_SEEDS");
  return text != nullptr ? std::stoull(text) : 25;
}

template <typename T>
T choose_value(std::mt19937_64& random, std::initializer_list<T> values) {
  return values.begin()[random() % values.size()];
}

struct Capture {
  Keys keys;
  bool is_reordered = false;
};

// At 20 to 10 million packets a second, with up to 30 microseconds of reordering.
Capture generate_capture(std::mt19937_64& random, Traffic traffic) {
  std::exponential_distribution<double> get_gap(1 /
                                                choose_value(random, {0.1, 1.0, 20.0, 50'000.0}));
  const double jitter = choose_value(random, {0.0, 0.0, 3.0, 30.0});
  Keys keys;
  for (double time = 1e9; keys.size() < kRecordCount; time += get_gap(random)) {
    const RecordKey key{
        static_cast<CaptureTime>(time - (std::generate_canonical<double, 32>(random) * jitter)),
        static_cast<std::uint32_t>(traffic == Traffic::kIdentical ? random() % 2 : random())};
    const bool is_repeated = traffic == Traffic::kMirrored ||
                             (traffic == Traffic::kRareDuplicates && random() % 1000 == 0);
    keys.insert(keys.end(), is_repeated ? 2 : 1, key);
  }
  keys.resize(kRecordCount);
  return {keys, jitter > 0};
}

Keys slice_keys(const Keys& keys, std::size_t begin, std::size_t end) {
  const auto part = std::span(keys).subspan(begin, end - begin);
  return {part.begin(), part.end()};
}

Keys get_sent_keys(const Keys& keys, const AdmissionResult& result) {
  Keys sent_keys;
  for (const std::size_t index : result.sent_indexes) {
    sent_keys.push_back(keys[index]);
  }
  std::ranges::sort(sent_keys);
  return sent_keys;
}

bool has_all_indexes(const AdmissionResult& result, std::size_t record_count) {
  std::vector<std::size_t> indexes(record_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return result.sent_indexes == indexes && !result.is_refused();
}

// Returns the keys of a copy, and those of them that the first kCollectedCount records lack.
std::pair<Keys, Keys> derive_copy(std::mt19937_64& random, const Keys& keys, Copy kind,
                                  std::size_t file_begin) {
  std::size_t begin = kind == Copy::kSmallOverlap ? kCollectedCount - 1 - (random() % 20)
                                                  : random() % kCollectedCount;
  begin = kind == Copy::kConcatenation ? file_begin : begin;
  const std::size_t end =
      kind == Copy::kExcerpt ? begin + 1 + (random() % (kCollectedCount - begin)) : kRecordCount;
  Keys copy;
  Keys new_keys;
  for (std::size_t index = begin; index < end; ++index) {
    if (kind != Copy::kFilter || keys[index].hash % 2 == 1) {
      copy.push_back(keys[index]);
      new_keys.insert(new_keys.end(), index >= kCollectedCount ? 1 : 0, keys[index]);
    }
    if (kind == Copy::kMerge && index % 9 == 0) {
      copy.push_back({keys[index].time, static_cast<std::uint32_t>(random()) | 2});
      new_keys.push_back(copy.back());
    }
  }
  if (kind == Copy::kSort || kind == Copy::kMerge) {
    std::ranges::sort(copy);
  }
  std::ranges::sort(new_keys);
  return {copy, new_keys};
}

class AdmissionPropertyTest : public testing::TestWithParam<Traffic> {};

TEST_P(AdmissionPropertyTest, RotatedFilesCountOnceInAnyOrder) {
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Keys keys = generate_capture(random, GetParam()).keys;
    std::vector<Keys> files;
    for (std::size_t begin = 0; begin < kRecordCount; begin += files.back().size()) {
      const std::size_t end = begin + 1100 + (random() % 2000);
      files.push_back(slice_keys(keys, begin, end + 1100 > kRecordCount ? kRecordCount : end));
    }
    if (random() % 2 == 0) {
      std::ranges::shuffle(files, random);
    }
    const bool deletes_files = random() % 2 == 0;
    const ReadSchedule schedule{&random, random() % 4, random() % 2 == 0};
    AdmissionDriver driver;
    for (std::size_t index = 0; index < files.size(); ++index) {
      const AdmissionResult result =
          driver.write_and_collect(fmt::format("/a/{}", index), files[index], schedule);
      ASSERT_TRUE(has_all_indexes(result, files[index].size())) << index << ' ' << result.refusal;
      if (deletes_files) {
        driver.delete_all_files();
      }
    }
    for (std::size_t index = 0; index < files.size(); ++index) {
      const auto result =
          driver.write_and_collect(fmt::format("/b/copy{}", index), files[index], schedule);
      ASSERT_TRUE(has_all_indexes(result, 0)) << index << ' ' << result.refusal;
    }
  }
}

TEST_P(AdmissionPropertyTest, DerivedCopyCountsOnceOrIsRefusedWhateverTheSchedule) {
  std::map<std::string, int> outcome_counts;
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    std::mt19937_64 random(seed);
    const auto [keys, is_reordered] = generate_capture(random, GetParam());
    const std::array<std::size_t, 4> cuts = {0, 2200 + (random() % 700), 5200 + (random() % 700),
                                             kCollectedCount};
    AdmissionDriver driver;
    for (std::size_t index = 0; index < 3; ++index) {
      driver.write_and_collect(fmt::format("/a/{}", index),
                               slice_keys(keys, cuts[index], cuts[index + 1]));
    }
    const bool deletes_files = random() % 2 == 0;
    if (deletes_files) {
      driver.delete_all_files();
    }
    for (const Copy kind : {Copy::kOverlap, Copy::kSmallOverlap, Copy::kExcerpt, Copy::kFilter,
                            Copy::kMerge, Copy::kSort, Copy::kConcatenation}) {
      SCOPED_TRACE(fmt::format("seed {}, copy {}", seed, static_cast<int>(kind)));
      const auto [copy, new_keys] = derive_copy(random, keys, kind, cuts[1]);
      if (copy.empty()) {
        continue;
      }
      const bool is_in_same_directory = random() % 2 == 0;
      const std::string path = is_in_same_directory ? "/a/copy" : "/b/copy";
      AdmissionDriver whole = driver;
      const AdmissionResult result = whole.write_and_collect(path, copy);
      const Keys sent_keys = get_sent_keys(copy, result);

      // Only the packets that are reported as ambiguous can count twice.
      Keys excess_keys;
      std::ranges::set_difference(sent_keys, new_keys, std::back_inserter(excess_keys));
      ASSERT_LE(excess_keys.size(), result.ambiguous_count);
      ASSERT_TRUE(result.ambiguous_count == 0 || is_in_same_directory);
      ASSERT_TRUE(excess_keys.size() <= 3 || GetParam() == Traffic::kIdentical);
      ASSERT_TRUE(result.is_refused() || std::ranges::includes(sent_keys, new_keys));
      const bool is_provable =
          kind == Copy::kConcatenation ||
          (kind == Copy::kOverlap && !deletes_files && !is_reordered &&
           GetParam() == Traffic::kDistinct && copy.size() > kRecordCount - kCollectedCount + 1);
      ASSERT_TRUE(!is_provable || (!result.is_refused() && sent_keys == new_keys))
          << result.refusal;
      ++outcome_counts[result.is_refused() ? "refused" : excess_keys.empty() ? "exact" : "excess"];

      AdmissionDriver interrupted = driver;
      const auto repeat = interrupted.write_and_collect(path, copy, {&random, random() % 5});
      ASSERT_EQ(repeat.sent_indexes, result.sent_indexes);
      ASSERT_EQ(repeat.is_refused(), result.is_refused());
      ASSERT_TRUE(whole.collect_file(path).sent_indexes.empty());

      // A growing file can be decided before its end, but never without the same proofs.
      AdmissionDriver growing = driver;
      const auto grown = growing.write_and_collect(path, copy, {&random, random() % 3, true});
      excess_keys.clear();
      std::ranges::set_difference(get_sent_keys(copy, grown), new_keys,
                                  std::back_inserter(excess_keys));
      ASSERT_LE(excess_keys.size(), grown.ambiguous_count);
      ASSERT_TRUE(grown.is_refused() ||
                  std::ranges::includes(get_sent_keys(copy, grown), new_keys));

      if (result.is_refused()) {
        const auto skipped =
            whole.collect_file(path, OverlapPolicy::kSkip, {&random, random() % 3});
        ASSERT_FALSE(skipped.is_refused());
        ASSERT_TRUE(std::ranges::includes(new_keys, get_sent_keys(copy, skipped)));
        const auto appended =
            interrupted.collect_file(path, OverlapPolicy::kAppend, {&random, random() % 3});
        Keys all_keys;
        std::ranges::merge(sent_keys, get_sent_keys(copy, appended), std::back_inserter(all_keys));
        ASSERT_TRUE(std::ranges::includes(all_keys, new_keys));
        ASSERT_TRUE(has_all_indexes(interrupted.collect_file(path, OverlapPolicy::kAppend), 0));
      }
    }
  }
  for (const auto& [outcome, count] : outcome_counts) {
    RecordProperty(outcome, count);
  }
}

TEST_P(AdmissionPropertyTest, EvictionCausesRefusalsButNoDuplicates) {
  constexpr std::size_t kEntryCount = 3;
  constexpr std::size_t kFileSize = 1500;
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Keys keys = generate_capture(random, GetParam()).keys;
    AdmissionDriver driver(kEntryCount);
    for (std::size_t begin = 0; begin < kRecordCount; begin += kFileSize) {
      const auto result = driver.write_and_collect(fmt::format("/a/{}", begin),
                                                   slice_keys(keys, begin, begin + kFileSize),
                                                   {&random, random() % 3});
      ASSERT_TRUE(has_all_indexes(result, kFileSize)) << result.refusal;
    }
    for (std::size_t begin = 0; begin < kRecordCount; begin += kFileSize) {
      const auto result =
          driver.collect_file(fmt::format("/a/{}", begin), OverlapPolicy::kDefault, {&random});
      ASSERT_TRUE(result.sent_indexes.empty());
      ASSERT_EQ(result.is_refused(), begin < kRecordCount - (kEntryCount * kFileSize));
    }
  }
}

TEST_P(AdmissionPropertyTest, GrowingFileAndItsCopiesCountOnce) {
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Keys keys = generate_capture(random, GetParam()).keys;
    AdmissionDriver driver;
    const std::size_t begin = 1100 + (random() % 2000);
    driver.write_and_collect("/a/previous", slice_keys(keys, 0, begin));
    AdmissionResult total;
    for (std::size_t end = begin; end < kRecordCount;) {
      end = std::min(kRecordCount, end + 1 + (random() % choose_value(random, {3, 300, 3000})));
      if (random() % 2 == 0) {
        driver.delete_file("/a/current");  // As rsync replaces it.
      }
      const auto result = driver.write_and_collect(
          end == kRecordCount ? "/a/current.gz" : "/a/current", slice_keys(keys, begin, end),
          {&random, random() % 3, random() % 2 == 0});
      ASSERT_FALSE(result.is_refused()) << result.refusal;
      std::ranges::copy(result.sent_indexes, std::back_inserter(total.sent_indexes));
    }
    ASSERT_TRUE(has_all_indexes(total, kRecordCount - begin));
    ASSERT_EQ(driver.load_ledger().get_entries().size(), 2U);
  }
}

TEST_P(AdmissionPropertyTest, SmallRotatedFilesNeverLosePackets) {
  for (std::uint64_t seed = 0; seed < get_seed_count(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Keys keys = generate_capture(random, GetParam()).keys;
    AdmissionDriver driver;
    driver.write_and_collect("/a/first", slice_keys(keys, 0, 1000));
    for (std::size_t index = 0, begin = 1000; index < 12; ++index) {
      const std::size_t size = 1 + (random() % choose_value(random, {3, 30, 300}));
      const auto result =
          driver.write_and_collect(fmt::format("/a/{}", index),
                                   slice_keys(keys, begin, begin + size), {&random, random() % 3});
      ASSERT_TRUE(has_all_indexes(result, size) ||
                  (result.is_refused() && GetParam() == Traffic::kIdentical))
          << index << ' ' << result.refusal;
      begin += size;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Traffic, AdmissionPropertyTest,
                         testing::Values(Traffic::kDistinct, Traffic::kRareDuplicates,
                                         Traffic::kMirrored, Traffic::kIdentical));

}  // namespace
}  // namespace trafmat
