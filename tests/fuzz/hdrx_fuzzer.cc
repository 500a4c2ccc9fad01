#include <algorithm>

#include "capture/files/hdrx_record.h"
#include "feed_protocol/raw_batch.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/layer_samples.h"

namespace trafmat {
namespace {

std::string encode_records(std::span<const PacketHeader> headers, DetailSpan details) {
  std::string bytes;
  for (std::size_t index = 0; index < headers.size(); ++index) {
    const HdrxRecord record = HdrxRecord::from_packet(headers[index], details[index]);
    bytes.append(reinterpret_cast<const char*>(&record), sizeof(record));
  }
  return bytes;
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  return {encode_records(make_sample_headers(1), make_sample_details(1)),
          encode_records(make_sample_headers(40), make_sample_details(40))};
}

void test_input(ByteSpan input) {
  const Result<SharedBytes> batch = convert_hdrx_batch(input);
  if (!batch.ok()) {
    return;
  }
  const RawBatchView view = RawBatchView::from_bytes(batch->span());
  TRAFMAT_CHECK(check_raw_batch(0, batch->size()).value() == as_hdrx_records(input).size());
  TRAFMAT_CHECK(view.details.size() == view.headers.size());
  const SharedBytes copy =
      convert_hdrx_batch(as_byte_span(encode_records(view.headers, view.details))).value();
  TRAFMAT_CHECK(std::ranges::equal(copy.span(), batch->span()));
}

}  // namespace trafmat
