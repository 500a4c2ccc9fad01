#include "unit/collector/admission_driver.h"

#include <algorithm>

namespace trafmat {
namespace {

using Action = Decision::Action;

// Returns a size in [1, max_size] whose magnitude is uniform.
std::size_t choose_size(const ReadSchedule& schedule, std::size_t max_size) {
  if (schedule.random == nullptr) {
    return max_size;
  }
  std::mt19937_64& random = *schedule.random;
  const std::size_t limit = std::size_t{1} << (random() % 14);
  return std::min(max_size, 1 + (random() % limit));
}

void add_records(Admission& admission, bool is_hdr, std::span<const RecordKey> keys) {
  if (!is_hdr) {
    admission.add_keys(keys);
    return;
  }
  std::vector<PacketHeader> headers;
  for (const RecordKey& key : keys) {
    headers.push_back({static_cast<std::uint32_t>(key.time >> 32),
                       static_cast<std::uint32_t>(key.time), static_cast<std::uint8_t>(key.hash)});
  }
  admission.add_headers(headers, {1, 2});
}

}  // namespace

void AdmissionDriver::write_file(const std::string& path, Keys keys) {
  File& file = files_[path];
  file.status.modification_time = file.status.change_time = ++time_;
  file.status.id.inode = file.status.id.inode != 0 ? file.status.id.inode : time_;
  file.status.size = keys.size();
  file.keys = std::move(keys);
}

void AdmissionDriver::rename_file(const std::string& path, const std::string& new_path) {
  files_[new_path] = std::move(files_.extract(path).mapped());
  files_[new_path].status.change_time = ++time_;
}

InputDescription AdmissionDriver::describe_file(const std::string& path) const {
  return {.is_hdr = path.find(".hdr") != std::string::npos,
          .file = FileIdentity{path, files_.at(path).status}};
}

AdmissionResult AdmissionDriver::collect_input(const InputDescription& description,
                                               const Keys& keys, OverlapPolicy policy,
                                               const ReadSchedule& schedule) {
  AdmissionResult result;
  std::uint64_t crash_offset = 0;
  for (std::size_t count = 0; count < schedule.max_crash_count; ++count) {
    // Crashes near the beginning and near the previous crash are the likeliest to matter.
    std::mt19937_64& random = *schedule.random;
    crash_offset += random() % 2 == 0 ? choose_size(schedule, keys.size()) : random() % keys.size();
    if (run_collector(description, keys, policy, schedule, crash_offset, result)) {
      return result;
    }
  }
  run_collector(description, keys, policy, schedule, schedule.last_offset, result);
  return result;
}

bool AdmissionDriver::run_collector(const InputDescription& description, const Keys& keys,
                                    OverlapPolicy policy, const ReadSchedule& schedule,
                                    std::uint64_t crash_offset, AdmissionResult& result) {
  InputLedger ledger = load_ledger();
  Admission admission(ledger, description, policy);
  std::size_t read_count = 0;
  std::size_t offset = 0;
  bool has_ended = false;
  bool is_idle = false;
  while (offset < crash_offset) {
    const Decision decision = admission.get_decision();
    result.is_shorter_version = admission.is_shorter_version();
    result.entry_id = admission.get_entry_id();
    switch (decision.action) {
      case Action::kSend:
      case Action::kSkip:
      case Action::kDiscard: {
        const std::size_t count =
            choose_size(schedule, std::min(decision.record_count, crash_offset - offset));
        for (std::size_t index = 0; decision.action == Action::kSend && index < count; ++index) {
          result.sent_indexes.push_back(offset + index);
        }
        result.discarded_count += decision.action == Action::kDiscard ? count : 0;
        result.ambiguous_count += decision.is_ambiguous ? count : 0;
        offset += count;
        admission.advance_entry(count);
        result.loss += admission.take_loss();
        // Only a frame with headers is certain to commit.
        if (decision.action != Action::kSkip || choose_size(schedule, 2) == 1) {
          commit_updates(ledger);
        }
        break;
      }
      case Action::kAmbiguous:
        result.refusal = decision.message;
        commit_updates(ledger);
        return true;
      case Action::kNeedsEarlierKeys:
        ++result.file_read_count;
        provide_earlier_keys(admission, *decision.entry);
        break;
      case Action::kNeedsRewind:
        ++result.rewind_count;
        read_count = offset;
        has_ended = false;
        [[fallthrough]];
      case Action::kNeedsRecords:
        if (has_ended) {
          TRAFMAT_CHECK(offset == keys.size());
          admission.close_entry(description.file);
          commit_updates(ledger);
          return true;
        }
        has_ended = read_count == keys.size();
        is_idle = !is_idle && schedule.grows && decision.action == Action::kNeedsRecords;
        if (has_ended || is_idle) {
          admission.end_input(has_ended);
        } else {
          const std::size_t count = choose_size(schedule, keys.size() - read_count);
          add_records(admission, description.is_hdr, std::span(keys).subspan(read_count, count));
          read_count += count;
        }
        break;
    }
  }
  result.entry_id = admission.get_entry_id();
  return false;
}

void AdmissionDriver::provide_earlier_keys(Admission& admission, const LedgerEntry& entry) const {
  const auto count = static_cast<std::ptrdiff_t>(entry.chain.record_count);
  for (const auto& [path, file] : files_) {
    if (std::ssize(file.keys) >= count && file.keys.front().matches(entry.first_key) &&
        admission.set_earlier_keys({file.keys.begin(), file.keys.begin() + count})) {
      return;
    }
  }
  admission.set_earlier_keys_unavailable();
}

std::vector<wire::LedgerUpdate> AdmissionDriver::get_table() const {
  std::vector<wire::LedgerUpdate> table;
  for (const auto& [key, value] : table_) {
    table.emplace_back().set_key(key);
    table.back().set_value(value);
  }
  return table;
}

InputLedger AdmissionDriver::load_ledger() const {
  return InputLedger::parse_table(get_table(), kCursorKey, max_entry_count_).value();
}

void AdmissionDriver::commit_updates(InputLedger& ledger) {
  for (const wire::LedgerUpdate& update : ledger.take_updates()) {
    if (update.value().empty()) {
      table_.erase(update.key());
    } else {
      table_[update.key()] = update.value();
    }
  }
}

}  // namespace trafmat
