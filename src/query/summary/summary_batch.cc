#include "query/summary/summary_batch.h"

#include <algorithm>

namespace trafmat {
namespace {

// The evaluation of a small cut has a single job and mostly waits for reads, so many must overlap
// to occupy the workers. A large cut occupies them by itself.
std::size_t choose_concurrency(const std::vector<CutSummaryRequest>& requests) {
  constexpr std::uint64_t kConcurrentPacketCount = std::uint64_t{1} << 26;
  constexpr std::uint64_t kMinRequestCount = 4;
  constexpr std::uint64_t kMaxRequestCount = 32;
  std::uint64_t max_packet_count = 1;
  for (const CutSummaryRequest& request : requests) {
    max_packet_count = std::max(max_packet_count, count_packets(request.cut));
  }
  return std::clamp(kConcurrentPacketCount / max_packet_count, kMinRequestCount, kMaxRequestCount);
}

}  // namespace

Task<Result<std::vector<CutSummaryPtr>>> summarize_cuts(SummaryProvider& summaries,
                                                        std::vector<CutSummaryRequest> requests) {
  std::vector<CutSummaryPtr> results(requests.size());
  std::size_t next_index = 0;
  const auto run_requests = [&]() -> Task<Status> {
    while (next_index < requests.size()) {
      const std::size_t index = next_index++;
      Result<CutSummaryPtr> summary = co_await summaries.get_summary(std::move(requests[index]));
      if (summary) {
        results[index] = std::move(*summary);
      } else if (summary.error().code != ErrorCode::kExpired) {
        next_index = requests.size();
        co_return summary.error();
      }
    }
    co_return Status{};
  };
  std::vector<Task<Status>> tasks(choose_concurrency(requests));
  std::ranges::generate(tasks, std::ref(run_requests));
  for (const Status& status : co_await gather_results(std::move(tasks))) {
    TRAFMAT_CO_TRY(status);
  }
  co_return results;
}

}  // namespace trafmat
