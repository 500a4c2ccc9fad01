#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "collector/admission/input_description.h"
#include "collector/ledger/input_ledger.h"

namespace trafmat {

// Finds the datagrams of a socket that a socket of another path has received, however much earlier
// or later, up to kMaxDatagramDelay. For any other input, it finds none. Not thread-safe.
class DatagramFilter {
 public:
  DatagramFilter(const InputLedger& ledger, const InputDescription& description, InputFormat format,
                 OverlapPolicy policy);

  [[nodiscard]] bool is_repeated(const CapturedPacket& packet) const;
  // Returns the longest prefix of the non-empty `packets` for which is_repeated() is constant.
  [[nodiscard]] std::span<const CapturedPacket> get_uniform_prefix(
      std::span<const CapturedPacket> packets) const;

  // Adds datagrams that are sent to get_sent_ranges().
  void record_sent_datagrams(std::span<const CapturedPacket> packets);
  [[nodiscard]] const ExporterRanges& get_sent_ranges() const { return sent_ranges_; }

 private:
  struct OtherSocket {
    std::shared_ptr<const LedgerEntry> entry;
    CaptureRange period;  // Of get_datagram_period().
  };

  InputFormat format_;
  bool is_socket_;
  std::vector<OtherSocket> other_sockets_;
  CaptureRange other_period_;  // Includes all their periods.
  ExporterRanges sent_ranges_;
};

}  // namespace trafmat
