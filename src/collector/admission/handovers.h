#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "collector/admission/input_description.h"
#include "collector/admission/tail_sample.h"
#include "collector/ledger/input_ledger.h"

namespace trafmat {

// Whether `entry` is of a follower or a live input that receives its packets at another
// observation point than the one of `description`.
[[nodiscard]] bool has_other_observation_point(const LedgerEntry& entry,
                                               const InputDescription& description);

// The rule for every change of a feed's observation point, among followers, live pipes, interfaces
// and sockets. The input is a second capture of a predecessor's traffic if
// - their periods overlap by more than the reordering of one capture explains, or
// - it has the predecessor's last packets, as a TailSearch shows, or
// - it cannot be a continuation: it is on another path, or one side has no keys, or the predecessor
//   is a stream that was not closed.
// Then the predecessor covers its own period on all interfaces, and kMaxPathDelay or the measured
// delay around it. Only its last keys can prove that it has ended earlier. Otherwise the input
// continues that capture, and is compared with it like any file. Performs no I/O.
class Handovers {
 public:
  struct Range {
    CaptureRange times;
    const LedgerEntry* entry = nullptr;
    // If set, a record of `times` may repeat one of `entry`. Otherwise it needs decide_keys().
    bool is_decided = false;
  };

  // The references must outlive this object.
  Handovers(const InputLedger& ledger, const InputDescription& description);

  // The input repeats `entry`, so it is of that capture, and its times need not be of this host.
  void exclude_capture(const LedgerEntry& entry);

  [[nodiscard]] std::vector<Range> get_ranges() const;

  // `keys` are all undecided ones, of which the first lies in an undecided range. `first_time` is
  // that of the input's first record. Returns false if further keys are needed, which `is_final`
  // excludes. Otherwise get_ranges() has changed.
  [[nodiscard]] bool decide_keys(std::span<const RecordKey> keys, CaptureTime first_time,
                                 bool is_final);

  // For an interface, whose records are not held. Returns the entry that has them because of a
  // delay that the earlier headers have shown, or null.
  [[nodiscard]] const LedgerEntry* add_headers(std::span<const PacketHeader> headers,
                                               const CaptureRange& period);

  // Release 0.4.0 recorded neither whether a file was followed, nor the last keys of an unclosed
  // one, so records that repeat its files can be sent. Takes those that are sent: their `keys`, or
  // an interface's `period`. Returns true, at most once, if some may be such repetitions.
  [[nodiscard]] bool detect_repetition(std::span<const RecordKey> keys, CaptureRange period);

 private:
  // Consecutive entries of one observation point.
  struct Predecessor {
    std::vector<std::shared_ptr<const LedgerEntry>> entries;  // By their beginnings.
    const LedgerEntry* last_entry = nullptr;                  // The one that ends last.
    CaptureRange period;
    CaptureTime max_lag = 0;  // The greatest overlap of two files of its rotation.
    bool is_second_capture = false;
    CaptureTime leading_delay = 0;
    CaptureTime trailing_delay = 0;
    CaptureRange undecided_times;
    std::optional<TailSearch> search;
    CaptureTime search_end = 0;
    std::size_t scanned_count = 0;  // Of the keys of decide_keys().
  };

  void add_entry(const std::shared_ptr<const LedgerEntry>& entry, const CaptureRange& period);
  [[nodiscard]] static bool has_overlap(const Predecessor& predecessor, const CaptureRange& period);
  [[nodiscard]] static CaptureTime get_search_begin(const Predecessor& predecessor);
  // For keys before and from that time.
  [[nodiscard]] bool decide_leading_keys(Predecessor& predecessor, std::span<const RecordKey> keys,
                                         CaptureTime first_time, bool is_final);
  [[nodiscard]] bool decide_trailing_keys(Predecessor& predecessor, std::span<const RecordKey> keys,
                                          CaptureTime first_time, bool is_final);
  [[nodiscard]] bool may_repeat_last_packets(Predecessor& predecessor,
                                             std::span<const RecordKey> keys,
                                             const CaptureRange& period) const;
  [[nodiscard]] std::vector<RecordKey> get_tail_sample(const Predecessor& predecessor) const;
  // Returns the time of the last of `keys` that can be among the predecessor's last packets, or
  // nullopt if those are unknown. Up to `repeated_time`, a recurring hash counts too.
  [[nodiscard]] std::optional<CaptureTime> find_last_repetition(const Predecessor& predecessor,
                                                                std::span<const RecordKey> keys,
                                                                CaptureTime repeated_time) const;

  const InputLedger& ledger_;
  const InputDescription& description_;
  std::vector<Predecessor> predecessors_;
  std::vector<Predecessor> unproven_predecessors_;  // For detect_repetition().
  std::vector<CaptureRange> own_periods_;           // Of the other files of the input's follower.
  bool converts_clocks_ = true;
};

}  // namespace trafmat
