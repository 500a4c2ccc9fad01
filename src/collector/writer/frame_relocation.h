#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "anonymize/crypto_pan.h"
#include "capture/header_batch.h"
#include "common/cut.h"
#include "common/packet_header.h"
#include "protocol/spool.pb.h"
#include "rpc/method.h"

// Moves a spooled frame to another position of its feed. A frame keeps the order of its slices, the
// packets in one window of kMinLevel, but no order within a slice. A slice that would cross a
// window boundary therefore only fills that window, and its other packets count as lost. Each such
// loss reduces the displacement modulo 2^kMinLevel, so consecutive frames lose fewer packets than
// that.
namespace trafmat {

struct RelocatedSlice {
  OffsetRange valid;  // In the stored frame.
  std::uint64_t kept_count = 0;
};

// Updates the counts and the losses of `descriptor` for a frame that begins at `valid_offset`.
[[nodiscard]] std::vector<RelocatedSlice> relocate_descriptor(std::uint64_t valid_offset,
                                                              wire::GroupDescriptor& descriptor);

// Returns the kept packets of `slices` with their real addresses, and all invalid headers. `frame`
// is a result of encode_frame(). Packets of one link and service get nearly equal lengths with the
// stored sum. If only some of them are kept, those have no details.
Result<HeaderBatch> expand_frame(const Attachments& frame, std::span<const RelocatedSlice> slices,
                                 const CryptoPan& crypto_pan);

}  // namespace trafmat
