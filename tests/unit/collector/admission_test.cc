#include <gmock/gmock.h>

#include <algorithm>

#include "unit/collector/admission_driver.h"

namespace trafmat {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using Action = Decision::Action;

constexpr CaptureTime kEpoch = 1'700'000'000 * kMicrosecondsPerSecond;
constexpr std::size_t kRefused = SIZE_MAX;

RecordKey make_key(std::uint64_t time, std::uint64_t hash, InterfaceId interface = 0) {
  return {kEpoch + time, static_cast<std::uint32_t>(hash), interface};
}

template <typename Function>
Keys generate_keys(std::size_t begin, std::size_t end, std::size_t step, Function get_key) {
  Keys keys;
  for (std::size_t index = begin; index < end; index += step) {
    keys.push_back(get_key(index));
  }
  return keys;
}

// Different packets, 100 microseconds apart.
Keys make_keys(std::size_t begin, std::size_t end, InterfaceId interface = 0,
               std::size_t step = 1) {
  return generate_keys(begin, end, step,
                       [&](std::size_t index) { return make_key(100 * index, index, interface); });
}

Keys make_flood(std::size_t begin, std::size_t end, std::size_t step, InterfaceId interface = 0) {
  return generate_keys(begin, end, step,
                       [&](std::size_t time) { return make_key(time, time % 2, interface); });
}

Keys make_hdr_keys(std::size_t begin, std::size_t end) {
  return generate_keys(begin, end, 1, [](std::size_t index) {
    return make_header_key({static_cast<std::uint32_t>(index), 1, 0});
  });
}

// Two unnamed interfaces write blocks of 100 packets in turn.
Keys make_blocks(std::size_t begin, std::size_t end, std::size_t link_count) {
  return generate_keys(begin, end, 1, [&](std::size_t index) {
    return make_key((10'000 * (index / 200)) + (100 * (index % 100)) + (index * 7919 % 97),
                    index % link_count);
  });
}

Keys operator+(Keys left, const Keys& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

Keys sort_keys(Keys keys) {
  std::ranges::sort(keys);
  return keys;
}

std::size_t count_sent_records(const AdmissionResult& result) {
  return result.is_refused() ? kRefused : result.sent_indexes.size();
}

struct FilePair {
  std::string name;
  Keys first_keys;
  Keys second_keys;
  std::size_t expected_count = 0;
  bool deletes_first_file = false;
  std::string second_path = "/a/1";
};

std::vector<FilePair> list_file_pairs() {
  const Keys burst =
      generate_keys(100, 110, 1, [](std::size_t index) { return make_key(10'000, index); });
  const Keys repeats(3, make_key(0, 0));
  const auto make_slow_flood = [](std::size_t begin, std::size_t end) {
    return generate_keys(begin, end, 1,
                         [](std::size_t index) { return make_key(1000 * index, 1); });
  };
  const Keys other_tap =
      generate_keys(2000, 3000, 1, [](std::size_t index) { return make_key(100 * index, ~index); });
  const auto make_untimed_keys = [](std::size_t begin, std::size_t end) {
    return generate_keys(begin, end, 1, [](std::size_t index) {
      return RecordKey{0, static_cast<std::uint32_t>(index)};
    });
  };
  return {
      {"Copy", make_keys(0, 5000), make_keys(0, 5000), 0, true, "/b/1"},
      {"ConversionToPcap", make_keys(0, 5000, 1), make_keys(0, 5000), 0, true},
      {"LongerCopy", make_keys(0, 5000), make_keys(0, 6000), 1000, true},
      {"CopyAfterEarlierPackets", make_keys(1000, 5000), make_keys(0, 6000), 2000, true},
      {"ShorterCopy", make_keys(0, 5000), make_keys(0, 3000), 0},
      {"ShorterCopyOfDeletedFile", make_keys(0, 5000), make_keys(0, 3000), kRefused, true},
      {"FirstPacketOnly", make_keys(0, 5000), make_keys(0, 1), kRefused},
      {"ShrunkFile", make_keys(0, 5000), make_keys(0, 1), 0, false, "/a/0"},
      {"OverlapWithinBoundaryKeys", make_keys(0, 5000), make_keys(4000, 6000), 1000, true},
      {"OverlapBeyondBoundaryKeys", make_keys(0, 5000), make_keys(3000, 6000), 1000},
      {"OverlapWithDeletedFile", make_keys(0, 5000), make_keys(3000, 6000), kRefused, true},
      {"OverlapWithinOneTimestamp", make_keys(0, 100) + burst, burst + make_keys(110, 200), 90},
      {"OneEqualPacketInOneDirectory", make_keys(0, 100), make_keys(99, 200), 101},
      {"OneEqualPacketInTwoDirectories", make_keys(0, 100), make_keys(99, 200), kRefused, false,
       "/b/1"},
      {"OneLatePacketOfADeletedFile", make_keys(0, 5000),
       make_keys(5000, 5010) + Keys{make_key(250'001, 0)} + make_keys(5010, 5100), 101, true},
      {"LateLastPacketOfADeletedFile", make_keys(0, 5000),
       make_keys(5000, 5010) + Keys{make_key(250'001, 0)}, 11, true},
      {"OneLatePacketInAnotherDirectory", make_keys(0, 5000),
       make_keys(5000, 5010) + Keys{make_key(250'001, 0)}, kRefused, true, "/b/1"},
      {"TwoLatePacketsOfADeletedFile", make_keys(0, 5000),
       make_keys(5000, 5010) + make_keys(2500, 2502) + make_keys(5010, 5100), kRefused, true},
      {"SecondTap", make_keys(0, 5000), other_tap, 1000},
      {"SecondTapOfDeletedFile", make_keys(0, 5000), other_tap, kRefused, true},
      {"FilteredCopy", make_keys(0, 100), make_keys(10, 200, 0, 2), kRefused, true},
      {"LaggingInterface", make_keys(0, 90, 1) + make_keys(0, 90, 2) + make_keys(1000, 1300, 1),
       make_keys(1000, 1400, 2), 400},
      {"WholeFileOfAnotherInterface", make_keys(0, 100, 1), make_keys(0, 200, 2), 200},
      {"SubsetOnAnotherInterface", make_keys(0, 100, 1), make_keys(10, 200, 2, 2), 95},
      {"FloodOnNamedInterfaces", make_flood(1005, 2000, 7, 1), make_flood(0, 3000, 5, 2), 600},
      {"FloodOnUnnamedInterfaces", make_flood(1005, 2000, 7), make_flood(0, 3000, 5), kRefused},
      {"MergedCopyOfNamedInterfaces", make_keys(0, 1000, 1),
       sort_keys(make_keys(0, 1000, 1) + make_keys(0, 1000, 2)), 1000},
      {"ReorderedBeginning", make_blocks(1050, 2050, 2), make_blocks(0, 1090, 2), kRefused},
      {"ReorderedEnd", make_blocks(1050, 2050, 2), make_blocks(2040, 3000, 2), kRefused},
      {"MergedCopyOfOneLink", make_flood(10'000, 20'000, 100), make_flood(0, 30'000, 25), kRefused},
      {"SortedCopy", make_blocks(1050, 2050, 1), sort_keys(make_blocks(0, 3000, 1)), kRefused,
       true},
      {"TruncatedFloodAfterLaterPackets", make_slow_flood(300, 700),
       make_slow_flood(700, 800) + make_slow_flood(100, 400), kRefused},
      {"OverlapOfALaggingNamedInterface", make_keys(100, 200, 1) + make_keys(0, 100, 2),
       make_keys(50, 300, 2), 200},
      {"OverlapOfALaggingUnnamedInterface", make_keys(100, 200) + make_keys(0, 100),
       make_keys(150, 300), kRefused},
      {"ShorterCopyOfUnnamedInterfaces", make_keys(5000, 5100) + make_keys(0, 100),
       make_keys(5000, 5100) + make_keys(0, 50), 0},
      {"LongerCopyOfUnnamedInterfaces", make_keys(100, 200) + make_keys(0, 100),
       make_keys(100, 200) + make_keys(0, 150), 50},
      {"BurstAcrossRotation", repeats, repeats + make_keys(1, 101), 103, true},
      {"MirroredPacketAcrossRotation", make_keys(0, 1), make_keys(0, 2) + make_keys(1, 2), 3},
      {"SinglePacketRepeatedAfterRotation", make_keys(0, 1), make_keys(0, 100), 100},
      {"ReorderedBurstAcrossRotation", make_flood(0, 2, 1) + make_flood(1, 2, 1),
       make_flood(0, 2, 1) + make_flood(1, 9, 1), 10},
      {"CompressedBurst", repeats, repeats, 0, true, "/a/0.gz"},
      {"MovedBurst", repeats, repeats, 0, true, "/b/0"},
      {"ConvertedSinglePacket", make_keys(0, 1), make_keys(0, 1), 0, true},
      {"OtherUntimedCapture", make_untimed_keys(0, 100), make_untimed_keys(100, 200), 100, true},
      {"OverlappingUntimedCapture", make_untimed_keys(0, 100), make_untimed_keys(50, 200),
       kRefused},
  };
}

class FilePairTest : public testing::TestWithParam<FilePair> {};

TEST_P(FilePairTest, SecondFileHasTheExpectedCountWhateverTheSchedule) {
  const FilePair& pair = GetParam();
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    const ReadSchedule schedule{seed == 0 ? nullptr : &random, seed % 3};
    AdmissionDriver driver;
    driver.write_and_collect("/a/0", pair.first_keys, schedule);
    if (pair.deletes_first_file) {
      driver.delete_all_files();
    }

    const auto result = driver.write_and_collect(pair.second_path, pair.second_keys, schedule);

    ASSERT_EQ(count_sent_records(result), pair.expected_count) << seed << ' ' << result.refusal;
    ASSERT_EQ(count_sent_records(driver.collect_file(pair.second_path)),
              result.is_refused() ? kRefused : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Admission, FilePairTest, testing::ValuesIn(list_file_pairs()),
                         [](const auto& parameter) { return parameter.param.name; });

TEST(AdmissionTest, SmallFilesOfBurstsCountOnce) {
  for (const auto [burst_size, run_size] : {std::pair{16U, 8U}, {100U, 30U}, {3U, 200U}}) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
      std::mt19937_64 random(seed);
      AdmissionDriver driver;
      for (std::size_t number = 0, begin = 0; number < 60; ++number) {
        const std::size_t size = 1 + (random() % (random() % 2 == 0 ? 5 : 100));
        const auto result =
            driver.write_and_collect(fmt::format("/a/{}", number),
                                     generate_keys(begin, begin + size, 1, [&](std::size_t index) {
                                       return make_key(index / run_size, index / burst_size);
                                     }));
        ASSERT_EQ(count_sent_records(result), size)
            << burst_size << ' ' << seed << ' ' << number << ' ' << result.refusal;
        begin += size;
      }
      for (std::size_t number = 0; number < 60; ++number) {
        ASSERT_EQ(count_sent_records(driver.collect_file(fmt::format("/a/{}", number))), 0U);
      }
    }
  }
}

TEST(AdmissionTest, ConcatenationWithABurstAddsNothing) {
  const Keys burst(3, make_key(10'000, 0));
  AdmissionDriver driver;
  driver.write_and_collect("/a/0", make_keys(0, 100));
  driver.write_and_collect("/a/1", burst);

  EXPECT_EQ(count_sent_records(driver.write_and_collect("/a/all", make_keys(0, 100) + burst)), 0U);
}

TEST(AdmissionTest, FileThatGrowsAfterItsConcatenationCountsOnce) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/growing", make_keys(100, 200));
  EXPECT_EQ(count_sent_records(driver.write_and_collect("/b/first", make_keys(50, 250))), 100U);
  EXPECT_EQ(count_sent_records(driver.write_and_collect("/a/growing", make_keys(100, 300))), 50U);

  EXPECT_EQ(count_sent_records(driver.write_and_collect("/b/second", make_keys(50, 400))), 100U);
}

TEST(AdmissionTest, OverlappingExportsCountOnce) {
  AdmissionDriver driver;
  for (const auto [begin, end, new_count] :
       std::vector<std::array<std::size_t, 3>>{{1000, 2000, 1000},
                                               {2000, 3001, 1001},
                                               {2500, 4000, 999},
                                               {3995, 4100, 100},
                                               {9000, 9500, 500},
                                               {0, 10000, 6400},
                                               {5000, 10000, 0}}) {
    EXPECT_EQ(count_sent_records(
                  driver.write_and_collect(fmt::format("/a/{}", begin), make_keys(begin, end))),
              new_count)
        << begin;
  }
}

TEST(AdmissionTest, RotatedFilesAreSentWithoutReadingEarlierOnes) {
  AdmissionDriver driver;
  const auto make_file = [](std::size_t begin, InterfaceId interface) {
    return generate_keys(begin, begin + 5001, 1,
                         [&](std::size_t index) { return make_key(index / 10, index, interface); });
  };
  driver.write_and_collect("/a/0", make_file(0, 1) + make_file(0, 2));

  const auto result = driver.write_and_collect("/a/1", make_file(5001, 1) + make_file(5001, 2));

  EXPECT_EQ(count_sent_records(result), 10'002U);
  EXPECT_EQ(result.file_read_count + result.ambiguous_count, 0U);
}

TEST(AdmissionTest, RefusalNamesTheEarlierInputThePeriodAndTheOption) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/original", make_keys(0, 100));

  EXPECT_THAT(
      driver.write_and_collect("/a/filtered", make_keys(10, 200, 0, 2)).refusal,
      AllOf(HasSubstr("/a/original"), HasSubstr("--overlap skip"), HasSubstr("--overlap append"),
            HasSubstr("from 2023-11-14T22:13:20.001000Z to 2023-11-14T22:13:20.009900Z")));
}

TEST(AdmissionTest, PolicyDecidesOnlyAmbiguousRecords) {
  const std::array keys = {make_keys(10, 200, 0, 2), make_keys(99, 200), make_keys(50, 200)};
  const std::map<OverlapPolicy, std::array<std::size_t, 3>> expected_counts = {
      {OverlapPolicy::kDefault, {kRefused, 101, 100}},
      {OverlapPolicy::kSkip, {50, 100, 100}},
      {OverlapPolicy::kAppend, {95, 101, 100}},
      {OverlapPolicy::kRefuse, {kRefused, kRefused, 100}},
      {OverlapPolicy::kReplay, {95, 101, 150}}};
  for (const auto& [policy, counts] : expected_counts) {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      AdmissionDriver driver;
      driver.write_and_collect("/a/0", make_keys(0, 100));
      driver.write_file("/a/1", keys[index]);
      EXPECT_EQ(count_sent_records(driver.collect_file("/a/1", policy)), counts[index])
          << static_cast<int>(policy) << ' ' << index;
    }
  }
}

TEST(AdmissionTest, LongPrefixThatDiffersLateIsReadAgain) {
  std::mt19937_64 random(1);
  AdmissionDriver driver;
  driver.write_and_collect("/a/0", make_keys(0, 1000));
  driver.write_and_collect("/a/1", make_keys(0, 200'000));

  const auto result = driver.write_and_collect(
      "/a/2", make_keys(0, 150'000) + make_keys(300'000, 400'000), {&random});

  EXPECT_EQ(result.rewind_count, 1U);
  EXPECT_EQ(count_sent_records(result), 100'000U) << result.refusal;
}

TEST(AdmissionTest, PartialUploadWaitsForItsRemainder) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/0", make_keys(0, 5000));
  driver.write_file("/a/upload", {});
  InputLedger ledger = driver.load_ledger();
  Admission admission(ledger, driver.describe_file("/a/upload"));

  admission.add_keys(make_keys(0, 1));
  admission.end_input(false);
  EXPECT_EQ(admission.get_decision().action, Action::kNeedsRecords);
  EXPECT_TRUE(admission.is_shorter_version());

  admission.add_keys(make_keys(1, 5000));
  EXPECT_EQ(admission.get_decision().action, Action::kSkip);
  EXPECT_FALSE(admission.is_shorter_version());
}

TEST(AdmissionTest, IdleFileSendsTheIdenticalPacketAfterARotation) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/0", make_keys(0, 100));
  driver.write_file("/a/1", {});
  InputLedger ledger = driver.load_ledger();
  Admission admission(ledger, driver.describe_file("/a/1"));

  admission.add_keys(make_keys(99, 101));
  EXPECT_EQ(admission.get_decision().action, Action::kNeedsRecords);
  admission.end_input(false);

  const Decision decision = admission.get_decision();
  EXPECT_EQ(decision.action, Action::kSend);
  EXPECT_TRUE(decision.is_ambiguous);
}

TEST(AdmissionTest, CopyContinuesAnInterruptedPipeInItsEntry) {
  AdmissionDriver driver;
  const auto pipe = driver.collect_input({.is_live = true, .stream_id = 7}, make_keys(0, 100),
                                         OverlapPolicy::kDefault, {.last_offset = 60});

  const auto copy = driver.write_and_collect("/a/saved", make_keys(0, 100));

  EXPECT_EQ(count_sent_records(copy), 40U);
  EXPECT_EQ(copy.entry_id, pipe.entry_id);
  EXPECT_EQ(driver.load_ledger().find_entry(copy.entry_id)->stream_ids,
            std::vector<std::uint64_t>{7});
}

TEST(AdmissionTest, ContinuedEntryMatchesACopyOfTheWholeInput) {
  AdmissionDriver driver;
  const EntryId id = driver
                         .collect_input({.is_live = true}, make_keys(0, 100),
                                        OverlapPolicy::kDefault, {.last_offset = 60})
                         .entry_id;
  InputLedger ledger = driver.load_ledger();
  Admission admission(ledger, {.is_live = true, .continued_entry_id = id});
  admission.add_keys(make_keys(60, 100));
  ASSERT_EQ(admission.get_decision().action, Action::kSend);
  admission.advance_entry(40);
  driver.commit_updates(ledger);

  EXPECT_EQ(count_sent_records(driver.write_and_collect("/a/saved", make_keys(0, 110))), 10U);
}

TEST(AdmissionTest, LivePipeDiscardsOnlyTheAmbiguousPeriod) {
  AdmissionDriver driver;
  driver.collect_input({.is_live = true}, make_keys(0, 200), OverlapPolicy::kDefault,
                       {.last_offset = 100});

  const auto result = driver.collect_input({.is_live = true}, make_keys(90, 200));

  EXPECT_EQ(result.discarded_count, 10U);
  EXPECT_EQ(count_sent_records(result), 100U);
}

TEST(AdmissionTest, InterfaceDiscardsOnlyThePeriodOfAnotherHostBeforeItsSession) {
  const std::vector<PacketHeader> headers(10);
  InputLedger ledger(AdmissionDriver::kCursorKey);
  const auto decide_period = [&](Admission& admission, CaptureTime begin) {
    admission.add_headers(headers, {kEpoch + begin, kEpoch + begin + 100});
    const Action action = admission.get_decision().action;
    admission.advance_entry(headers.size());
    return action;
  };
  InputDescription description{
      .is_live = true, .has_receive_times = true, .clock_offset = ClockOffset{0, 20}};
  Admission first(ledger, description);
  ASSERT_EQ(decide_period(first, 0), Action::kSend);
  description.clock_offset = {5000, 20};
  Admission second(ledger, description);

  EXPECT_EQ(decide_period(second, 5120 + kMaxArrivalDelay), Action::kDiscard);
  EXPECT_EQ(decide_period(second, 5121 + kMaxArrivalDelay), Action::kSend);
  second.begin_exclusive_period();
  EXPECT_EQ(decide_period(second, 5000), Action::kSend);
  EXPECT_EQ(ledger.find_entry(second.get_entry_id())->chain.record_count, 30U);
}

// Returns the number of records that are sent.
std::uint64_t admit_whole_stream(InputLedger& ledger, const InputDescription& description,
                                 const Keys& keys) {
  Admission admission(ledger, description);
  admission.add_keys(keys);
  admission.end_input(true);
  std::uint64_t sent_count = 0;
  for (Decision decision = admission.get_decision(); decision.action != Action::kNeedsRecords;
       decision = admission.get_decision()) {
    if (decision.action == Action::kNeedsEarlierKeys) {
      admission.set_earlier_keys_unavailable();
      continue;
    }
    sent_count += decision.action == Action::kSend ? decision.record_count : 0;
    admission.advance_entry(decision.record_count);
  }
  admission.close_entry();
  return sent_count;
}

TEST(AdmissionTest, SecondRunningCaptureWithOtherTimestampsAddsNoDuplicate) {
  InputLedger ledger(AdmissionDriver::kCursorKey);
  const InputDescription description{.is_live = true, .clock_offset = ClockOffset{0, 20}};
  ASSERT_EQ(admit_whole_stream(ledger, description, make_keys(0, 1000)), 1000U);
  const Keys later_keys = generate_keys(
      500, 1500, 1, [](std::size_t index) { return make_key((100 * index) + 3, index); });

  EXPECT_EQ(admit_whole_stream(ledger, description, later_keys), 500U);
}

TEST(AdmissionTest, SkewOfTwoLeadersNeitherHidesAnOverlapNorDiscardsLaterPackets) {
  InputLedger ledger(AdmissionDriver::kCursorKey);
  InputDescription description{.is_live = true, .clock_offset = ClockOffset{-150'000, 20}};
  ASSERT_EQ(admit_whole_stream(ledger, description, make_keys(0, 1000)), 1000U);
  description.clock_offset = {0, 20};
  description.session_time = kEpoch + 100'000;

  EXPECT_TRUE(ledger.overlaps_other_input(1, {kEpoch, kEpoch + 100}, description.clock_offset));
  EXPECT_EQ(admit_whole_stream(ledger, description, make_keys(1001, 3000)), 1999U);
}

TEST(AdmissionTest, VerifiedPrefixReplacesItsLegacyEntry) {
  AdmissionDriver driver;
  InputLedger ledger = driver.load_ledger();
  LedgerEntry legacy_entry{.id = 5, .legacy_cursor = "cursor"};
  legacy_entry.ranges[kUnnamedInterface].add_times(make_keys(0, 100));
  ledger.put_entry(legacy_entry);
  driver.commit_updates(ledger);
  ASSERT_THAT(driver.write_and_collect("/a/0", make_keys(0, 150)).refusal,
              HasSubstr("earlier release"));
  InputDescription description = driver.describe_file("/a/0");
  description.verified_prefix = {100, {5}};

  EXPECT_EQ(count_sent_records(driver.collect_input(description, make_keys(0, 150))), 50U);

  EXPECT_EQ(driver.load_ledger().find_entry(5)->legacy_cursor, "");
  EXPECT_EQ(count_sent_records(driver.write_and_collect("/b/1", make_keys(0, 160))), 10U);
}

TEST(AdmissionTest, OnlyAClosedVersionOfAFileIsUnchanged) {
  AdmissionDriver driver;
  const auto is_unchanged = [&](const std::string& path) {
    return driver.load_ledger().find_unchanged_file(driver.describe_file(path).file->status) !=
           nullptr;
  };
  driver.write_and_collect("/a/0", make_keys(0, 100), {.last_offset = 50});
  EXPECT_FALSE(is_unchanged("/a/0"));
  driver.write_and_collect("/b/part", make_keys(0, 50));
  EXPECT_FALSE(is_unchanged("/a/0"));
  EXPECT_EQ(count_sent_records(driver.collect_file("/a/0")), 50U);
  driver.write_and_collect("/a/0.gz", make_keys(0, 100));
  EXPECT_TRUE(is_unchanged("/a/0") && is_unchanged("/a/0.gz"));
  driver.write_file("/a/0", make_keys(100, 200));
  EXPECT_FALSE(is_unchanged("/a/0"));
}

TEST(HdrAdmissionTest, SameFileResumesAfterCrashesRenamesAndCompression) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    const ReadSchedule schedule{&random, 3, true};
    AdmissionDriver driver;
    EXPECT_EQ(
        count_sent_records(driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 5000), schedule)),
        5000U);
    driver.rename_file("/a/0.hdr", "/a/1.hdr");
    EXPECT_EQ(
        count_sent_records(driver.write_and_collect("/a/1.hdr", make_hdr_keys(0, 6000), schedule)),
        1000U);
    EXPECT_EQ(count_sent_records(
                  driver.write_and_collect("/a/2.hdr.gz", make_hdr_keys(0, 6001), schedule)),
              1U);
    EXPECT_EQ(
        count_sent_records(driver.write_and_collect("/a/1.hdr", make_hdr_keys(1, 100), schedule)),
        99U);
  }
}

TEST(HdrAdmissionTest, RepeatedHeadersOfAnotherInputAreAmbiguous) {
  const Keys prefix = make_hdr_keys(0, 4096);
  const std::vector<std::tuple<std::string, Keys, std::size_t>> cases = {
      {"/a/1.hdr", make_hdr_keys(0, 5000), kRefused},
      {"/a/1.hdr", prefix + make_hdr_keys(1, 2000), kRefused},
      {"/a/0.hdr", prefix + make_hdr_keys(1, 2000), kRefused},
      {"/a/0.hdr", make_hdr_keys(0, 100), kRefused},
      {"/b/1.hdr.gz", make_hdr_keys(0, 5000), kRefused},
      {"/a/1.hdr", make_hdr_keys(0, 4095) + make_hdr_keys(1, 6), 4100},
      {"/a/1.hdr", make_hdr_keys(0, 1) + make_hdr_keys(0, 1), 2}};
  std::mt19937_64 random(1);
  for (const auto& [path, keys, expected_count] : cases) {
    AdmissionDriver driver;
    driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 5000));
    EXPECT_EQ(count_sent_records(driver.write_and_collect(path, keys, {&random, 2})),
              expected_count)
        << path << keys.size();
  }
}

TEST(HdrAdmissionTest, OnlyTheLastFileOfAPathIsResumedByThatPath) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/current.hdr", make_hdr_keys(0, 5));
  driver.rename_file("/a/current.hdr", "/a/0.hdr");
  driver.write_and_collect("/a/current.hdr", make_hdr_keys(5, 10));
  driver.rename_file("/a/current.hdr", "/a/1.hdr");
  ASSERT_EQ(count_sent_records(driver.write_and_collect("/a/0.hdr.gz", make_hdr_keys(0, 5))), 0U);

  EXPECT_TRUE(driver.write_and_collect("/a/current.hdr", make_hdr_keys(0, 5)).is_refused());
}

TEST(HdrAdmissionTest, PolicyDecidesTheRepeatedHeadersOnce) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 100));
  driver.write_file("/a/1.hdr", make_hdr_keys(0, 150));
  AdmissionDriver other_driver = driver;

  for (const std::size_t factor : {1, 0}) {
    EXPECT_EQ(count_sent_records(driver.collect_file("/a/1.hdr", OverlapPolicy::kSkip)),
              50 * factor);
    EXPECT_EQ(count_sent_records(other_driver.collect_file("/a/1.hdr", OverlapPolicy::kAppend)),
              150 * factor);
  }
}

TEST(HdrAdmissionTest, NewCopyOfAnEvictedInputIsAmbiguous) {
  const std::vector<std::tuple<std::size_t, Keys, std::size_t>> cases = {
      {1, make_hdr_keys(0, 1), kRefused},
      {100, make_hdr_keys(0, 100), kRefused},
      {100, make_hdr_keys(0, 101), kRefused},
      {100, make_hdr_keys(0, 50), kRefused},
      {100, make_hdr_keys(0, 99) + make_hdr_keys(0, 1), 100},
      {4096, make_hdr_keys(0, 5000), kRefused},
      {5000, make_hdr_keys(0, 4096) + make_hdr_keys(0, 1), kRefused},
      {5000, make_hdr_keys(0, 4095) + make_hdr_keys(1, 6), 4100},
      {5000, make_hdr_keys(0, 1) + make_hdr_keys(0, 1), 2}};
  std::mt19937_64 random(1);
  for (const auto& [evicted_count, keys, expected_count] : cases) {
    AdmissionDriver driver(1);
    driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, evicted_count));
    driver.write_and_collect("/a/1.hdr", make_hdr_keys(10'000, 10'001));

    const auto result = driver.write_and_collect("/a/2.hdr", keys, {&random, 2, true});

    EXPECT_EQ(count_sent_records(result), expected_count) << evicted_count << ' ' << keys.size();
    EXPECT_EQ(result.ambiguous_count, 0U);
  }
}

TEST(HdrAdmissionTest, NewInputIsReportedAsAmbiguousOnceAnEvictedOneIsForgotten) {
  constexpr std::size_t kKeptCount = EvictedInputs::kMaxBlockCount * EvictedInputs::kInputsPerBlock;
  AdmissionDriver driver(1);
  InputLedger ledger = driver.load_ledger();
  for (std::size_t index = 0; index < kKeptCount + 2; ++index) {
    LedgerEntry entry{.id = index + 1, .is_hdr = true};
    entry.chain.add_keys(make_hdr_keys(index, index + 1));
    ledger.put_entry(entry);
    if (index == kKeptCount) {
      EXPECT_FALSE(ledger.get_evicted_inputs().has_forgotten_hdr_input());
    }
  }
  driver.commit_updates(ledger);
  driver.write_file("/a/forgotten.hdr", make_hdr_keys(127, 128));

  EXPECT_TRUE(driver.write_and_collect("/a/kept.hdr", make_hdr_keys(128, 129)).is_refused());
  EXPECT_TRUE(driver.collect_file("/a/forgotten.hdr", OverlapPolicy::kRefuse).is_refused());
  const auto result = driver.collect_file("/a/forgotten.hdr", OverlapPolicy::kSkip);
  EXPECT_EQ(count_sent_records(result), 1U);
  EXPECT_EQ(result.ambiguous_count, 1U);
}

TEST(HdrAdmissionTest, FileOlderThanAnUndigestedOneOrWithRandomStatusesIsAmbiguous) {
  AdmissionDriver driver(1);
  driver.write_file("/a/old.hdr", make_hdr_keys(300, 400));
  driver.write_file("/a/new.hdr", make_hdr_keys(400, 500));
  driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 100));
  driver.write_and_collect("/a/1.hdr", make_hdr_keys(100, 200));
  EXPECT_THAT(driver.collect_file("/a/0.hdr").refusal, HasSubstr("same headers"));
  // The digests of the evicted input prove that an older file is new.
  EXPECT_EQ(count_sent_records(driver.collect_file("/a/new.hdr")), 100U);
  InputLedger ledger = driver.load_ledger();
  ledger.extend_hdr_horizon(driver.describe_file("/a/0.hdr").file.value().status.modification_time);
  driver.commit_updates(ledger);
  EXPECT_THAT(driver.collect_file("/a/old.hdr").refusal, HasSubstr("last modified"));

  driver.write_file("/a/2.hdr", make_hdr_keys(200, 300));
  InputDescription description = driver.describe_file("/a/2.hdr");
  description.has_random_statuses = true;
  EXPECT_THAT(driver.collect_input(description, make_hdr_keys(200, 300)).refusal,
              HasSubstr("shred"));
  EXPECT_EQ(count_sent_records(driver.collect_file("/a/2.hdr")), 100U);
}

TEST(HdrAdmissionTest, CopyOfALongerVersionAddsNothing) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 1000));
  EXPECT_EQ(count_sent_records(driver.write_and_collect("/a/1.hdr.gz", make_hdr_keys(0, 5000))),
            4000U);
  EXPECT_EQ(count_sent_records(driver.write_and_collect("/a/2.hdr.gz", make_hdr_keys(0, 5000))),
            0U);
  const auto shorter = driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 3000));
  EXPECT_TRUE(shorter.sent_indexes.empty() && shorter.is_shorter_version);
}

TEST(HdrAdmissionTest, GrowthThatAnotherFileHasSentIsAmbiguous) {
  AdmissionDriver driver;
  driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 5000));
  driver.write_file("/b/0.hdr", make_hdr_keys(0, 9000));
  EXPECT_EQ(count_sent_records(driver.collect_file("/b/0.hdr", OverlapPolicy::kSkip)), 4000U);

  const auto result = driver.write_and_collect("/a/0.hdr", make_hdr_keys(0, 9500));
  EXPECT_TRUE(result.is_refused() && result.sent_indexes.empty());
  EXPECT_EQ(count_sent_records(driver.collect_file("/a/0.hdr", OverlapPolicy::kSkip)), 500U);
}

// The keys of make_keys() as another socket has them: each `period`-th is `skew` later.
Keys make_skewed_keys(std::size_t begin, std::size_t end, std::size_t period, CaptureTime skew) {
  return generate_keys(begin, end, 1, [&](std::size_t index) {
    return make_key((100 * index) + (index % period == 0 ? skew : 0), index);
  });
}

TEST(SecondCaptureTest, PacketsWithSkewedTimestampsAreAmbiguous) {
  for (const auto& [period, skew] : {std::pair(1U, 1U), {2U, 1U}, {7U, 90U}}) {
    AdmissionDriver driver;
    driver.write_and_collect("/a/0.pcap", make_keys(0, 3000));
    const auto result =
        driver.write_and_collect("/b/0.pcap", make_skewed_keys(1000, 4000, period, skew));
    EXPECT_TRUE(result.is_refused() && result.sent_indexes.empty()) << "period=" << period;
    EXPECT_EQ(count_sent_records(driver.collect_file("/b/0.pcap", OverlapPolicy::kSkip)), 1000U)
        << "period=" << period;
  }
}

TEST(SecondCaptureTest, RecurringHashDoesNotRefuseASecondTap) {
  const auto make_tap_keys = [](std::size_t tap) {
    return generate_keys(0, 3000, 1, [&](std::size_t index) {
      return make_key((100 * index) + (20 * tap), index % 500 == 250 ? 1 : (10'000 << tap) + index);
    });
  };
  AdmissionDriver driver;
  driver.write_and_collect("/a/0.pcap", make_tap_keys(0));

  EXPECT_EQ(count_sent_records(driver.write_and_collect("/a/1.pcap", make_tap_keys(1))), 3000U);
}

AdmissionResult follow_file(AdmissionDriver& driver, const std::string& path, const Keys& keys,
                            std::uint64_t point_id, std::uint64_t last_offset = UINT64_MAX) {
  driver.write_file(path, keys);
  InputDescription description = driver.describe_file(path);
  description.followed_point_id = point_id;
  return driver.collect_input(description, keys, OverlapPolicy::kDefault,
                              {.last_offset = last_offset});
}

TEST(SecondCaptureTest, FollowerDiscardsOnlyThePeriodOfItsPredecessor) {
  for (const bool is_closed : {false, true}) {
    AdmissionDriver driver;
    follow_file(driver, "/a/0.pcap", make_keys(0, is_closed ? 9000 : 9001), 1,
                is_closed ? UINT64_MAX : 9000);

    // The other host has the same path, and receives each packet 500 ms later.
    const auto first =
        follow_file(driver, "/a/1.pcap", make_skewed_keys(1000, 5000, 1, 500'000), 2);
    const auto second =
        follow_file(driver, "/a/2.pcap", make_skewed_keys(5000, 20'000, 1, 500'000), 2);

    EXPECT_EQ(first.discarded_count, 4000U);
    // The boundary keys of a closed entry show where the repetition ends.
    EXPECT_EQ(second.discarded_count, is_closed ? 4000U : 6500U);
    EXPECT_EQ(count_sent_records(second), is_closed ? 11'000U : 8500U);
  }
}

TEST(SecondCaptureTest, FollowerSendsTheRestOfAFileThatBeginsWithinAnEarlierOne) {
  for (const bool is_deleted : {false, true}) {
    for (const std::size_t skew_period : {1, 2}) {
      AdmissionDriver driver;
      follow_file(driver, "/a/0.pcap", make_keys(0, 9000), 1);
      if (is_deleted) {
        driver.delete_file("/a/0.pcap");
      }

      const auto result =
          follow_file(driver, "/a/1.pcap", make_skewed_keys(4000, 20'000, skew_period, 3), 1);

      EXPECT_EQ(result.discarded_count, 5000U);
      EXPECT_EQ(count_sent_records(result), 11'000U);
    }
  }
}

TEST(SecondCaptureTest, SkipPolicyStatesTheMarginOfAHandover) {
  AdmissionDriver driver;
  follow_file(driver, "/a/0.pcap", make_keys(0, 9001), 1, 9000);
  const Keys keys = make_skewed_keys(4000, 20'000, 1, 20);
  driver.write_file("/b/0.pcap", keys);
  InputDescription description = driver.describe_file("/b/0.pcap");
  description.followed_point_id = 2;

  const auto result = driver.collect_input(description, keys, OverlapPolicy::kSkip);

  EXPECT_EQ(result.discarded_count, 7500U);
  EXPECT_EQ(count_sent_records(result), 3501U);
}

TEST(SecondCaptureTest, FollowerOfTheNextDirectoryDiscardsNothing) {
  AdmissionDriver driver;
  follow_file(driver, "/a/0.pcap", make_keys(0, 3001), 1, 3000);

  EXPECT_EQ(count_sent_records(follow_file(driver, "/b/1.pcap", make_keys(3000, 4000), 2)), 1000U);
  EXPECT_EQ(count_sent_records(follow_file(driver, "/b/2.pcap", make_keys(4000, 5000), 2)), 1000U);
}

TEST(SecondCaptureTest, LateFirstRecordOfTheNextDirectoryIsNoHandover) {
  for (const CaptureTime lag : {2000, 40'000}) {
    AdmissionDriver driver;
    follow_file(driver, "/a/0.pcap", make_keys(0, 3000), 1);
    const Keys keys = Keys{make_key(300'000 - lag, 1'000'000)} + make_keys(3000, 4000);

    EXPECT_GE(count_sent_records(follow_file(driver, "/b/1.pcap", keys, 2)), 1000U);
    EXPECT_EQ(count_sent_records(follow_file(driver, "/b/2.pcap", make_keys(4000, 5000), 2)),
              1000U);
  }
}

TEST(SecondCaptureTest, FileHasAMarginBeforeThePeriodOfAnInterface) {
  InputLedger ledger(AdmissionDriver::kCursorKey);
  Admission interface(
      ledger,
      {.is_live = true, .has_receive_times = true, .stream_id = 1, .clock_offset = ClockOffset{}});
  interface.add_headers(std::vector<PacketHeader>(10), {kEpoch + 101, kEpoch + 1000});
  ASSERT_EQ(interface.get_decision().action, Action::kSend);
  interface.advance_entry(10);
  AdmissionDriver driver;
  driver.commit_updates(ledger);
  driver.write_file("/a/0.pcap", make_keys(0, 20));

  EXPECT_EQ(count_sent_records(driver.collect_file("/a/0.pcap", OverlapPolicy::kSkip)), 10U);
}

// Returns how many of `keys` a pipe sends after one of its host that had `earlier_keys`.
std::size_t count_sent_after_pipe(const Keys& earlier_keys, bool is_interrupted, const Keys& keys) {
  InputLedger ledger(AdmissionDriver::kCursorKey);
  InputDescription description{.is_live = true,
                               .stream_id = 1,
                               .clock_offset = {{0, 0, 7}},
                               .origin = StreamOrigin{{5, 1}, 1}};
  Admission earlier(ledger, description);
  earlier.add_keys(earlier_keys);
  earlier.advance_entry(earlier.get_decision().record_count, {.is_interrupted = is_interrupted});
  earlier.close_entry();
  AdmissionDriver driver;
  driver.commit_updates(ledger);
  description.stream_id = 2;
  description.origin = StreamOrigin{{5, 2}, 2};
  return count_sent_records(driver.collect_input(description, keys));
}

TEST(SecondCaptureTest, SuccessorOfAStoppedPipeDiscardsOnlyWhatItRepeats) {
  for (const CaptureTime delay : {0, 100'100, 100'500, 500'000}) {
    // It starts 100 ms after the stop.
    const std::size_t begin = 11'000 - (delay / 100);
    EXPECT_EQ(count_sent_after_pipe(make_keys(0, 10'000), true,
                                    make_skewed_keys(begin, 30'000, 1, delay)),
              30'000 - std::max<std::size_t>(begin, 10'000));
  }
}

TEST(SecondCaptureTest, PipeThatBeginsWithinAnEarlierOneRepeatsNothing) {
  for (const bool is_interrupted : {false, true}) {
    for (const CaptureTime delay : {200, 30'000}) {
      EXPECT_EQ(count_sent_after_pipe(make_keys(0, 10'000), is_interrupted,
                                      make_skewed_keys(9200, 30'000, 1, delay)),
                20'000U);
    }
  }
}

TEST(SecondCaptureTest, FlowsWithConstantIdsAreNoRepetition) {
  std::mt19937_64 random(1);
  for (const std::uint64_t percent : {20, 100}) {
    for (const std::uint64_t flow_count : {10, 100, 400, 5000}) {
      const auto make_flow_key = [&](std::size_t index) {
        return make_key(100 * index,
                        random() % 100 < percent ? 1'000'000 + (random() % flow_count) : index);
      };
      const Keys earlier_keys = generate_keys(0, 10'000, 1, make_flow_key);
      EXPECT_EQ(count_sent_after_pipe(earlier_keys, true,
                                      generate_keys(10'500, 30'000, 1, make_flow_key)),
                19'500U);
    }
  }
}

TEST(SecondCaptureTest, PeriodicPacketsAreNoRepetition) {
  // Each host sends every 500 ms. With 20, the predecessor's last keys show that.
  for (const auto& [host_count, packet_count] :
       {std::pair(20U, 25U), {20U, 400U}, {2000U, 8000U}}) {
    const auto make_host_key = [&, count = host_count](std::size_t index) {
      return make_key(index * 500'000 / count, index % count);
    };
    EXPECT_EQ(count_sent_after_pipe(generate_keys(0, 8000, 1, make_host_key), false,
                                    generate_keys(8000, 8000 + packet_count, 1, make_host_key)),
              packet_count);
  }
}

TEST(SecondCaptureTest, SwappedPairHidesNoRepetitionOfRecurringHashes) {
  for (const bool is_mirrored : {false, true}) {
    std::mt19937_64 random(1);
    Keys keys = generate_keys(0, 40'000, 1, [&](std::size_t index) {
      return make_key(100 * index, is_mirrored ? index / 2 : random() % 200);
    });
    const Keys earlier_keys(keys.begin(), keys.begin() + 20'000);
    std::swap(keys[19'991].hash, keys[19'992].hash);
    std::ranges::for_each(keys, [](RecordKey& key) { key.time += 400'000; });

    EXPECT_LE(count_sent_after_pipe(earlier_keys, true, Keys(keys.begin() + 17'000, keys.end())),
              20'000U);
  }
}

TEST(SecondCaptureTest, ClosedFileOfThePreviousReleaseIsNoFollower) {
  AdmissionDriver driver;
  const EntryId id = driver.write_and_collect("/a/0.pcap", make_keys(0, 3000)).entry_id;
  InputLedger ledger = driver.load_ledger();
  LedgerEntry entry = *ledger.find_entry(id);
  entry.is_unfollowed_file = false;
  ledger.put_entry(entry);
  driver.commit_updates(ledger);
  const Keys keys = generate_keys(
      0, 3000, 1, [](std::size_t index) { return make_key((100 * index) + 50, 10'000 + index); });

  EXPECT_EQ(count_sent_records(follow_file(driver, "/b/0.pcap", keys, 2)), 3000U);
}

TEST(SecondCaptureTest, FollowerSendsTheRestOfAFileThatAdjoinsAnUnclosedDeletedOne) {
  AdmissionDriver driver;
  follow_file(driver, "/a/0.pcap", make_keys(0, 101), 1, 100);
  driver.delete_file("/a/0.pcap");

  const auto result =
      follow_file(driver, "/a/1.pcap",
                  Keys{make_key(9900, 1000), make_key(9900, 1001)} + make_keys(100, 200), 1);

  EXPECT_EQ(result.discarded_count, 2U);
  EXPECT_EQ(count_sent_records(result), 100U);
}

TEST(SecondCaptureTest, OffsetsToTwoLeadersDoNotShiftOneClock) {
  AdmissionDriver driver;
  InputDescription description{.is_live = true, .stream_id = 1, .clock_offset = {{0, 5000, 7}}};
  driver.collect_input(description, make_keys(0, 1000));
  description.stream_id = 2;
  description.clock_offset = {100'000, 5000, 7};

  EXPECT_EQ(count_sent_records(driver.collect_input(description, make_keys(1000, 3000))), 2000U);
}

}  // namespace
}  // namespace trafmat
