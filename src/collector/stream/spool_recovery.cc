#include "collector/stream/spool_recovery.h"

#include <algorithm>
#include <map>
#include <utility>

#include "collector/writer/spool.h"
#include "protocol/checkpoint_totals.h"

namespace trafmat {
namespace {

using Descriptor = wire::GroupDescriptor;

enum class Verdict : std::uint8_t { kAbsent, kPresent, kPartlyPresent, kAmbiguous };

// Whether one of the chains can be the beginning of the other.
bool have_common_prefix(const KeyChain& left, const KeyChain& right) {
  const auto [left_end, right_end] =
      std::ranges::mismatch(left.prefix_digests, right.prefix_digests);
  return (left_end == left.prefix_digests.end() || right_end == right.prefix_digests.end()) &&
         (left.record_count != right.record_count || left.digest == right.digest);
}

// Relates an entry without a chain to the entry whose later records it has. It has none of the
// first ones.
ContainedEntry make_detached_mark(EntryId original_id) { return {original_id, 0}; }

class FramePlanner {
 public:
  FramePlanner(const RecoveryContext& context, SpoolProgress& progress, InputLedger& ledger)
      : context_(context),
        progress_(progress),
        ledger_(ledger),
        sequence_(context.session.next_sequence()),
        open_streams_(context.session.open_streams().begin(),
                      context.session.open_streams().end()) {}

  // `frames` has one run.
  Status add_run(std::span<const Descriptor> frames) {
    const std::uint64_t run = frames.front().run();
    const std::uint64_t id = get_progress_id(context_.spool_id, run);
    const bool is_unverifiable = !sends_ambiguous_frames(context_.policy) &&
                                 (progress_.may_be_evicted(id) ||
                                  std::cmp_less_equal(run, context_.session.lost_ledger_time()));
    for (const Descriptor& frame : frames) {
      const std::optional<wire::SpoolPosition> position = progress_.find_position(id);
      if (position && frame.index() <= position->offset()) {
        plan_.obsolete_files.push_back(frame);
      } else if (is_unverifiable) {
        plan_.retained_runs.insert(run);
        plan_.retained_streams.insert(frame.extent().stream_id());
      } else {
        const bool follows_gap = frame.index() != (position ? position->offset() + 1 : 0);
        add_progress(SpoolProgress::make_run_update(id, frame.index()));
        TRAFMAT_TRY(add_frame(frame, follows_gap));
      }
    }
    // Only an update of its own run can record that the loss was stated.
    if (!lost_frames_.empty()) {
      Descriptor carrier = std::move(lost_frames_.back());
      lost_frames_.pop_back();
      const std::uint32_t sampling_rate = carrier.annotations().sampling_rate();
      carrier.set_form(Descriptor::UNREADABLE);
      carrier.clear_annotations();
      carrier.mutable_annotations()->set_sampling_rate(sampling_rate != 0 ? sampling_rate
                                                                          : get_sampling_rate());
      carrier.mutable_annotations()->mutable_open_streams()->Add(open_streams_.begin(),
                                                                 open_streams_.end());
      add_group(std::move(carrier));
    }
    return {};
  }

  FramePlan take_plan() { return std::move(plan_); }

 private:
  Status add_frame(const Descriptor& frame, bool follows_gap) {
    if (frame.form() == Descriptor::UNREADABLE) {
      sequence_.reset();
      ++loss_.unknown_loss_count;
      lost_frames_.push_back(frame);
      return {};
    }
    std::vector<wire::LedgerUpdate> updates;
    for (const wire::LedgerUpdate& update : frame.ledger_updates()) {
      if (SpoolProgress::is_progress_key(update.key())) {
        add_progress(update);
      } else {
        updates.push_back(update);
      }
    }
    // If the feed ends where its run's first missing frame begins, no other collector has written.
    const bool is_next = frame.form() == Descriptor::FRAME && !follows_gap &&
                         sequence_ == frame.position().sequence();
    sequence_.reset();
    const LedgerEntry* entry = ledger_.find_entry(frame.extent().entry_id());
    restore_detached_entry(frame.extent().entry_id());
    Verdict verdict = Verdict::kAbsent;
    if (!is_next && context_.policy != OverlapPolicy::kReplay) {
      TRAFMAT_ASSIGN(verdict, compare_with_ledger(frame.extent(), entry, updates));
    }
    if (verdict == Verdict::kPresent ||
        (verdict == Verdict::kAmbiguous && context_.policy == OverlapPolicy::kSkip)) {
      plan_.obsolete_files.push_back(frame);
      return {};
    }
    if (verdict != Verdict::kAbsent && !sends_ambiguous_frames(context_.policy)) {
      loss_.unknown_loss_count = std::max<std::uint64_t>(loss_.unknown_loss_count, 1);
      lost_frames_.push_back(frame);
      return {};
    }
    // A copy of the input can have the records of the missing frames.
    if (follows_gap && (entry == nullptr || entry->is_hdr ||
                        entry->chain.record_count < frame.extent().entry_begin())) {
      ++loss_.unknown_loss_count;
    }
    // A copy that ends before this frame has closed the stream prematurely.
    if (entry != nullptr && has_complete_file(*entry)) {
      open_streams_.insert(frame.extent().stream_id());
    }
    const bool has_gap = entry != nullptr ? entry->chain.record_count < frame.extent().entry_begin()
                                          : follows_gap || !lost_frames_.empty();
    if (!is_next && (has_gap || detached_entries_.contains(frame.extent().entry_id()))) {
      TRAFMAT_TRY(merge_after_gap(frame.extent(), updates));
    } else {
      TRAFMAT_TRY(ledger_.merge_updates(updates));
    }
    Descriptor sent = frame;
    wire::FrameAnnotations& annotations = *sent.mutable_annotations();
    annotations.clear_is_live();
    annotations.clear_running_capture();
    annotations.clear_stream_input();
    annotations.clear_open_streams();
    // Another collector's frame has stated the loss of a stream that is no longer open.
    for (const std::uint64_t stream : frame.annotations().open_streams()) {
      if (is_next || open_streams_.contains(stream)) {
        annotations.add_open_streams(stream);
      }
    }
    open_streams_ = {annotations.open_streams().begin(), annotations.open_streams().end()};
    add_group(std::move(sent));
    sequence_ =
        is_next ? std::optional(frame.position().sequence() + frame.header_count()) : std::nullopt;
    return {};
  }

  // Continues the entry that merge_after_gap() has added in an interrupted delivery.
  void restore_detached_entry(EntryId original_id) {
    if (!restored_ids_.insert(original_id).second) {
      return;
    }
    for (const auto& [id, entry] : ledger_.get_entries()) {
      if (std::ranges::count(entry->contained_entries, make_detached_mark(original_id)) != 0) {
        detached_entries_.try_emplace(original_id, *entry);
      }
    }
  }

  // The chain of the frame's entry includes records that the feed lacks, so a copy would be skipped
  // whole. The frame gets an entry without a chain instead, which has only its period.
  Status merge_after_gap(const wire::StreamExtent& extent,
                         std::span<const wire::LedgerUpdate> updates) {
    const LedgerEntry* entry = ledger_.find_entry(extent.entry_id());
    const std::optional<LedgerEntry> previous =
        entry != nullptr ? std::optional(*entry) : std::nullopt;
    TRAFMAT_TRY(ledger_.merge_updates(updates));
    entry = ledger_.find_entry(extent.entry_id());
    if (entry == nullptr || entry->is_hdr) {
      return {};
    }
    const auto [position, is_new] = detached_entries_.try_emplace(extent.entry_id());
    LedgerEntry& detached = position->second;
    if (is_new) {
      detached.id =
          previous ? ledger_.choose_entry_id(entry->first_key, extent.source_end()) : entry->id;
      detached.clock_offset = entry->clock_offset;
      detached.observation_point = entry->observation_point;
      detached.contained_entries = {make_detached_mark(extent.entry_id())};
    }
    detached.chain.record_count += extent.entry_end() - extent.entry_begin();
    if (extent.max_time() != 0) {
      detached.ranges[kUnnamedInterface].add_range({extent.min_time(), extent.max_time()});
    }
    if (previous) {
      ledger_.put_entry(*previous);
    }
    ledger_.put_entry(detached);
    return {};
  }

  // `entry` has the id of `extent`, or is null. `updates` are those of the frame.
  Result<Verdict> compare_with_ledger(const wire::StreamExtent& extent, const LedgerEntry* entry,
                                      std::vector<wire::LedgerUpdate> updates) const {
    std::erase_if(updates, [](const auto& update) { return update.value().empty(); });
    TRAFMAT_ASSIGN(const InputLedger own_ledger,
                   InputLedger::parse_table(updates, context_.session.cursor_key()));
    const LedgerEntry* own_entry = own_ledger.find_entry(extent.entry_id());
    if (extent.max_time() == 0 || (own_entry != nullptr && own_entry->is_hdr)) {
      return Verdict::kAbsent;  // Without capture times, no other input is a copy.
    }
    const auto detached = detached_entries_.find(extent.entry_id());
    const EntryId own_id =
        detached != detached_entries_.end() ? detached->second.id : extent.entry_id();
    if (entry != nullptr && detached == detached_entries_.end()) {
      if (own_entry == nullptr || !have_common_prefix(own_entry->chain, entry->chain)) {
        return Verdict::kAmbiguous;
      }
      if (entry->chain.record_count > extent.entry_begin()) {
        return entry->chain.record_count >= extent.entry_end() ? Verdict::kPresent
                                                               : Verdict::kPartlyPresent;
      }
    }
    const CaptureRange period{extent.min_time(), extent.max_time()};
    std::optional<StreamOrigin> origin;
    if (own_entry != nullptr && own_entry->clock_offset) {
      const auto& open_streams = context_.session.open_streams();
      origin = {own_entry->observation_point,
                extent.stream_id(),
                /*is_recovered=*/true,
                {open_streams.begin(), open_streams.end()}};
      for (const auto& [id, other] : ledger_.get_entries()) {
        if (get_datagram_period(*other, *origin, context_.clock_offset).intersects(period) &&
            other->totals.exporter_ranges.intersects(own_entry->totals.exporter_ranges)) {
          return Verdict::kAmbiguous;
        }
      }
    }
    return ledger_.overlaps_other_input(own_id, period, context_.clock_offset, origin)
               ? Verdict::kAmbiguous
               : Verdict::kAbsent;
  }

  void add_progress(const wire::LedgerUpdate& update) {
    progress_.apply_update(update);
    progress_updates_[update.key()] = update;
  }

  [[nodiscard]] std::uint32_t get_sampling_rate() const {
    return plan_.groups.empty() ? context_.session.sampling_rate()
                                : plan_.groups.back().descriptor.annotations().sampling_rate();
  }

  // Gives `descriptor` the pending loss and updates.
  void add_group(Descriptor descriptor) {
    wire::FrameAnnotations losses;
    append_loss(0, std::exchange(loss_, {}), losses);
    for (const wire::LossEvent& event : descriptor.annotations().losses()) {
      append_loss(event.valid_offset(), get_event_loss(event), losses);
    }
    descriptor.mutable_annotations()->mutable_losses()->Swap(losses.mutable_losses());
    descriptor.clear_ledger_updates();
    for (wire::LedgerUpdate& update : ledger_.take_updates()) {
      *descriptor.add_ledger_updates() = std::move(update);
    }
    for (auto& [key, update] : std::exchange(progress_updates_, {})) {
      *descriptor.add_ledger_updates() = std::move(update);
    }
    plan_.groups.push_back({std::move(descriptor), std::exchange(lost_frames_, {})});
  }

  const RecoveryContext& context_;
  SpoolProgress& progress_;
  InputLedger& ledger_;
  FramePlan plan_;

  // After the planned groups. The sequence is unset once one of them is not at its own position.
  std::optional<std::uint64_t> sequence_;
  std::set<std::uint64_t> open_streams_;
  std::map<EntryId, LedgerEntry> detached_entries_;  // Of merge_after_gap(), by the original id.
  std::set<EntryId> restored_ids_;                   // Of restore_detached_entry().
  // For the next group.
  PacketLoss loss_;
  std::vector<Descriptor> lost_frames_;
  std::map<std::uint64_t, wire::LedgerUpdate> progress_updates_;
};

}  // namespace

std::uint64_t get_progress_id(std::uint64_t spool_id, std::uint64_t run) {
  return run > kMaxVersion1Run ? run : 1 + ((spool_id + run) % kMaxVersion1Run);
}

bool has_complete_file(const LedgerEntry& entry) {
  // Closing an entry invalidates the size of a version that was not read completely.
  return entry.is_closed && std::ranges::any_of(entry.files, [](const FileIdentity& file) {
           return file.status.size != UINT64_MAX;
         });
}

bool has_complete_copy(const InputLedger& ledger, const RecordKey& first_key) {
  return std::ranges::any_of(ledger.get_entries(), [&](const auto& element) {
    const LedgerEntry& entry = *element.second;
    return !entry.is_hdr && entry.first_key.matches(first_key) && has_complete_file(entry);
  });
}

bool sends_ambiguous_frames(OverlapPolicy policy) {
  return policy == OverlapPolicy::kAppend || policy == OverlapPolicy::kReplay;
}

Result<FramePlan> plan_frame_recovery(std::span<const wire::GroupDescriptor> frames,
                                      const RecoveryContext& context, SpoolProgress& progress,
                                      InputLedger& ledger) {
  FramePlanner planner(context, progress, ledger);
  while (!frames.empty()) {
    const auto run = std::ranges::equal_range(frames, frames.front().run(), {}, &Descriptor::run);
    TRAFMAT_TRY(planner.add_run(run));
    frames = frames.subspan(run.size());
  }
  return planner.take_plan();
}

StreamResumption find_stream_resumption(std::uint64_t stream_id, const SpoolProgress& progress,
                                        const InputLedger& ledger) {
  const wire::SpoolPosition position =
      progress.find_position(stream_id).value_or(wire::SpoolPosition{});
  const LedgerEntry* entry = ledger.find_entry(position.entry_id());
  if (entry == nullptr || entry->chain.record_count < position.entry_end()) {
    return {position.offset()};
  }
  // A copy of a capture can have continued the entry.
  const std::uint64_t copied_count = entry->chain.record_count - position.entry_end();
  if (entry->is_hdr && copied_count != 0) {
    return {position.offset()};
  }
  return {position.offset() + copied_count, entry->id, has_complete_file(*entry)};
}

}  // namespace trafmat
