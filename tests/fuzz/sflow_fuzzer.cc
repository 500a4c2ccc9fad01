#include "capture/sampling/sample_decoder.h"
#include "fuzz/fuzz_target.h"
#include "support/capture_samples.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  const std::string sample = make_sflow_flow_sample(
      1024, {make_sflow_header_record(make_ipv4_frame(1, 2)), make_sflow_element(1001, "switch")});
  return {make_sflow_datagram(1, 1, {sample, make_sflow_element(2, "counters"), sample})};
}

void test_input(ByteSpan input) {
  static const std::string kIntactDatagram = make_seed_inputs().front();
  const auto decoder = make_sflow_decoder({.decapsulates = true});
  HeaderBatch batch;
  const std::vector<PacketHeader>& headers = batch.headers;
  decoder->decode_datagram({.bytes = input}, batch);
  constexpr std::size_t kMinRecordBytes = 8;
  TRAFMAT_CHECK(headers.size() <= input.size() / kMinRecordBytes);

  batch.clear_headers();
  decoder->decode_datagram({.bytes = as_byte_span(kIntactDatagram)}, batch);
  TRAFMAT_CHECK(headers.size() == (as_string_view(input) == kIntactDatagram ? 0 : 2));
}

}  // namespace trafmat
