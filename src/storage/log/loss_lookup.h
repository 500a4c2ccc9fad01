#pragma once

#include "storage/log/log_service.h"

namespace trafmat {

// Returns the `error` of a read of `sequence`, as kExpired if an operator has accepted that loss.
// LogService returns kDataLoss for it, because kExpired tells a search that all earlier records
// have expired too.
Task<Error> convert_accepted_loss(LogService& logs, LogId log, std::uint64_t sequence, Error error);

}  // namespace trafmat
