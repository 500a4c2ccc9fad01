#pragma once

#include "capture/input.h"
#include "client/feed_writer.h"
#include "client/input_cursor.h"

namespace trafmat {

// Each returns whether the feed of `session` has all packets and losses of `capture`, which is
// false if its content is null or cannot be read to its end.

// For a packet capture or a .hdr file, whose earlier read ended at `end`.
[[nodiscard]] bool has_committed_packets(const LostCapture& capture, const InputPosition& end,
                                         const FeedWriterStatus& session, const StopFlag& stop);
// For a capture of sFlow or IPFIX.
[[nodiscard]] bool has_committed_samples(const LostCapture& capture,
                                         const FeedWriterStatus& session, const StopFlag& stop);

}  // namespace trafmat
