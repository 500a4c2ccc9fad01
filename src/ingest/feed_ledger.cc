#include "ingest/feed_ledger.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kLedgerRecordVersion = 1;

using ValueViews = std::map<std::uint64_t, std::string_view>;

std::size_t count_value_bytes(std::string_view value) {
  return value.empty() ? 0 : kLedgerKeyBytes + value.size();
}

ValueViews select_last_values(const std::map<std::uint64_t, std::string>& pending_values,
                              const LedgerUpdates& updates) {
  ValueViews values(pending_values.begin(), pending_values.end());
  for (const wire::LedgerUpdate& update : updates) {
    values[update.key()] = update.value();
  }
  return values;
}

void add_update(std::uint64_t key, std::string_view value, LedgerUpdates& updates) {
  wire::LedgerUpdate& update = *updates.Add();
  update.set_key(key);
  update.set_value(value.data(), value.size());
}

std::optional<wire::LedgerRecord> parse_ledger_record(const LogRecord& record) {
  wire::LedgerRecord message;
  const bool is_valid =
      message.ParseFromArray(record.ledger.data(), static_cast<int>(record.ledger.size())) &&
      message.version() == kLedgerRecordVersion &&
      message.previous_sequence_end() <= record.metadata.sequences.begin;
  return is_valid ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace

FeedLedger::FeedLedger(const wire::LedgerPosition& position, UnixMicros time)
    : position_(position), unloaded_sequence_end_(position.sequence_end()), unloaded_time_(time) {}

Status FeedLedger::load_record(const LogRecord& record) {
  std::optional<wire::LedgerRecord> message = parse_ledger_record(record);
  if (!message || record.metadata.sequences.end != unloaded_sequence_end_) {
    return make_error(ErrorCode::kCorrupt, "no ledger record of version {} has sequence_end={}",
                      kLedgerRecordVersion, unloaded_sequence_end_);
  }
  for (wire::LedgerUpdate& update : *message->mutable_updates()) {
    if (!values_.contains(update.key())) {
      set_value(update.key(), std::move(*update.mutable_value()));
    }
  }
  unloaded_time_ = record.metadata.time;
  unloaded_sequence_end_ = message->previous_sequence_end();
  if (is_loaded()) {
    finish_load();
  }
  return {};
}

void FeedLedger::abandon_load() {
  position_.set_lost_time(std::max(position_.lost_time(), unloaded_time_));
  position_.set_link_count(kMaxLinkCount + 1);  // The next record replaces the broken chain.
  finish_load();
}

Status FeedLedger::add_pending_updates(const LedgerUpdates& updates) {
  TRAFMAT_TRY(check_updates(updates));
  std::size_t pending_bytes = 0;
  for (const auto& [key, value] : select_last_values(pending_values_, updates)) {
    pending_bytes += kLedgerKeyBytes + value.size();
  }
  if (pending_bytes > kMaxPendingLedgerBytes) {
    return make_error(ErrorCode::kTooLarge,
                      "pending ledger updates of {} bytes exceed the limit of {}", pending_bytes,
                      kMaxPendingLedgerBytes);
  }
  for (const wire::LedgerUpdate& update : updates) {
    pending_values_[update.key()] = update.value();
  }
  return {};
}

LedgerUpdates FeedLedger::copy_pending_updates() const {
  LedgerUpdates updates;
  for (const auto& [key, value] : pending_values_) {
    add_update(key, value, updates);
  }
  return updates;
}

Status FeedLedger::check_updates(const LedgerUpdates& updates) const {
  std::size_t update_bytes = 0;
  for (const wire::LedgerUpdate& update : updates) {
    update_bytes += kLedgerKeyBytes + update.value().size();
  }
  if (update_bytes > kMaxLedgerBytes) {
    return make_error(ErrorCode::kTooLarge, "ledger updates of {} bytes exceed the limit of {}",
                      update_bytes, kMaxLedgerBytes);
  }
  std::size_t table_bytes = byte_count_;
  for (const auto& [key, value] : select_last_values(pending_values_, updates)) {
    const auto entry = values_.find(key);
    table_bytes += count_value_bytes(value);
    table_bytes -= entry != values_.end() ? count_value_bytes(entry->second) : 0;
  }
  if (table_bytes > std::max(kMaxLedgerBytes, byte_count_)) {
    return make_error(ErrorCode::kTooLarge, "an input ledger of {} bytes exceeds the limit of {}",
                      table_bytes, kMaxLedgerBytes);
  }
  return {};
}

// Retention keeps the newest sealed window of kMaxLevel. A frame is smaller than such a window, so
// some record begins in each, and that record or its predecessor has a snapshot.
bool FeedLedger::requires_snapshot(OffsetRange valid) const {
  return position_.sequence_end() != 0 && !valid.empty() &&
         position_.snapshot_valid_end() <= align_to_window(valid.begin, kMaxLevel);
}

wire::LedgerPosition FeedLedger::write_record(const LedgerUpdates& updates,
                                              LogRecord& record) const {
  ValueViews values = select_last_values(pending_values_, updates);
  // A record that overwrites every key of its predecessor replaces it in the chain.
  const bool replaces_last =
      last_record_ && std::ranges::all_of(last_record_->keys,
                                          [&](std::uint64_t key) { return values.contains(key); });
  const std::uint32_t link_count =
      position_.link_count() + (values.empty() || replaces_last ? 0 : 1);
  const bool is_snapshot =
      requires_snapshot(record.metadata.valid) || (is_loaded() && link_count > kMaxLinkCount);
  if (values.empty() && !is_snapshot) {
    return position_;
  }

  wire::LedgerRecord message;
  message.set_version(kLedgerRecordVersion);
  if (is_snapshot) {
    TRAFMAT_CHECK(is_loaded());
    values.insert(values_.begin(), values_.end());
  } else {
    message.set_previous_sequence_end(replaces_last ? last_record_->previous_sequence_end
                                                    : position_.sequence_end());
  }
  const bool is_first_in_chain = message.previous_sequence_end() == 0;
  for (const auto& [key, value] : values) {
    if (!value.empty() || !is_first_in_chain) {
      add_update(key, value, *message.mutable_updates());
    }
  }
  record.ledger = SharedBytes::from_string(message.SerializeAsString());

  wire::LedgerPosition position = position_;
  position.set_sequence_end(record.metadata.sequences.end);
  position.set_link_count(is_first_in_chain ? 0 : link_count);
  if (is_first_in_chain) {
    position.set_snapshot_valid_end(record.metadata.valid.end);
  }
  return position;
}

void FeedLedger::accept_record(const LogRecord& record, const wire::LedgerPosition& position) {
  if (record.ledger.empty()) {
    return;
  }
  std::optional<wire::LedgerRecord> message = parse_ledger_record(record);
  TRAFMAT_CHECK(message.has_value());
  position_ = position;
  pending_values_.clear();
  last_record_ = LastRecord{.previous_sequence_end = message->previous_sequence_end()};
  if (message->previous_sequence_end() == 0) {
    values_.clear();
    byte_count_ = 0;
  }
  for (wire::LedgerUpdate& update : *message->mutable_updates()) {
    last_record_->keys.push_back(update.key());
    set_value(update.key(), std::move(*update.mutable_value()));
  }
}

LedgerUpdates FeedLedger::copy_table() const {
  TRAFMAT_CHECK(is_loaded());
  ValueViews values = select_last_values(pending_values_, {});
  values.insert(values_.begin(), values_.end());
  LedgerUpdates table;
  for (const auto& [key, value] : values) {
    if (!value.empty()) {
      add_update(key, value, table);
    }
  }
  return table;
}

bool FeedLedger::has_key(std::uint64_t key) const {
  const auto pending = pending_values_.find(key);
  return pending != pending_values_.end() ? !pending->second.empty() : values_.contains(key);
}

std::size_t FeedLedger::get_byte_count() const {
  std::size_t byte_count = byte_count_;
  for (const auto& [key, value] : pending_values_) {
    byte_count += count_value_bytes(value);
  }
  return byte_count;
}

void FeedLedger::set_value(std::uint64_t key, std::string value) {
  std::string& stored = values_[key];
  byte_count_ += count_value_bytes(value);
  byte_count_ -= count_value_bytes(stored);
  stored = std::move(value);
  if (stored.empty() && is_loaded()) {
    values_.erase(key);
  }
}

void FeedLedger::finish_load() {
  unloaded_sequence_end_ = 0;
  std::erase_if(values_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace trafmat
