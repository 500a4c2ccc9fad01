#include "capture/files/hdrx_source.h"

#include <xxhash.h>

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
    add_record_digests(records.first(count));
    input_.consume_bytes(count * sizeof(HdrxRecord));
    record_count_ += count;
    return RecordBatch{.headers = std::span(headers_).first(count),
                       .is_end = count == 0,
                       .details = std::span(details_).first(keeps_details_ ? count : 0)};
  }

  InputStatistics get_statistics() override {
    InputStatistics statistics = input_.get_statistics();
    statistics.record_digests = digests_;
    return statistics;
  }

 private:
  // Other threads can hold the earlier digests, so they are copied.
  void add_record_digests(std::span<const HdrxRecord> records) {
    if (records.empty() || digests_->size() == kMaxRecordDigestCount) {
      return;
    }
    std::vector<std::uint32_t> digests = *digests_;
    for (const HdrxRecord& record :
         records.first(std::min(records.size(), kMaxRecordDigestCount - digests.size()))) {
      digest_ = XXH3_64bits_withSeed(&record, sizeof(record), digest_);
      digests.push_back(static_cast<std::uint32_t>(digest_));
    }
    digests_ = std::make_shared<const std::vector<std::uint32_t>>(std::move(digests));
  }

  InputBuffer input_;
  bool keeps_details_;
  std::uint64_t record_count_ = 0;
  std::uint64_t digest_ = 0;
  std::shared_ptr<const std::vector<std::uint32_t>> digests_ =
      std::make_shared<const std::vector<std::uint32_t>>();
  std::vector<PacketHeader> headers_;
  std::vector<PacketDetails> details_;
};

}  // namespace

std::unique_ptr<RecordSource> make_hdrx_source(InputBuffer input, bool keeps_details) {
  return std::make_unique<HdrxSource>(std::move(input), keeps_details);
}

}  // namespace trafmat
