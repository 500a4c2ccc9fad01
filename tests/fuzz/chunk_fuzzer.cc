#include "collector/ledger/record_key.h"
#include "collector/stream/record_chunk.h"
#include "fuzz/fuzz_target.h"

// The undecoded records that a collector reads back from its spool: a chunk, and a RecordBuffer,
// which a chunk has only in compressed form.
namespace trafmat {
namespace {

std::size_t count_records(const RecordBuffer& buffer) {
  std::vector<CapturedPacket> packets;
  const RecordBatch batch = buffer.expand_records(packets);
  std::vector<RecordKey> keys;
  compute_record_keys(batch.packets, InputFormat::kSflow, keys);
  return keys.size() + batch.headers.size();
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  const std::vector<PacketHeader> headers = {{1, 2, 0}, {0, 0, 3}, {1, 2, 0}};
  const std::array<std::uint8_t, 28> bytes = {0x45, 0, 0, 28};
  const std::vector<CapturedPacket> packets = {{LinkLayer::kRawIp, bytes, 28, 5},
                                               {LinkLayer::kEthernet, bytes, 100, 6}};
  RecordChunk chunk{.input = {.options = {.sflow_excluded_ports = std::set{SflowPort{}}}}};
  std::vector<std::string> seeds;
  for (const RecordBatch& batch :
       {RecordBatch{.headers = headers}, RecordBatch{.packets = packets, .loss = {1, 1}},
        RecordBatch{.is_end = true}}) {
    seeds.emplace_back(
        chunk.batches.emplace_back(batch, InputFormat::kPcap, DecodeOptions{}).get_bytes());
    seeds.push_back(serialize_chunk(chunk));
  }
  return seeds;
}

void test_input(ByteSpan input) {
  if (const auto buffer = RecordBuffer::parse_bytes(std::string(as_string_view(input)))) {
    TRAFMAT_CHECK(count_records(*buffer) <= input.size());
  }
  const Result<RecordChunk> chunk = parse_chunk(as_string_view(input));
  if (!chunk) {
    TRAFMAT_CHECK(chunk.error().code == ErrorCode::kCorrupt);
    return;
  }
  for (const RecordBuffer& buffer : chunk->batches) {
    static_cast<void>(count_records(buffer));
  }
}

}  // namespace trafmat
