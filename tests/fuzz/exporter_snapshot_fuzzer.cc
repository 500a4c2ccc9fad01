#include "capture/sampling/sample_record_decoder.h"
#include "fuzz/fuzz_target.h"
#include "support/capture_samples.h"

namespace trafmat {
namespace {

constexpr std::array kFormats = {InputFormat::kSflow, InputFormat::kIpfix};

// Decodes datagrams of both formats with gaps, records without a rate, and a first fragment.
void decode_datagrams(RecordDecoder& decoder, std::uint32_t first_sequence, CaptureTime time) {
  const std::string packet = make_ipv4_header(0x0A000001, 0x0A000002);
  const std::string sets = make_ipfix_set(2, encode_u16({256, 2, 302, 2, 313, 20})) +
                           make_ipfix_set(3, encode_u16({257, 2, 1, 302, 2, 34, 2})) +
                           make_ipfix_set(257, encode_u16({1, 100}));
  const std::string records =
      make_ipfix_set(256, encode_u16({1}) + packet + encode_u16({2}) + packet);
  std::vector<std::string> frames;
  for (const std::uint32_t sequence : {first_sequence, first_sequence + 9}) {
    const auto make_sample = [&](std::uint32_t source, std::uint32_t input) {
      return make_sflow_flow_sample(100, {make_sflow_header_record(packet, 11)},
                                    {sequence, source, sequence, input, 5});
    };
    frames.push_back(make_udp_frame(make_sflow_datagram(
        1, sequence, {make_sample(4, 4), make_sample(5, 4), make_sample(5, 0)})));
    frames.push_back(
        make_udp_frame(make_ipfix_message(sequence, fmt::format("{0}{1}{0}", records, sets))));
  }
  frames.push_back(
      make_ethernet_frame(0x0800, make_ipv4_packet(1, 2, 17, frames[0].substr(34, 96), 0x2000)));
  decoder.begin_input({});
  for (const std::string& frame : frames) {
    const CapturedPacket captured(LinkLayer::kEthernet, as_byte_span(frame), 0, time);
    HeaderBatch batch;
    std::ignore = decoder.decode_records({&captured, 1}, batch);
    TRAFMAT_CHECK(batch.sampling_rates.size() == batch.headers.size());
  }
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  std::vector<std::string> snapshots;
  for (const InputFormat format : kFormats) {
    const auto decoder = make_sample_decoder(format, {}).value();
    decode_datagrams(*decoder, 500, 9 * kMicrosecondsPerSecond);
    decode_datagrams(*decoder, 100, kMicrosecondsPerSecond);
    snapshots.push_back(decoder->serialize_state());
  }
  return snapshots;
}

void test_input(ByteSpan input) {
  for (const InputFormat format : kFormats) {
    if (const auto decoder = make_sample_decoder(format, {}, as_string_view(input)); decoder.ok()) {
      decode_datagrams(**decoder, 105, kMicrosecondsPerSecond);
      decode_datagrams(**decoder, 520, 10 * kMicrosecondsPerSecond);
      HeaderBatch batch;
      std::ignore = (*decoder)->finish_input(false, batch);
      TRAFMAT_CHECK(make_sample_decoder(format, {}, (*decoder)->serialize_state()).ok());
    }
  }
}

}  // namespace trafmat
