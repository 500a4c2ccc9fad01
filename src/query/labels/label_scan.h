#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "matrix/address_totals.h"
#include "query/execute/job_context.h"
#include "query/explore/link_transform.h"
#include "query/labels/label_table.h"

// Sums links by label. Every total is additive over disjoint sets of links, such as shards.
namespace trafmat {

struct LabelScanOptions {
  LinkSelection selection;
  bool sums_bytes = false;
  // Without it, label L of an axis has the cell axis * label_count + L. With it, the cells are a
  // row-major matrix of these labels, with a last row and a last column for all others.
  std::optional<PerAxis<std::vector<std::uint32_t>>> pair_labels;

  [[nodiscard]] std::size_t count_cells(const LabelTable& table) const;
};

struct LabelCell {
  std::uint64_t packet_count = 0;
  std::uint64_t link_count = 0;
  std::uint64_t byte_count = 0;

  LabelCell& operator+=(const LabelCell& other) {
    packet_count += other.packet_count;
    link_count += other.link_count;
    byte_count += other.byte_count;
    return *this;
  }
};

struct LabelScan {
  std::uint64_t scanned_packet_count = 0;   // Of all links, selected or not.
  std::uint64_t measured_packet_count = 0;  // Those of them with a length, if sums_bytes.
  std::uint64_t max_link_packets = 0;
  std::vector<LabelCell> cells;
  MemoryReservation reservation;  // For the cells and their message.

  [[nodiscard]] bool has_bytes() const { return measured_packet_count == scanned_packet_count; }
};

// Reads each link of `layers`, which may be packed, once. The indexes of pair_labels must be valid.
Task<Result<LabelScan>> scan_labels(std::vector<LayerPtr> layers, LabelTablePtr table,
                                    LabelScanOptions options, JobContext context);

}  // namespace trafmat
