#include "capture/sampling/sample_decoder.h"
#include "fuzz/fuzz_target.h"
#include "support/capture_samples.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  // Template 256: an enterprise's field, selectorId and a dataLinkFrameSection of variable length.
  // Template 257: samplingProbability, an ipHeaderPacketSection and sectionExportedOctets.
  // Options template 258: selectorId, samplingPacketInterval and samplingPacketSpace.
  const std::string templates =
      make_ipfix_set(2, encode_u16({256, 3, 0x8001, 2, 0, 2636, 302, 2, 315, 0xFFFF}) +
                            encode_u16({257, 3, 311, 4, 313, 20, 410, 2})) +
      make_ipfix_set(3, encode_u16({258, 3, 1, 302, 2, 305, 2, 306, 2}));
  const std::string records =
      make_ipfix_set(258, encode_u16({1, 1, 99})) +
      make_ipfix_set(256, encode_u16({0, 1}) + '\x22' + make_ipv4_frame(1, 2)) +
      make_ipfix_set(257, encode_u32({0x3C000000}) + make_ipv4_header(1, 2) + encode_u16({20}));
  return {make_ipfix_message(0, templates + records), make_ipfix_message(7, records)};
}

void test_input(ByteSpan input) {
  static const std::string kIntactMessage = make_seed_inputs().front();
  const auto decoder = make_ipfix_decoder({.decapsulates = true});
  HeaderBatch batch;
  decoder->decode_datagram({.bytes = as_byte_span(kIntactMessage)}, batch);
  TRAFMAT_CHECK(batch.headers.size() == 2);

  batch.clear_headers();
  decoder->decode_datagram({.bytes = input}, batch);
  decoder->close_gaps(UINT64_MAX);
  TRAFMAT_CHECK(batch.headers.size() <= input.size());
  TRAFMAT_CHECK(batch.sampling_rates.size() == batch.headers.size());
}

}  // namespace trafmat
