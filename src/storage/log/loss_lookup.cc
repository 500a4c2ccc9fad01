#include "storage/log/loss_lookup.h"

#include "storage/log/metadata/metadata.h"

namespace trafmat {

Task<Error> convert_accepted_loss(LogService& logs, LogId log, std::uint64_t sequence,
                                  Error error) {
  if (error.code != ErrorCode::kDataLoss) {
    co_return error;
  }
  const auto tails = co_await logs.get_tails(std::vector(1, log), Consistency::kCommitted);
  if (!tails.front()) {
    co_return tails.front().error();
  }
  const LostRecords* const lost =
      find_lost_records(tails.front()->lost_records, {sequence, sequence + 1});
  if (lost == nullptr) {
    co_return error;
  }
  co_return make_error(
      ErrorCode::kExpired,
      "an operator has accepted the loss of the sequence numbers [{}, {}) of log {}",
      lost->sequences.begin, lost->sequences.end, format_log_id(log));
}

}  // namespace trafmat
