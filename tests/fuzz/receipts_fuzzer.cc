#include "block/frame/parity.h"
#include "common/tile_runs.h"
#include "fuzz/fuzz_target.h"
#include "storage/parts/receipts.h"

namespace trafmat {
namespace {

// Spans two windows of kMinLevel.
constexpr OffsetRange kValid{get_window_size(kMinLevel) - 10, get_window_size(kMinLevel) + 10};

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const TileSet first_tiles = get_all_tiles() >> 1000;
  wire::FrameReceipts receipts;
  receipts.set_group_count(1);
  for (NodeId node = 0; node < 2 + kParityPartCount; ++node) {
    wire::PartReceipt& receipt = *receipts.add_receipts();
    receipt.set_node(node);
    receipt.set_byte_count(100);
    receipt.set_linear_fingerprint(std::string(sizeof(LinearFingerprint), 0));
    receipt.set_tiles(encode_tile_runs(node == 0 ? first_tiles : ~first_tiles));
    receipt.mutable_slice_packet_counts()->Resize(2, 5);
  }
  TRAFMAT_CHECK(build_manifest(0, {.valid = kValid}, receipts).ok());
  return {receipts.SerializeAsString()};
}

// Every later reader must be able to parse a manifest that a leader commits.
void test_input(ByteSpan input) {
  wire::FrameReceipts receipts;
  if (!receipts.ParseFromArray(input.data(), static_cast<int>(input.size()))) {
    return;
  }
  if (const Result<Manifest> manifest = build_manifest(0, {.valid = kValid}, receipts)) {
    const Result<Manifest> copy =
        parse_manifest_record(encode_manifest_record(*manifest, {}).span());
    TRAFMAT_CHECK(copy.ok() && *copy == *manifest);
  }
}

}  // namespace trafmat
