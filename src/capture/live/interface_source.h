#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "capture/decoding/decode_options.h"
#include "capture/files/byte_source.h"
#include "capture/record_source.h"

namespace trafmat {

struct RingLayout {
  // One ring for each CPU that may receive packets, up to 64, and at least 128 MiB in all.
  static RingLayout choose_for_machine();

  std::size_t ring_count = 1;
  std::size_t ring_bytes = 0;
};

// Captures in promiscuous mode, which needs CAP_NET_RAW. CPUs write to separate rings, whose blocks
// are read in the order of their first packets. A packet that offload merged counts as its
// segments. Once `stop` is set, the source returns the packets that the kernel has already captured
// and then ends.
Result<std::unique_ptr<RecordSource>> open_interface_source(
    const std::string& name, const StopFlag& stop, const DecodeOptions& options = {},
    RingLayout layout = RingLayout::choose_for_machine());

}  // namespace trafmat
