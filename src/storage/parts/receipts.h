#pragma once

#include "block/frame/frame.h"
#include "control/placement/placement.h"
#include "protocol/part.pb.h"
#include "storage/parts/manifest.h"

// The rules by which a feed's leader commits a frame that it has not seen.
namespace trafmat {

// Returns the manifest of the split frame `tables`, or kInvalidArgument unless the receipts show:
// - that every part is durable, and those of one group are on different nodes;
// - that the data parts partition the tiles, and hold the packets of each window of kMinLevel;
// - that the parity parts belong to these data parts.
Result<Manifest> build_manifest(FeedId feed, const FrameView& tables,
                                const wire::FrameReceipts& receipts);

// Binds the other fields of `receipt` to its part and to the process that stored it. Only nodes
// know an incarnation, so a collector cannot commit parts that do not exist.
void sign_receipt(const PartId& id, std::uint64_t valid_end, Incarnation incarnation,
                  wire::PartReceipt& receipt);

// Whether each receipt was signed for the frame at `valid` by the process of its node that
// `placement` lists, and no node is draining. One that has restarted since may have an old disk,
// and a drained one may be removed at once. Also false if a failure domain of `placement` has more
// than kParityPartCount parts of a group.
[[nodiscard]] bool are_receipts_current(FeedId feed, OffsetRange valid,
                                        const wire::FrameReceipts& receipts,
                                        const Placement& placement);

}  // namespace trafmat
