#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "collector/admission/input_description.h"
#include "collector/ledger/input_ledger.h"
#include "common/packet_header.h"

namespace trafmat {

// What to do with the oldest records that have been added and not advanced past.
struct Decision {
  enum class Action : std::uint8_t {
    // For `record_count` records. Then call advance_entry().
    kSend,
    kSkip,
    kDiscard,  // Ambiguous records of a live input. The caller states a loss.
    // The input is refused from here on.
    kAmbiguous,
    // Add records, or call end_input(). After the final end, all records are decided.
    kNeedsRecords,
    // Call set_earlier_keys() with the keys of `entry`.
    kNeedsEarlierKeys,
    // A long prefix differed from an entry, and its keys were not kept. Add the records again,
    // beginning with the oldest that has not been advanced past, and repeat end_input().
    kNeedsRewind,
  };

  Action action = Action::kNeedsRecords;
  std::uint64_t record_count = 0;
  // With kSend and kSkip: the policy chose the action, without a proof.
  bool is_ambiguous = false;
  // With kSkip, if set: the records are exactly those of this entry.
  std::shared_ptr<const LedgerEntry> entry;
  // With kAmbiguous and kDiscard: names the earlier input and the period. Lacks the input's name.
  std::string message;
};

// Decides which records of one input a feed lacks, and maintains the input's ledger entry. A record
// is skipped only if it is proven present, and sent only if it is proven absent or the policy says
// so. The decisions do not depend on how the records are divided among calls, nor on where an
// earlier Admission of the same input was interrupted. Performs no I/O. Not thread-safe.
//
// A record outside the periods of all other inputs is decided at once, in constant time.
class Admission {
 public:
  // The most keys of an earlier file, and the most records in one comparison.
  static constexpr std::size_t kMaxComparedKeyCount = std::size_t{1} << 24;

  // `ledger` must outlive this object. Meanwhile nothing else may add or change its entries.
  Admission(InputLedger& ledger, InputDescription description,
            OverlapPolicy policy = OverlapPolicy::kDefault);
  ~Admission();

  // For a capture or a socket.
  void add_packets(std::span<const CapturedPacket> packets, InputFormat format);
  void add_keys(std::span<const RecordKey> keys);
  // For a .hdr input or an interface. `period` is when the headers were captured or read.
  void add_headers(std::span<const PacketHeader> headers, const CaptureRange& period);
  // For a .hdrx input, before its headers are added. See InputStatistics::record_digests.
  void set_record_digests(std::span<const std::uint32_t> digests);

  // All records so far have been added. Unless `is_final`, more may follow: a growing file or an
  // idle pipe. After a final end, only kNeedsRewind allows further records.
  void end_input(bool is_final);

  // Requires has_receive_times. The records that are added from now on were received after the
  // session opened, so no other input can have them.
  void begin_exclusive_period();

  // Repeated calls return the same action until its request is met.
  [[nodiscard]] Decision get_decision();

  // Answers kNeedsEarlierKeys with the first entry->chain.record_count keys of a file. Returns
  // false, and changes nothing, if they are not the entry's.
  [[nodiscard]] bool set_earlier_keys(std::vector<RecordKey> keys);
  // Answers kNeedsEarlierKeys if no file has them.
  void set_earlier_keys_unavailable();

  // The first `record_count` records of the last decision, which may be 0, belong to the next
  // commit. Updates the ledger, so that commit must carry InputLedger::take_updates(). `totals`
  // are those of the whole input so far. An input has no entry until it sends or discards a record.
  void advance_entry(std::uint64_t record_count, const InputTotals& totals = {});

  // Returns an unknown loss if records that advance_entry() has passed as sent since the previous
  // call may repeat those of a follower of release 0.4.0.
  [[nodiscard]] PacketLoss take_loss();

  // Requires that all records have been advanced past. With `file`, the version that was read
  // completely, InputLedger::find_unchanged_file() finds it.
  void close_entry(const std::optional<FileIdentity>& file = std::nullopt);

  // Returns 0 while the input has no entry.
  [[nodiscard]] EntryId get_entry_id() const;
  // The records that have been advanced past, including those of continued_entry_id.
  [[nodiscard]] std::uint64_t get_record_count() const;
  // Whether all records so far may be the beginning of a longer entry, as in a partial upload.
  [[nodiscard]] bool is_shorter_version() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace trafmat
