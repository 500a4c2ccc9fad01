#include "capture/files/hdrx_source.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "capture/files/hdrx_record.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxReadRecordCount = std::size_t{1} << 15;

class HdrxSource final : public RecordSource {
 public:
  HdrxSource(InputBuffer input, bool keeps_details)
      : input_(std::move(input)), keeps_details_(keeps_details) {}

  Result<RecordBatch> read_records() override {
    TRAFMAT_TRY(input_.read_at_least(sizeof(HdrxRecord)));
    std::span<const HdrxRecord> records = as_hdrx_records(input_.get_bytes());
    records = records.first(std::min(records.size(), kMaxReadRecordCount));
    headers_.resize(std::max(headers_.size(), records.size()));
    details_.resize(headers_.size());
    const std::size_t count = parse_hdrx_records(records, headers_.data(), details_.data());
    if (count == 0 && !records.empty()) {
      return make_hdrx_error(records.front(), record_count_);
    }
    input_.consume_bytes(count * sizeof(HdrxRecord));
    record_count_ += count;
    return RecordBatch{.headers = std::span(headers_).first(count),
                       .is_end = count == 0,
                       .details = std::span(details_).first(keeps_details_ ? count : 0)};
  }

  InputStatistics get_statistics() override { return input_.get_statistics(); }

 private:
  InputBuffer input_;
  bool keeps_details_;
  std::uint64_t record_count_ = 0;
  std::vector<PacketHeader> headers_;
  std::vector<PacketDetails> details_;
};

}  // namespace

std::unique_ptr<RecordSource> make_hdrx_source(InputBuffer input, bool keeps_details) {
  return std::make_unique<HdrxSource>(std::move(input), keeps_details);
}

}  // namespace trafmat
