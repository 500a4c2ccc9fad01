#include "collector/ledger/input_ledger.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "feed_protocol/methods.h"
#include "unit/collector/admission_driver.h"

namespace trafmat {
namespace {

LedgerEntry make_entry(EntryId id, CaptureTime begin, std::uint64_t record_count = 1) {
  LedgerEntry entry{.id = id, .first_key = {begin, 1}, .chain = {.record_count = record_count}};
  entry.ranges[kUnnamedInterface].add_range({begin, begin + 10});
  return entry;
}

std::size_t count_table_bytes(const std::vector<wire::LedgerUpdate>& table) {
  std::size_t byte_count = 0;
  for (const wire::LedgerUpdate& update : table) {
    byte_count += kLedgerKeyBytes + update.value().size();
  }
  return byte_count;
}

TEST(TimeRangesTest, ContainEveryTimeHoweverTheCallsAreDivided) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Keys keys;
    CaptureRanges single_ranges;
    for (CaptureTime time = seed % 2 == 0 ? 0 : UINT64_MAX; keys.size() < 300;) {
      time += (random() % (CaptureTime{1} << (random() % 22))) * (random() % 3 == 0 ? -1 : 1);
      keys.push_back({time});
      single_ranges.add_range({time, time});
    }
    CaptureRanges ranges;
    ranges.add_times(keys);

    ASSERT_EQ(ranges, single_ranges) << seed;
    ASSERT_LE(ranges.get_ranges().size(), 4U);
    ASSERT_TRUE(
        std::ranges::all_of(keys, [&](const RecordKey& key) { return ranges.contains(key.time); }));
  }
}

TEST(InputLedgerTest, TableRestoresEveryValue) {
  AdmissionDriver driver;
  InputLedger ledger = driver.load_ledger();
  LedgerEntry entry = make_entry(1, 100, 2);
  entry.totals = {3, {4, 5, 6}, "note"};
  entry.clock_offset = {-7, 8};
  ledger.put_entry(entry);
  ledger.put_boundary_keys(1,
                           {.record_count = 2, .keys = {{100, 1, 2}, {110, 3, 4}}, .cut_width = 9});
  ledger.extend_horizon({10, 20});
  ledger.extend_hdr_horizon(30);
  ledger.set_watermark("/a", 40);
  ledger.set_exporter_snapshot(InputFormat::kIpfix, "templates");
  ledger.mark_legacy_inputs_imported();
  ASSERT_TRUE(ledger.record_refusal(50));
  driver.commit_updates(ledger);

  InputLedger restored = driver.load_ledger();

  EXPECT_EQ(restored.find_entry(1)->totals, entry.totals);
  EXPECT_EQ(restored.find_entry(1)->clock_offset.value().microseconds, -7);
  EXPECT_EQ(restored.find_boundary_keys(1)->keys, (Keys{{100, 1, 2}, {110, 3, 4}}));
  EXPECT_EQ(restored.get_cut_width(), 9U);
  EXPECT_TRUE(restored.is_within_horizon(20) && !restored.is_within_horizon(21));
  EXPECT_EQ(restored.get_hdr_horizon(), 30);
  EXPECT_EQ(restored.get_watermark("/a"), 40);
  EXPECT_EQ(restored.get_watermark("/b"), 0);
  EXPECT_EQ(restored.get_exporter_snapshot(InputFormat::kIpfix), "templates");
  EXPECT_EQ(restored.get_exporter_snapshot(InputFormat::kSflow), "");
  EXPECT_TRUE(restored.has_imported_legacy_inputs());
  EXPECT_FALSE(restored.record_refusal(50));
  EXPECT_EQ(restored.get_max_capture_time(), 110U);
  EXPECT_EQ(restored.get_max_capture_time(99), 20U);
  EXPECT_FALSE(restored.has_updates());
}

TEST(InputLedgerTest, TableRevealsNothingWithoutTheKey) {
  const RecordKey key = make_header_key({0x0A0B0C0D, 0x01020304, 0});
  const auto make_table = [&](std::string_view cursor_key) {
    InputLedger ledger(cursor_key);
    LedgerEntry entry = make_entry(ledger.choose_entry_id(key), 0);
    entry.files.push_back({"/captures/10.11.12.13.hdr"});
    ledger.put_entry(entry);
    return ledger.take_updates();
  };

  const std::vector<wire::LedgerUpdate> table = make_table("one key");

  EXPECT_THAT(table.at(0).value(), testing::Not(testing::HasSubstr("10.11.12.13")));
  EXPECT_NE(table.at(0).key(), make_table("another key").at(0).key());
  EXPECT_EQ(InputLedger::parse_table(table, "another key").error().code, ErrorCode::kCorrupt);
}

TEST(InputLedgerTest, KeysOfTheWriterAreIgnored) {
  wire::LedgerUpdate update;
  update.set_key(0xFF00'0000'0000'0001);
  update.set_value("progress");

  EXPECT_TRUE(InputLedger::parse_table({&update, 1}, "key").ok());
}

TEST(InputLedgerTest, EvictedEntriesBecomeTheHorizonInTheSameUpdates) {
  AdmissionDriver driver(2);
  for (const EntryId id : {1, 2, 1, 3}) {
    InputLedger ledger = driver.load_ledger();
    LedgerEntry entry = make_entry(id, id * kMicrosecondsPerSecond);
    entry.ranges[kUnnamedInterface].add_range({UINT64_MAX - id, UINT64_MAX - id});
    ledger.put_entry(entry);
    driver.commit_updates(ledger);
  }

  const InputLedger ledger = driver.load_ledger();
  EXPECT_EQ(ledger.find_entry(2), nullptr);
  EXPECT_EQ(ledger.get_entries().size(), 2U);
  EXPECT_TRUE(ledger.is_within_horizon(2 * kMicrosecondsPerSecond));
  EXPECT_FALSE(ledger.is_within_horizon(4 * kMicrosecondsPerSecond));
}

TEST(InputLedgerTest, RecoveredUpdatesNeverUndoLaterOnes) {
  InputLedger spooled(AdmissionDriver::kCursorKey);
  spooled.put_entry(make_entry(1, 100, 5));
  spooled.put_entry(make_entry(2, 200, 5));
  spooled.extend_horizon({0, 10});
  spooled.set_watermark("/a", 1);
  spooled.set_exporter_snapshot(InputFormat::kSflow, "old");
  InputLedger ledger(AdmissionDriver::kCursorKey);
  ledger.put_entry(make_entry(1, 100, 9));
  ledger.put_entry(make_entry(3, 300));
  ledger.extend_horizon({0, 20});
  ledger.set_watermark("/a", 2);
  ledger.set_exporter_snapshot(InputFormat::kSflow, "new");

  ASSERT_TRUE(ledger.merge_updates(spooled.take_updates()).ok());

  const auto merged =
      InputLedger::parse_table(ledger.take_updates(), AdmissionDriver::kCursorKey).value();
  EXPECT_EQ(merged.find_entry(1)->chain.record_count, 9U);
  EXPECT_EQ(merged.find_entry(2)->chain.record_count, 5U);
  EXPECT_TRUE(merged.is_within_horizon(20));
  EXPECT_EQ(merged.get_watermark("/a"), 2);
  EXPECT_EQ(merged.get_exporter_snapshot(InputFormat::kSflow), "new");
}

TEST(InputLedgerTest, TableStaysWithinTheLimitOfTheLeader) {
  std::mt19937_64 random(1);
  AdmissionDriver driver;
  {
    InputLedger ledger(AdmissionDriver::kCursorKey, 1);
    for (EntryId id = 10'000; id < 80'000; ++id) {
      ledger.put_entry({.id = id,
                        .is_hdr = true,
                        .is_closed = true,
                        .chain = {4096, 1, std::vector<std::uint32_t>(13, 1)},
                        .files = {{}}});
    }
    driver.commit_updates(ledger);
  }
  InputLedger ledger = driver.load_ledger();
  for (EntryId id = 1; id <= 4200; ++id) {
    LedgerEntry entry = make_entry(id, id * 100);
    entry.files.assign(3, {std::string(1000, 'a')});
    ledger.put_entry(entry);
    ledger.set_watermark(std::to_string(id), 1);
    ASSERT_TRUE(ledger.record_refusal(random()));
    if (id > 4180) {
      Keys keys(18 * BoundaryKeys::kKeysPerEnd);
      std::ranges::generate(keys, [&] { return RecordKey{random(), 1, UINT16_MAX}; });
      std::ranges::sort(keys);
      ledger.put_boundary_keys(id, {.keys = keys});
    }
  }
  for (const InputFormat format : {InputFormat::kSflow, InputFormat::kIpfix}) {
    ledger.set_exporter_snapshot(format, std::string(InputLedger::kMaxExporterSnapshotBytes, 'a'));
  }
  driver.commit_updates(ledger);

  EXPECT_LE(count_table_bytes(driver.get_table()), kMaxLedgerBytes);
  EXPECT_TRUE(driver.load_ledger().is_within_horizon(100));
}

TEST(InputLedgerTest, EachCommitOfALongInputUpdatesOneSmallValue) {
  InputLedger ledger(AdmissionDriver::kCursorKey);
  Admission admission(ledger, {.file = FileIdentity{"/var/captures/2027-01-09-20:00:00.pcap"}});
  Keys keys(1 << 14);
  for (CaptureTime time = 1'700'000'000 * kMicrosecondsPerSecond;
       admission.get_record_count() < 1 << 20;) {
    std::ranges::generate(keys, [&] { return RecordKey{++time}; });
    admission.add_keys(keys);
    admission.advance_entry(admission.get_decision().record_count);

    const std::vector<wire::LedgerUpdate> updates = ledger.take_updates();
    ASSERT_EQ(updates.size(), 1U);
    ASSERT_LT(updates.front().value().size(), 300U);
  }
}

}  // namespace
}  // namespace trafmat
