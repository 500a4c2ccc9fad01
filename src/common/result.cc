#include "common/result.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace trafmat {
namespace {

struct ErrorTraits {
  ErrorCode code;
  std::string_view name;
  unsigned http_status;
};

constexpr auto kErrorTraits = std::to_array<ErrorTraits>({
    {ErrorCode::kInvalidArgument, "invalid_argument", 400},
    {ErrorCode::kUnauthenticated, "unauthenticated", 401},
    {ErrorCode::kPermissionDenied, "permission_denied", 403},
    {ErrorCode::kNotFound, "not_found", 404},
    {ErrorCode::kNotSealed, "not_sealed", 404},
    {ErrorCode::kGap, "gap", 409},
    {ErrorCode::kOverlap, "overlap", 409},
    {ErrorCode::kConflict, "conflict", 409},
    {ErrorCode::kFenced, "fenced", 409},
    {ErrorCode::kExpired, "expired", 410},
    {ErrorCode::kPreconditionFailed, "precondition_failed", 412},
    {ErrorCode::kPreconditionRequired, "precondition_required", 428},
    {ErrorCode::kTooLarge, "too_large", 413},
    {ErrorCode::kOverloaded, "overloaded", 429},
    {ErrorCode::kUnavailable, "unavailable", 503},
    {ErrorCode::kTimeout, "timeout", 503},
    {ErrorCode::kNotLeader, "not_leader", 503},
    {ErrorCode::kDiskFull, "disk_full", 503},
    {ErrorCode::kCorrupt, "corrupt", 503},
    {ErrorCode::kIoError, "io_error", 503},
    {ErrorCode::kDataLoss, "data_loss", 500},
    {ErrorCode::kInternal, "internal", 500},
});

// A code that this version does not know, received from a newer peer, is treated as kInternal.
const ErrorTraits& get_traits(ErrorCode code) {
  const auto* traits = std::ranges::find(kErrorTraits, code, &ErrorTraits::code);
  return traits == kErrorTraits.end() ? kErrorTraits.back() : *traits;
}

}  // namespace

std::string_view get_error_name(ErrorCode code) { return get_traits(code).name; }

ErrorCode parse_error_name(std::string_view name) {
  const auto* traits = std::ranges::find(kErrorTraits, name, &ErrorTraits::name);
  return traits == kErrorTraits.end() ? ErrorCode::kInternal : traits->code;
}

unsigned get_http_status(ErrorCode code) { return get_traits(code).http_status; }

bool is_retryable(ErrorCode code) {
  const unsigned status = get_http_status(code);
  return status == 429 || status == 503;
}

Error make_system_error(int error_number, std::string_view operation) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOSPC || error_number == EDQUOT) {
    code = ErrorCode::kDiskFull;
  } else if (error_number == ENOENT) {
    code = ErrorCode::kNotFound;
  } else if (error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM) {
    code = ErrorCode::kOverloaded;
  }
  return make_error(code, "{}: {}", operation, std::generic_category().message(error_number));
}

}  // namespace trafmat
