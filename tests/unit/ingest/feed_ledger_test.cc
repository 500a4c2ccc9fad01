#include "ingest/feed_ledger.h"

#include <random>

#include "feed_protocol/methods.h"
#include "ingest/legacy_input_reader.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using Table = std::map<std::uint64_t, std::string>;

constexpr std::uint64_t kWindowSize = get_window_size(kMaxLevel);

LedgerUpdates make_updates(const Table& values) {
  LedgerUpdates updates;
  for (const auto& [key, value] : values) {
    wire::LedgerUpdate& update = *updates.Add();
    update.set_key(key);
    update.set_value(value);
  }
  return updates;
}

// Record i has the sequence number i and the time i + 1.
struct FeedLedgerTest : testing::Test {
  struct Entry {
    LogRecord record;
    wire::LedgerPosition position;
  };

  [[nodiscard]] std::uint64_t get_valid_end() const {
    return log.empty() ? 0 : log.back().record.metadata.valid.end;
  }

  const LogRecord& append_record(const Table& values, std::uint64_t valid_count = 1) {
    Entry entry{{.metadata = {.sequences = {log.size(), log.size() + 1},
                              .valid = {get_valid_end(), get_valid_end() + valid_count},
                              .time = std::ssize(log) + 1}}};
    entry.position = ledger.write_record(make_updates(values), entry.record);
    ledger.accept_record(entry.record, entry.position);
    return log.emplace_back(std::move(entry)).record;
  }

  void replace_leader() { ledger = FeedLedger(log.back().position, std::ssize(log)); }

  // Expects that the most aggressive retention has kept the record.
  void load_next_record() {
    const LogRecord& record = log.at(ledger.get_unloaded_sequence_end() - 1).record;
    if (const std::uint64_t end = align_to_window(get_valid_end(), kMaxLevel); end > kWindowSize) {
      EXPECT_GT(record.metadata.valid.end, end - kWindowSize);
    }
    TRAFMAT_CHECK(ledger.load_record(record).ok());
  }

  // Returns the number of records that it has read.
  std::size_t finish_load() {
    std::size_t record_count = 0;
    for (; !ledger.is_loaded(); ++record_count) {
      load_next_record();
    }
    return record_count;
  }

  [[nodiscard]] Table read_table() const {
    Table table;
    for (const wire::LedgerUpdate& update : ledger.copy_table()) {
      table[update.key()] = update.value();
    }
    return table;
  }

  FeedLedger ledger;
  std::vector<Entry> log;
};

TEST_F(FeedLedgerTest, LogWithoutUpdatesStoresNothing) {
  for (int index = 0; index < 8; ++index) {
    EXPECT_TRUE(append_record({}, kWindowSize / 2).ledger.empty());
  }
  EXPECT_EQ(log.back().position.ByteSizeLong(), 0U);
}

TEST_F(FeedLedgerTest, LongInputAddsOneLink) {
  append_record({{1, std::string(10'000, 'a')}});
  for (int index = 0; index < 1000; ++index) {
    ASSERT_LT(append_record({{2, std::to_string(index)}}).ledger.size(), 40U);
  }
  replace_leader();
  EXPECT_EQ(finish_load(), 2U);
  EXPECT_EQ(read_table().at(2), "999");
}

TEST_F(FeedLedgerTest, SnapshotsLimitTheChain) {
  std::size_t max_read_count = 0;
  for (std::uint64_t key = 0; key < 200; ++key) {
    append_record({{key, "value"}});
    replace_leader();
    max_read_count = std::max(max_read_count, finish_load());
    ASSERT_EQ(read_table().size(), key + 1);
  }
  EXPECT_EQ(max_read_count, FeedLedger::kMaxLinkCount + 1);
}

TEST_F(FeedLedgerTest, LostRecordsAreReportedByEveryLaterLeader) {
  append_record({{1, "lost"}});
  append_record({{2, "retained"}});
  append_record({{3, "retained"}});
  replace_leader();
  load_next_record();
  load_next_record();
  ledger.abandon_load();
  EXPECT_EQ(ledger.get_lost_time(), 2);

  append_record({});
  replace_leader();
  EXPECT_EQ(finish_load(), 1U);
  EXPECT_EQ(ledger.get_lost_time(), 2);
  EXPECT_EQ(read_table(), (Table{{2, "retained"}, {3, "retained"}}));
}

TEST_F(FeedLedgerTest, RecordWithoutALedgerIsNotLoaded) {
  LogRecord record = append_record({{1, "value"}});
  replace_leader();
  record.ledger = {};
  EXPECT_EQ(ledger.load_record(record).error().code, ErrorCode::kCorrupt);
  EXPECT_FALSE(ledger.is_loaded());
}

TEST_F(FeedLedgerTest, TableSizeIsLimited) {
  const std::string half((kMaxLedgerBytes / 2) - kLedgerKeyBytes, 'v');
  EXPECT_EQ(ledger.check_updates(make_updates({{1, half}, {2, half}, {3, ""}})).error().code,
            ErrorCode::kTooLarge);
  append_record({{1, half}, {2, half}});
  EXPECT_EQ(ledger.get_byte_count(), kMaxLedgerBytes);
  EXPECT_EQ(ledger.check_updates(make_updates({{3, "v"}})).error().code, ErrorCode::kTooLarge);
  EXPECT_OK(ledger.check_updates(make_updates({{1, ""}, {3, half}})));
}

// Leaders fail with uncommitted records, and their successors append while they load.
TEST_F(FeedLedgerTest, TableMatchesItsUpdatesAcrossTakeoversAndRetention) {
  std::mt19937_64 random(7);
  std::vector<Table> expected_tables(1);  // After each number of records.
  for (int step = 0; step < 50'000; ++step) {
    if (random() % 50 == 0 && log.size() > 3) {
      log.resize(log.size() - (random() % 3));
      expected_tables.resize(log.size() + 1);
      replace_leader();
    } else if (!ledger.is_loaded() && random() % 2 == 0) {
      load_next_record();
    } else {
      // Some records are empty, and some end at a window boundary.
      const std::array<std::uint64_t, 3> valid_counts = {
          0, random() % (kWindowSize / 2),
          (kWindowSize / 4) - (get_valid_end() % (kWindowSize / 4))};
      const std::uint64_t valid_count = step % 2000 < 1000 ? 1 : valid_counts.at(random() % 3);
      if (ledger.requires_snapshot({get_valid_end(), get_valid_end() + valid_count})) {
        finish_load();
      }
      Table values;
      for (std::uint64_t count = random() % 3; count > 0; --count) {
        values[random() % 6] = random() % 3 == 0 ? "" : std::to_string(step);
      }
      append_record(values, valid_count);
      values.insert(expected_tables.back().begin(), expected_tables.back().end());
      std::erase_if(values, [](const auto& entry) { return entry.second.empty(); });
      expected_tables.push_back(std::move(values));
    }
    if (ledger.is_loaded()) {
      ASSERT_EQ(read_table(), expected_tables.back()) << "step=" << step;
    }
  }
}

// Record i lists only input i, whose alias is i % 3, and has the time i + 1.
RecordMetadata make_legacy_record(std::uint64_t index) {
  wire::LegacyCheckpoint checkpoint;
  checkpoint.set_older_inputs_sequence_end(index);
  checkpoint.set_older_inputs_time(static_cast<UnixMicros>(index));
  checkpoint.add_inputs()->set_cursor(std::to_string(index));
  checkpoint.mutable_inputs(0)->add_aliases(index % 3);
  return {.time = static_cast<UnixMicros>(index + 1), .checkpoint = checkpoint.SerializeAsString()};
}

// The records below `sequence_floor` have expired.
wire::LegacyInputs read_legacy_inputs(std::uint64_t record_count, std::uint64_t sequence_floor) {
  wire::LegacyRecords records;
  records.set_sequence_end(record_count);
  records.set_time(static_cast<UnixMicros>(record_count));
  LegacyInputReader reader(records);
  while (reader.get_unread_sequence_end() > sequence_floor) {
    reader.add_record(make_legacy_record(reader.get_unread_sequence_end() - 1));
  }
  return reader.get_inputs();
}

TEST(LegacyInputReaderTest, ReturnsTheNewestInputsAndTheTimeOfTheOthers) {
  const wire::LegacyInputs all = read_legacy_inputs(100, 0);
  ASSERT_EQ(all.inputs_size(), 100);
  EXPECT_EQ(all.inputs(0).cursor(), "99");
  EXPECT_EQ(all.omitted_time(), 0);

  const wire::LegacyInputs limited = read_legacy_inputs(LegacyInputReader::kMaxInputCount + 5, 0);
  EXPECT_EQ(limited.inputs_size(), LegacyInputReader::kMaxInputCount);
  EXPECT_EQ(limited.omitted_time(), 5);

  EXPECT_EQ(read_legacy_inputs(100, 40).omitted_time(), 40);
  EXPECT_EQ(read_legacy_inputs(100, 100).omitted_time(), 100);
}

TEST(LegacyInputReaderTest, FindsTheNewestCursorOfEachAlias) {
  wire::LegacyRecords records;
  records.set_sequence_end(6);
  LegacyInputReader reader(records);
  while (reader.get_unread_sequence_end() != 0) {
    reader.add_record(make_legacy_record(reader.get_unread_sequence_end() - 1));
  }
  wire::OpenSessionRequest request;
  request.add_input_aliases(0);
  request.add_input_aliases(2);
  wire::OpenSessionResponse response;
  reader.find_cursors(request, response);
  EXPECT_EQ(std::vector(response.input_cursors().begin(), response.input_cursors().end()),
            (std::vector<std::string>{"5", "3"}));
}

}  // namespace
}  // namespace trafmat
