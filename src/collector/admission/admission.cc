#include "collector/admission/admission.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <set>
#include <utility>

#include "capture/files/decompressor.h"
#include "collector/admission/chain_matcher.h"
#include "collector/admission/entry_writer.h"
#include "collector/admission/file_relations.h"
#include "collector/admission/handovers.h"
#include "collector/admission/key_comparison.h"
#include "collector/admission/key_queue.h"

namespace trafmat {
namespace {

using Action = Decision::Action;
using Cause = Ambiguity::Cause;

// The keys of a longer prefix are not kept while it is matched against an entry.
constexpr std::size_t kMaxHeldPrefixCount = std::size_t{1} << 16;

// The records that decide a handover are awaited for this many idle reads of 100 ms, because
// tcpdump writes the packets of a quiet link once a second, and up to as many as a stream can hold.
constexpr int kMaxHandoverIdleCount = 12;
constexpr std::size_t kMaxHandoverRecordCount = std::size_t{1} << 20;

// Bounds the memory of a comparison whose decisions alternate.
constexpr std::size_t kMaxRunCount = 1024;

// Whether the entry's period is so short that reordering can repeat it in the next file.
bool is_burst(const LedgerEntry& entry) {
  const CaptureRange period = entry.get_period();
  return period.end - period.begin <= kMicrosecondsPerSecond / 1000;
}

// Whether `file` has the modification time that a compressor copies from a file of the entry.
bool is_compressed_version(const std::optional<FileIdentity>& file, const LedgerEntry& entry) {
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;  // Many files share a whole second.
  return file && find_compression_by_suffix(file->path) != nullptr &&
         file->status.modification_time % kNanosecondsPerSecond != 0 &&
         std::ranges::any_of(entry.files, [&](const FileIdentity& other) {
           return find_compression_by_suffix(other.path) == nullptr &&
                  other.status.modification_time == file->status.modification_time;
         });
}

// Consecutive records with one decision.
struct Run {
  Action action = Action::kSend;
  std::uint64_t record_count = 0;
  std::optional<Ambiguity> ambiguity;
  std::optional<std::uint64_t> comparison_begin;  // The offset of the comparison that has them.
  CaptureRange period;                            // Set for the records of an interface.
};

}  // namespace

// The oldest undecided record is decided by the first of these that applies:
// 1. It begins the records of an entry, as a ChainMatcher proves. They are skipped.
// 2. A second capture of its traffic covers its time, as Handovers decides. It is ambiguous.
// 3. An earlier input has its key. A KeyComparison decides it, with the records that follow.
// 4. An earlier input has its time, and unknown keys or a similar one. It is ambiguous.
// 5. It is sent.
class Admission::Implementation {
 public:
  Implementation(InputLedger& ledger, InputDescription description, OverlapPolicy policy)
      : ledger_(ledger),
        description_(std::move(description)),
        policy_(policy),
        inputs_(ledger, description_),
        handovers_(ledger, description_),
        writer_(ledger, description_),
        summary_(!description_.is_hdr) {
    inputs_.set_handover_ranges(handovers_.get_ranges());
    if (const LedgerEntry* entry = ledger.find_entry(description_.continued_entry_id)) {
      summary_ = InputSummary(*entry);
      offset_ = entry->chain.record_count;
      keys_.restart_at(offset_);
      add_contained_entry(*entry, true);
      exclusive_begin_ = description_.is_hdr ? 0 : UINT64_MAX;
    } else if (description_.verified_prefix && policy != OverlapPolicy::kReplay) {
      begin_verified_prefix(*description_.verified_prefix);
    }
    exclusive_begin_ = policy == OverlapPolicy::kReplay ? 0 : exclusive_begin_;
  }

  // Returns the keys of further records, which the caller must set.
  std::span<RecordKey> append_keys(std::size_t record_count) {
    if (record_count > 0) {
      is_idle_ = false;
      needs_rewind_ = false;
    }
    return keys_.append_keys(record_count);
  }

  void add_headers(std::span<const PacketHeader> headers, const CaptureRange& period) {
    if (headers.empty()) {
      return;
    }
    if (description_.is_hdr) {
      std::ranges::transform(headers, append_keys(headers.size()).begin(), make_header_key);
      hdr_period_.extend_to(period);

      return;
    }
    KeyLookup lookup =
        exclusive_begin_ != UINT64_MAX ? KeyLookup{} : inputs_.look_up_period(period);
    if (const LedgerEntry* entry = handovers_.add_headers(headers, period);
        entry != nullptr && policy_ != OverlapPolicy::kReplay) {
      lookup.covering_entry = entry;
    }
    sampler_.add_headers(headers, period);
    const Verdict verdict = get_unmatched_verdict(lookup, period);
    runs_.push_back(
        {choose_action(verdict), headers.size(), verdict.ambiguity, std::nullopt, period});
    has_keys_ = false;
  }

  void set_record_digests(std::span<const std::uint32_t> digests) {
    writer_.set_record_digests(digests);
  }

  void end_input(bool is_final) {
    is_idle_ = true;
    handover_idle_count_ += is_handover_pending_ ? 1 : 0;
    is_final_ |= is_final;
  }

  void begin_exclusive_period() {
    const std::uint64_t begin = keys_.get_begin();
    exclusive_begin_ = std::min(exclusive_begin_, begin + keys_.get_keys_from(begin).size());
  }

  Decision get_decision() {
    extend_sent_run();
    while (runs_.empty()) {
      if (const std::optional<Action> request = decide_records()) {
        return {.action = *request,
                .entry = request == Action::kNeedsEarlierKeys ? unread_input_->entry : nullptr};
      }
    }
    const Run& run = runs_.front();
    const bool has_message = run.action == Action::kAmbiguous || run.action == Action::kDiscard;
    return {.action = run.action,
            .record_count = run.record_count,
            .is_ambiguous = run.ambiguity.has_value(),
            .entry = match_ ? match_->entry : nullptr,
            .message = has_message && run.ambiguity
                           ? run.ambiguity->format_message(run.action == Action::kDiscard)
                           : ""};
  }

  bool set_earlier_keys(std::vector<RecordKey> keys) {
    TRAFMAT_CHECK(unread_input_ != nullptr);
    return EarlierInputs::set_file_keys(*unread_input_, std::move(keys));
  }

  void set_earlier_keys_unavailable() {
    TRAFMAT_CHECK(unread_input_ != nullptr);
    unread_input_->may_read_file = false;
  }

  void advance_entry(std::uint64_t record_count, const InputTotals& totals) {
    if (record_count > 0) {
      consume_records(record_count);
    }
    // Within a match, the summary is still that of its beginning.
    if (summary_.get_record_count() == offset_ && offset_ > 0) {
      writer_.update_entry(summary_, sampler_, totals, compared_record_count_);
    }
  }

  void close_entry(const std::optional<FileIdentity>& file) {
    TRAFMAT_CHECK(runs_.empty());
    writer_.close_entry(summary_, file, is_final_ ? 0 : compared_record_count_);
  }

  [[nodiscard]] PacketLoss take_loss() {
    return {.unknown_loss_count = std::exchange(has_repetition_, false) ? 1U : 0U};
  }

  [[nodiscard]] EntryId get_entry_id() const { return writer_.get_entry_id(); }
  [[nodiscard]] std::uint64_t get_record_count() const { return offset_; }
  [[nodiscard]] bool is_shorter_version() const {
    return !shorter_ids_.empty() || (offset_ == 0 && matcher_ && matcher_->is_within_candidate());
  }

 private:
  // The private methods that return an action add to runs_ or change the state, and return nullopt,
  // or else return a request to the caller.

  void add_contained_entry(const LedgerEntry& entry, bool is_prefix) {
    inputs_.exclude_entry(entry);
    handovers_.exclude_capture(entry);
    inputs_.set_handover_ranges(handovers_.get_ranges());
    if (is_prefix) {
      sampler_ = TailSampler(entry.tail_sample);
    }
    writer_.add_contained_entry(entry, is_prefix);
  }

  void begin_verified_prefix(const VerifiedPrefix& prefix) {
    for (const EntryId id : prefix.entry_ids) {
      const auto entry = ledger_.get_entries().find(id);
      if (entry == ledger_.get_entries().end()) {
        continue;
      }
      if (!matcher_ && prefix.record_count > 0) {
        matcher_.emplace(
            std::vector{ChainMatcher::Candidate{entry->second, prefix.record_count, true, true}},
            summary_);
      } else {
        add_contained_entry(*entry->second, false);
      }
    }
  }

  [[nodiscard]] Action choose_action(const Verdict& verdict) const {
    if (!verdict.ambiguity) {
      return verdict.is_present ? Action::kSkip : Action::kSend;
    }
    // It applies to every new input, so kSkip would leave out all of them.
    if (verdict.ambiguity->cause == Cause::kForgottenHeaders && policy_ != OverlapPolicy::kRefuse) {
      return Action::kSend;
    }
    if (policy_ == OverlapPolicy::kSkip) {
      // The margin of a handover has new packets unless the paths differ, so its loss is stated.
      const auto& [cause, entry, period] = *verdict.ambiguity;
      return cause == Cause::kHandover && !entry->get_period().contains(period.begin)
                 ? Action::kDiscard
                 : Action::kSkip;
    }
    if (policy_ == OverlapPolicy::kAppend ||
        (policy_ == OverlapPolicy::kDefault && verdict.ambiguity->cause == Cause::kRotation)) {
      return Action::kSend;
    }
    // A pipe that has ended within an entry is a copy, however recent its packets are.
    return (description_.is_live || continues_capture(*verdict.ambiguity)) && shorter_ids_.empty()
               ? Action::kDiscard
               : Action::kAmbiguous;
  }

  // Whether a followed file continues the input that makes some of its records ambiguous, so that
  // the others must not wait for an operator: after a handover, or as a later file of its
  // directory.
  [[nodiscard]] bool continues_capture(const Ambiguity& ambiguity) const {
    if (description_.followed_point_id == 0 || description_.is_hdr || ambiguity.entry == nullptr) {
      return false;
    }
    const LedgerEntry& entry = *ambiguity.entry;
    if (has_other_observation_point(entry, description_) || entry.may_be_followed()) {
      return true;
    }
    const CaptureRange period = entry.get_period();
    if (period.is_empty() || first_time_ <= period.begin) {
      return false;
    }
    // A capture program was replaced by one that ran beside it.
    const bool is_second_capture =
        entry.observation_point.id != 0 &&
        (ambiguity.cause == Cause::kSimilarKeys || ambiguity.cause == Cause::kPartlyEqualKeys);
    return is_second_capture || (ambiguity.cause == Cause::kUnavailableKeys &&
                                 (entry.observation_point.id != 0 ||
                                  first_time_ >= period.narrow(kMaxTimestampSkew).end));
  }

  void add_run(const Verdict& verdict, std::uint64_t record_count) {
    Run run{choose_action(verdict), record_count, verdict.ambiguity,
            comparison_ ? std::optional(comparison_begin_) : std::nullopt};
    if (!runs_.empty() && runs_.back().action == run.action &&
        runs_.back().ambiguity.has_value() == run.ambiguity.has_value()) {
      runs_.back().record_count += record_count;
    } else if (record_count > 0) {
      runs_.push_back(run);
    }
  }

  // A caller that delays advance_entry() gets one decision for all ordinary records so far.
  void extend_sent_run() {
    if (runs_.size() != 1 || !has_keys_ || description_.is_hdr || comparison_) {
      return;
    }
    if (Run& run = runs_.front();
        run.action == Action::kSend && !run.ambiguity && !run.comparison_begin) {
      const std::span<const RecordKey> keys = keys_.get_keys_from(offset_ + run.record_count);
      run.record_count +=
          offset_ >= exclusive_begin_ ? keys.size() : inputs_.count_uncovered_keys(keys);
    }
  }

  std::optional<Action> request_file(EarlierInput* input) {
    unread_input_ = input;
    return Action::kNeedsEarlierKeys;
  }

  // Requires that all decided records have been advanced past.
  std::optional<Action> decide_records() {
    if (matcher_) {
      return continue_match();
    }
    if (!has_keys_) {
      return Action::kNeedsRecords;
    }
    if (keys_.get_begin() > offset_) {
      keys_.restart_at(offset_);
      needs_rewind_ = true;
      is_idle_ = is_final_ = false;
    }
    const std::span<const RecordKey> keys = keys_.get_keys_from(offset_);
    if (keys.empty()) {
      return needs_rewind_ ? Action::kNeedsRewind : Action::kNeedsRecords;
    }
    if (offset_ >= exclusive_begin_) {
      add_run({}, keys.size());
      return std::nullopt;
    }
    if (description_.is_hdr) {
      decide_headers(keys);
      return std::nullopt;
    }
    if (offset_ == 0 && !first_time_) {
      first_time_ = keys.front().time;
      inputs_.set_first_key(keys.front());
    }
    return comparison_ ? continue_comparison()
                       : decide_keys(keys.first(
                             std::min<std::uint64_t>(keys.size(), exclusive_begin_ - offset_)));
  }

  std::optional<Action> decide_handover(std::span<const RecordKey> keys) {
    const bool is_final = is_final_ || handover_idle_count_ >= kMaxHandoverIdleCount ||
                          keys.size() >= kMaxHandoverRecordCount;
    const RecordKey& first_key = offset_ == 0 ? keys.front() : summary_.get_first_key();
    is_handover_pending_ = !handovers_.decide_keys(keys, first_key.time, is_final);
    if (is_handover_pending_) {
      return Action::kNeedsRecords;
    }
    inputs_.set_handover_ranges(handovers_.get_ranges());
    return std::nullopt;
  }

  // Decides the leading keys that need neither a match nor a comparison, or else begins one.
  std::optional<Action> decide_keys(std::span<const RecordKey> keys) {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const std::size_t uncovered_count = inputs_.count_uncovered_keys(keys.subspan(index));
      add_run({}, uncovered_count);
      index += uncovered_count;
      if (index == keys.size()) {
        break;
      }
      const RecordKey& key = keys[index];
      if (offset_ + index != unmatched_offset_ && !description_.has_receive_times &&
          !inputs_.find_entries(key).empty()) {
        return index > 0 ? std::nullopt : begin_capture_match(keys);
      }
      const KeyLookup lookup = inputs_.look_up_key(key);
      if (lookup.needs_handover_decision) {
        return index > 0 ? std::nullopt : decide_handover(keys);
      }
      if (lookup.unread_input == nullptr && lookup.matching_inputs.empty()) {
        Verdict verdict = get_unmatched_verdict(lookup, {key.time, key.time});
        const CaptureTime previous_time =
            index > 0 ? keys[index - 1].time : summary_.get_last_time();
        if (follows_rotated_file(verdict, previous_time)) {
          const bool is_last = index + 1 == keys.size();
          if (is_last && !is_final_) {
            return index > 0 ? std::nullopt : std::optional(Action::kNeedsRecords);
          }
          // One late record. It would be sent even if that file had its key.
          if (is_last || follows_rotated_file(verdict, keys[index + 1].time)) {
            verdict.ambiguity->cause = Cause::kRotation;
          }
        }
        add_run(verdict, 1);
      } else if (index > 0) {
        break;
      } else if (lookup.unread_input != nullptr) {
        inputs_.release_file_keys(key.time);
        return request_file(lookup.unread_input);
      } else {
        begin_comparison({});
        break;
      }
    }
    return std::nullopt;
  }

  // Whether `verdict` lacks the keys of a file of the same directory, which ended before `time`.
  [[nodiscard]] bool follows_rotated_file(const Verdict& verdict, CaptureTime time) const {
    const LedgerEntry* entry = verdict.ambiguity ? verdict.ambiguity->entry : nullptr;
    return entry != nullptr && verdict.ambiguity->cause != Cause::kHandover &&
           time > entry->get_period().end && is_in_same_directory(description_.file, *entry);
  }

  std::optional<Action> begin_capture_match(std::span<const RecordKey> keys) {
    const CaptureTime time = keys.front().time;
    const auto lookahead = keys.first(std::min(keys.size(), kMaxReorderedRecordCount));
    const auto lookahead_end = std::ranges::find_if(lookahead, [&](const RecordKey& key) {
      return std::max(key.time, time) - std::min(key.time, time) > kMaxReorderedTime;
    });
    const bool has_lookahead = is_final_ || (is_idle_ && keys.back().time != time) ||
                               lookahead_end != lookahead.end() ||
                               lookahead.size() == kMaxReorderedRecordCount;
    // An input that has only repeated other files so far is no file of their rotation.
    const bool is_concatenation = offset_ > 0 && writer_.get_entry_id() == 0;
    std::vector<ChainMatcher::Candidate> candidates;
    for (const auto& entry : inputs_.find_entries(keys.front())) {
      const bool is_other_burst = is_burst(*entry) && !is_concatenation &&
                                  !is_same_file(description_.file, *entry) &&
                                  !has_same_name(description_.file, *entry) &&
                                  !is_compressed_version(description_.file, *entry);
      if (is_other_burst && !has_lookahead) {
        return Action::kNeedsRecords;
      }
      if (!is_other_burst || !may_recur(*entry, {lookahead.begin(), lookahead_end}, keys.size())) {
        candidates.push_back({entry, entry->chain.record_count});
      }
    }
    matcher_.emplace(std::move(candidates), summary_);
    return std::nullopt;
  }

  // Whether the next file of a rotation can begin with the keys of a burst, so that its chain
  // proves nothing. The input has `record_count` records from `first_keys` on.
  [[nodiscard]] bool may_recur(const LedgerEntry& burst, std::span<const RecordKey> first_keys,
                               std::size_t record_count) const {
    const std::uint64_t cut_width =
        std::max(inputs_.get_cut_width(), compute_cut_width(first_keys));
    return burst.chain.record_count <= get_max_chance_count(cut_width) &&
           (cut_width > 0 || (record_count > 1 && is_in_same_directory(description_.file, burst)));
  }

  // Without times, only the same file proves that equal headers are the same packets.
  void decide_headers(std::span<const RecordKey> keys) {
    if (hdr_ambiguity_) {
      add_run({.ambiguity = hdr_ambiguity_},
              std::min<std::uint64_t>(keys.size(), exclusive_begin_ - offset_));
      return;
    }
    std::vector<ChainMatcher::Candidate> candidates;
    const auto has_other_records = [&](const auto& entry) {
      return entry->record_digests.differs_from(writer_.get_record_digests());
    };
    std::vector<std::shared_ptr<const LedgerEntry>> entries = inputs_.find_entries(keys.front());
    std::erase_if(entries, has_other_records);
    std::set<EntryId> own_ids;
    // Any other entry is compared beyond the end of the input's own ones.
    std::uint64_t similar_count = ChainMatcher::kSimilarRecordCount;
    for (const auto& entry : entries) {
      if (is_same_hdr_file(description_.file, *entry, ledger_)) {
        own_ids.insert(entry->id);
        similar_count = std::max(similar_count, std::bit_ceil(entry->chain.record_count + 1));
      }
    }
    const auto is_own_version = [&](const ContainedEntry& version) {
      return own_ids.contains(version.id);
    };
    for (const auto& entry : entries) {
      // An entry that has continued a version of this file is a version of it too.
      const bool is_own = own_ids.contains(entry->id) ||
                          std::ranges::any_of(entry->contained_entries, is_own_version);
      const std::uint64_t record_count = entry->chain.record_count;
      candidates.push_back(
          {entry, is_own ? record_count : std::min(record_count, similar_count), is_own});
    }
    evicted_entries_ = ledger_.get_evicted_inputs().find_hdr_inputs(keys.front());
    std::erase_if(evicted_entries_, has_other_records);
    for (const auto& entry : evicted_entries_) {
      candidates.push_back(
          {.entry = entry,
           .record_count = std::min(entry->chain.record_count, ChainMatcher::kSimilarRecordCount),
           .can_match = false,
           .is_evicted = true});
    }
    matcher_.emplace(std::move(candidates), summary_);
  }

  std::optional<Action> continue_match() {
    ChainMatcher& matcher = *matcher_;
    matcher.add_keys(keys_.get_keys_from(offset_ + matcher.get_record_count()));
    if (!matcher.get_candidates().empty() && !is_final_) {
      if (matcher.get_record_count() > kMaxHeldPrefixCount) {
        keys_.remove_keys_before(offset_ + matcher.get_record_count());
      }
      return Action::kNeedsRecords;
    }
    const LedgerEntry* longer_entry = nullptr;
    if (offset_ == 0 && matcher.is_within_candidate()) {
      for (const ChainMatcher::Candidate& candidate : matcher.get_candidates()) {
        shorter_ids_.insert(candidate.entry->id);
        longer_entry = candidate.entry.get();
      }
    }
    match_ = std::move(matcher.get_match());
    if (match_) {
      matched_entries_ = matcher.get_matched_entries();
      runs_.push_back({Action::kSkip, match_->record_count});
    } else {
      unmatched_offset_ = offset_;
    }
    if (description_.is_hdr) {
      classify_hdr_input(match_ ? matcher.get_continuing_entry() : matcher.get_similar_entry(),
                         longer_entry);
    }
    matcher_.reset();
    return std::nullopt;
  }

  // Decides all headers after the match, if there is one.
  void classify_hdr_input(const LedgerEntry* similar_entry, const LedgerEntry* longer_entry) {
    if (match_ && longer_entry == nullptr && similar_entry == nullptr) {
      exclusive_begin_ = 0;
      return;
    }
    if (longer_entry != nullptr) {
      hdr_ambiguity_ = {Cause::kShorterVersion, longer_entry};
    } else if (similar_entry != nullptr) {
      hdr_ambiguity_ = {Cause::kRepeatedHeaders, similar_entry};
      exclusive_begin_ = similar_entry->chain.record_count;
    } else if (description_.has_random_statuses) {
      hdr_ambiguity_ = {Cause::kRandomStatuses};
    } else if (may_be_evicted_hdr_file(description_.file, ledger_)) {
      hdr_ambiguity_ = {Cause::kHdrHorizon};
    } else if (ledger_.get_evicted_inputs().has_forgotten_hdr_input()) {
      hdr_ambiguity_ = {Cause::kForgottenHeaders};
    } else {
      exclusive_begin_ = 0;
    }
  }

  // `earlier_keys` directly precede offset_.
  void begin_comparison(std::vector<RecordKey> earlier_keys) {
    comparison_.emplace();
    comparison_begin_ = offset_ - earlier_keys.size();
    resumed_keys_ = std::move(earlier_keys);
    evaluated_record_count_ = 0;
  }

  std::optional<Action> continue_comparison() {
    KeyComparison& comparison = *comparison_;
    while (comparison.get_record_count() < resumed_keys_.size()) {
      if (auto* input =
              comparison.add_key(resumed_keys_[comparison.get_record_count()], inputs_, false)) {
        return request_file(input);
      }
    }
    for (const RecordKey& key :
         keys_.get_keys_from(comparison_begin_ + comparison.get_record_count())) {
      if (comparison.has_ended()) {
        break;
      }
      if (EarlierInput* input = comparison.add_key(key, inputs_)) {
        return request_file(input);
      }
    }
    const std::size_t record_count = comparison.get_record_count();
    const bool has_ended = comparison.has_ended() || is_final_;
    // A growing file must not wait for later records to send those that follow a rotation.
    if (evaluated_record_count_ < record_count &&
        (has_ended || (is_idle_ && comparison.is_outside_period()))) {
      const auto new_keys =
          keys_.get_keys_from(offset_).first(comparison_begin_ + record_count - offset_);
      const bool has_lagging_records =
          summary_.has_lagging_records() || has_backward_step(summary_.get_last_time(), new_keys);
      if (auto* input = comparison.evaluate_matches(description_.file, inputs_.get_cut_width(),
                                                    shorter_ids_, has_lagging_records)) {
        return request_file(input);
      }
      evaluated_record_count_ = record_count;
    }
    for (std::size_t index = offset_ - comparison_begin_; index < record_count; ++index) {
      if (runs_.size() >= kMaxRunCount) {
        return std::nullopt;
      }
      const bool is_provisional = !has_ended && comparison.has_matching_key(index);
      if (is_provisional && evaluated_record_count_ < record_count) {
        break;
      }
      const Verdict verdict = comparison.get_verdict(index, inputs_);
      if (is_provisional && verdict.ambiguity && verdict.ambiguity->cause != Cause::kRotation) {
        break;
      }
      add_run(verdict, 1);
    }
    if (has_ended) {
      comparison_.reset();
      return std::nullopt;
    }
    return runs_.empty() ? std::optional(Action::kNeedsRecords) : std::nullopt;
  }

  void consume_records(std::uint64_t record_count) {
    TRAFMAT_CHECK(!runs_.empty() && record_count <= runs_.front().record_count &&
                  runs_.front().action != Action::kAmbiguous);
    Run& run = runs_.front();
    if (run.action == Action::kSend && policy_ != OverlapPolicy::kReplay) {
      has_repetition_ |=
          handovers_.detect_repetition(has_keys_ ? keys_.get_keys_from(offset_).first(record_count)
                                                 : std::span<const RecordKey>(),
                                       run.period);
    }
    if (!has_keys_) {
      summary_.add_period(run.period, record_count);
    } else if (!match_) {
      const auto keys = keys_.get_keys_from(offset_).first(record_count);
      summary_.add_keys(keys);
      if (is_sampled_) {
        sampler_.add_keys(keys);
      }
    }
    handover_idle_count_ = 0;
    offset_ += record_count;
    if (has_keys_) {
      keys_.remove_keys_before(offset_);
    }
    if (run.action != Action::kSkip) {
      writer_.require_entry();
    }
    compared_record_count_ = offset_ - run.comparison_begin.value_or(offset_);
    run.record_count -= record_count;
    if (run.record_count == 0) {
      runs_.pop_front();
      compared_record_count_ = runs_.empty() && !comparison_ ? 0 : compared_record_count_;
      if (match_) {
        finish_match(*std::exchange(match_, std::nullopt));
      }
    }
    if (!hdr_period_.is_empty() && !match_) {
      summary_.add_period(std::exchange(hdr_period_, {}));
    }
  }

  void finish_match(ChainMatcher::Match match) {
    summary_ = std::move(match.summary);
    inputs_.ignore_clock_offsets();
    for (const auto& entry : matched_entries_) {
      add_contained_entry(*entry, entry == match.entry && match.record_count == offset_);
    }
    if (!match.entry->legacy_cursor.empty()) {
      writer_.require_entry();
    }
    compared_record_count_ = match.comparison_keys.size();
    if (!match.comparison_keys.empty()) {
      begin_comparison(std::move(match.comparison_keys));
    }
  }

  const InputLedger& ledger_;
  const InputDescription description_;
  const OverlapPolicy policy_;
  EarlierInputs inputs_;
  Handovers handovers_;
  EntryWriter writer_;

  std::uint64_t offset_ = 0;  // The records that have been advanced past.
  InputSummary summary_;
  std::uint64_t compared_record_count_ = 0;  // See LedgerEntry::comparison_record_count.
  std::deque<Run> runs_;                     // The decided records after offset_.
  KeyQueue keys_;
  bool has_keys_ = true;  // False for an interface.
  bool is_idle_ = false;
  bool is_final_ = false;
  bool needs_rewind_ = false;
  std::uint64_t exclusive_begin_ = UINT64_MAX;  // All records from this offset on are absent.
  EarlierInput* unread_input_ = nullptr;

  std::optional<CaptureTime> first_time_;
  // The sequence numbers of a socket's datagrams show their repetitions.
  const bool is_sampled_ = !description_.is_hdr && !description_.has_receive_times &&
                           (description_.origin || description_.followed_point_id != 0);
  TailSampler sampler_;
  bool is_handover_pending_ = false;  // Whether the records at offset_ are held for Handovers.
  int handover_idle_count_ = 0;       // Since then.
  bool has_repetition_ = false;       // Of Handovers::detect_repetition(), until take_loss().

  std::optional<ChainMatcher> matcher_;       // Begins at offset_.
  std::optional<ChainMatcher::Match> match_;  // Of the first run.
  std::vector<std::shared_ptr<const LedgerEntry>> matched_entries_;
  std::uint64_t unmatched_offset_ = UINT64_MAX;  // No entry begins there.
  std::set<EntryId> shorter_ids_;

  std::optional<KeyComparison> comparison_;
  std::uint64_t comparison_begin_ = 0;
  std::vector<RecordKey> resumed_keys_;  // Its first keys, which an earlier run has decided.
  std::size_t evaluated_record_count_ = 0;

  CaptureRange hdr_period_;                 // Not yet in summary_.
  std::optional<Ambiguity> hdr_ambiguity_;  // Of the headers before exclusive_begin_.
  std::vector<std::shared_ptr<const LedgerEntry>> evicted_entries_;  // It can point to one.
};

Admission::Admission(InputLedger& ledger, InputDescription description, OverlapPolicy policy)
    : implementation_(std::make_unique<Implementation>(ledger, std::move(description), policy)) {}

Admission::~Admission() = default;

void Admission::add_keys(std::span<const RecordKey> keys) {
  std::ranges::copy(keys, implementation_->append_keys(keys.size()).begin());
}

void Admission::add_packets(std::span<const CapturedPacket> packets, InputFormat format) {
  compute_record_keys(packets, format, implementation_->append_keys(packets.size()));
}

void Admission::add_headers(std::span<const PacketHeader> headers, const CaptureRange& period) {
  implementation_->add_headers(headers, period);
}

void Admission::set_record_digests(std::span<const std::uint32_t> digests) {
  implementation_->set_record_digests(digests);
}

void Admission::end_input(bool is_final) { implementation_->end_input(is_final); }

void Admission::begin_exclusive_period() { implementation_->begin_exclusive_period(); }

Decision Admission::get_decision() { return implementation_->get_decision(); }

bool Admission::set_earlier_keys(std::vector<RecordKey> keys) {
  return implementation_->set_earlier_keys(std::move(keys));
}

void Admission::set_earlier_keys_unavailable() { implementation_->set_earlier_keys_unavailable(); }

void Admission::advance_entry(std::uint64_t record_count, const InputTotals& totals) {
  implementation_->advance_entry(record_count, totals);
}

void Admission::close_entry(const std::optional<FileIdentity>& file) {
  implementation_->close_entry(file);
}

PacketLoss Admission::take_loss() { return implementation_->take_loss(); }

EntryId Admission::get_entry_id() const { return implementation_->get_entry_id(); }

std::uint64_t Admission::get_record_count() const { return implementation_->get_record_count(); }

bool Admission::is_shorter_version() const { return implementation_->is_shorter_version(); }

}  // namespace trafmat
