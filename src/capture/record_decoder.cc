#include "capture/record_decoder.h"

#include "capture/files/capture_decoder.h"
#include "capture/sampling/sample_record_decoder.h"

namespace trafmat {

Result<std::unique_ptr<RecordDecoder>> RecordDecoder::create(InputFormat format,
                                                             const DecodeOptions& options,
                                                             std::string_view state) {
  if (has_samples(format)) {
    return make_sample_decoder(format, options, state);
  }
  return std::make_unique<CaptureDecoder>(options, true, state);
}

}  // namespace trafmat
