#pragma once

#include <map>
#include <optional>
#include <span>

#include "capture/input.h"
#include "client/input_cursor.h"

namespace trafmat {

// Compares the first packets of a capture with the file of an earlier capture that spans its time.
// The files of a program that buffers several interfaces overlap in time, but share no packets.
class ExcerptDetector {
 public:
  // A converted copy can round its timestamps differently, by `max_rounding_error`.
  explicit ExcerptDetector(CaptureTime max_rounding_error = 1)
      : max_rounding_error_(max_rounding_error) {}

  // `timestamps` has one element per header.
  void add_packets(std::span<const PacketHeader> headers, std::span<const CaptureTime> timestamps);

  // Whether the added packets vary too much for another link to have all of them by chance.
  [[nodiscard]] bool has_diverse_packets() const;

  // Whether the added packets have so many links or intervals that periodic traffic of another link
  // cannot have all of them with the same timestamps.
  [[nodiscard]] bool has_irregular_packets() const;

  // Returns the least result of compute_shared_fraction() that an excerpt has.
  [[nodiscard]] double get_min_excerpt_fraction() const;

  // Returns the fraction of the added packets that are among the ones before `end`. Returns
  // nullopt unless the directory of `input` has the file that `end` was read from.
  [[nodiscard]] std::optional<double> compute_shared_fraction(const Input& input,
                                                              const InputPosition& end,
                                                              const AnonymizationKey& key,
                                                              const StopFlag& stop) const;

 private:
  CaptureTime max_rounding_error_;
  std::multimap<CaptureTime, PacketHeader> packets_;
};

// Returns whether the file of `end`, in the directory of `input`, has the first of these packets
// with the same timestamps, and not by chance. `timestamps` has one element per header.
[[nodiscard]] bool has_copied_packets(std::span<const PacketHeader> headers,
                                      std::span<const CaptureTime> timestamps, const Input& input,
                                      const InputPosition& end, const AnonymizationKey& key,
                                      const StopFlag& stop);

}  // namespace trafmat
