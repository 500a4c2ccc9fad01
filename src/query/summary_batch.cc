#include "query/summary_batch.h"

namespace trafmat {
namespace {

constexpr std::size_t kConcurrentRequestCount = 4;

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
  std::vector<Task<Status>> tasks(kConcurrentRequestCount);
  std::ranges::generate(tasks, std::ref(run_requests));
  for (const Status& status : co_await gather_results(std::move(tasks))) {
    TRAFMAT_CO_TRY(status);
  }
  co_return results;
}

}  // namespace trafmat
