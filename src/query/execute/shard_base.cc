#include "query/execute/shard_base.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "layers/cascade/parallel_layers.h"

namespace trafmat {
namespace {

// Each round reads all links again, so within these limits its buffer holds a whole axis.
constexpr std::size_t kMaxRoundBytes = std::size_t{256} << 20;
constexpr std::size_t kMinRoundBytes = std::size_t{32} << 20;

// Gathers the output of the encoders of one round and moves its memory charge from the round's
// reservation to the messages. Thread-safe.
class RoundOutput {
 public:
  RoundOutput(std::size_t reducer_count, MemoryBudget& memory, MemoryReservation reservation)
      : memory_(memory), reservation_(std::move(reservation)), messages_(reducer_count) {}

  void add_messages(const std::vector<TotalsMessages>& messages) {
    const std::lock_guard lock(mutex_);
    for (std::size_t reducer = 0; reducer < messages.size(); ++reducer) {
      for (const SharedBytes& message : messages[reducer]) {
        reservation_.shrink_to(reservation_.size() - std::min(reservation_.size(), message.size()));
        messages_[reducer].emplace_back(std::make_shared<std::pair<SharedBytes, MemoryReservation>>(
                                            message, memory_.force_reserve(message.size())),
                                        message.span());
      }
    }
  }

  std::vector<TotalsMessages> take_messages() { return std::move(messages_); }

 private:
  MemoryBudget& memory_;
  std::mutex mutex_;
  MemoryReservation reservation_;
  std::vector<TotalsMessages> messages_;
};

}  // namespace

void ShardBase::prepare_exchange(std::size_t input_count, bool spills_totals, ShardReport& report) {
  link_count_ = report.links.link_count;
  spills_totals_ = spills_totals;
  max_round_bytes_ =
      std::min(std::clamp(input_count * kTypicalEntryBytes, kMinRoundBytes, kMaxRoundBytes),
               context_.memory.get_limit_bytes() / kMemoryLimitDivisor);
  report.max_round_entry_count = (max_round_bytes_ / kTypicalEntryBytes) + 1;
}

Task<> ShardBase::run_jobs(std::size_t job_count, std::function<void(std::size_t)> run_job) {
  return deferral_ == nullptr
             ? context_.workers.run_parallel(context_.priority, job_count, std::move(run_job))
             : deferral_->run_jobs(context_, job_count, std::move(run_job));
}

Status ShardBase::check_passes() const {
  TRAFMAT_TRY(check_not_cancelled());
  if (is_cancelled_) {
    return make_error(ErrorCode::kUnavailable, "the evaluation was cancelled");
  }
  return {};
}

std::size_t ShardBase::estimate_round_bytes(const ExchangeRound& round) const {
  return std::min<double>(round.entries_per_link * link_count_ * kTypicalEntryBytes,
                          max_round_bytes_);
}

Task<Result<std::vector<TotalsMessages>>> ShardBase::collect_totals(const ExchangeRound& round,
                                                                    MemoryReservation reservation) {
  if (round.combined_round && context_.spills != nullptr && spills_totals_) {
    combined_round_ = round.combined_round;
  }
  if (combined_round_ && !(spilled_totals_ && spilled_totals_->has_round(round))) {
    TRAFMAT_CO_TRY(co_await spill_totals(round));
  }
  RoundOutput output(round.get_reducer_count(), context_.memory, std::move(reservation));
  if (spilled_totals_ && spilled_totals_->has_round(round)) {
    const auto messages = co_await map_in_parallel<TotalsMessages>(
        context_.workers, context_.priority, round.get_reducer_count(), [&](std::size_t reducer) {
          return spilled_totals_->take_messages(round.partition_boundaries[reducer]);
        });
    if (messages.ok()) {
      output.add_messages(*messages);
      co_return output.take_messages();
    }
  }
  combined_round_.reset();
  spilled_totals_.reset();
  TRAFMAT_CO_TRY(
      co_await encode_totals(round, std::bind_front(&RoundOutput::add_messages, &output)));
  co_return output.take_messages();
}

Task<Status> ShardBase::spill_totals(const ExchangeRound& round) {
  spilled_totals_.reset();
  const auto max_reducer_count =
      static_cast<std::ptrdiff_t>(SpilledTotals::get_max_reducer_count(context_.memory));
  const std::vector<std::uint32_t>& all_boundaries = combined_round_->partition_boundaries;
  const auto begin = std::ranges::lower_bound(all_boundaries, round.partition_boundaries.front());
  const auto end = begin + std::min(all_boundaries.end() - begin, max_reducer_count + 1);
  if (end - begin < std::ssize(round.partition_boundaries)) {
    co_return Status{};
  }
  ExchangeRound series{.partition_boundaries = {begin, end}};
  for (const Axis axis : kAxes) {
    series.selected_hashes[axis] =
        restrict_to_partitions(combined_round_->selected_hashes[axis], axis, *begin, *(end - 1));
  }
  spilled_totals_ = std::make_unique<SpilledTotals>(*context_.spills, context_.memory,
                                                    series.partition_boundaries);
  TRAFMAT_CO_TRY(co_await encode_totals(
      series, std::bind_front(&SpilledTotals::add_messages, spilled_totals_.get())));
  co_await context_.workers.run(context_.priority, [this] { spilled_totals_->flush_messages(); });
  co_return Status{};
}

}  // namespace trafmat
