#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>

#include "common/check.h"

namespace trafmat {

// The numeric values are part of the wire format. Comments give the HTTP status.
enum class ErrorCode : std::uint8_t {
  kInvalidArgument = 1,        // 400
  kUnauthenticated = 2,        // 401
  kPermissionDenied = 3,       // 403
  kNotFound = 4,               // 404
  kNotSealed = 5,              // 404
  kGap = 6,                    // 409
  kOverlap = 7,                // 409
  kConflict = 8,               // 409
  kFenced = 9,                 // 409: a newer epoch or collector session exists.
  kExpired = 10,               // 410
  kTooLarge = 11,              // 413
  kOverloaded = 12,            // 429
  kUnavailable = 13,           // 503
  kTimeout = 14,               // 503: the outcome is unknown.
  kNotLeader = 15,             // 503
  kDiskFull = 16,              // 503
  kCorrupt = 17,               // 503: stored data failed validation.
  kIoError = 18,               // 503
  kInternal = 19,              // 500
  kDataLoss = 20,              // 500: every copy of the data is damaged or missing.
  kPreconditionFailed = 21,    // 412
  kPreconditionRequired = 22,  // 428
};

// Returns the snake_case name used in HTTP error bodies, such as "not_sealed".
[[nodiscard]] std::string_view get_error_name(ErrorCode code);
// Returns kInternal for an unknown name.
[[nodiscard]] ErrorCode parse_error_name(std::string_view name);
[[nodiscard]] unsigned get_http_status(ErrorCode code);
// Whether the same request can succeed later: the codes with HTTP status 429 or 503.
[[nodiscard]] bool is_retryable(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

template <typename... Args>
[[nodiscard]] Error make_error(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Returns "`operation`: strerror(error_number)" as kDiskFull, kNotFound or kIoError.
[[nodiscard]] Error make_system_error(int error_number, std::string_view operation);

// A value or an Error. Accessing the absent alternative aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  // Holds kInternal. Asio requires completion values to be default-constructible.
  Result() : state_(std::in_place_index<1>) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}
  template <typename U = T>
    requires(!std::is_same_v<std::remove_cvref_t<U>, Result> &&
             !std::is_same_v<std::remove_cvref_t<U>, Error> && std::is_convertible_v<U, T>)
  Result(U&& value) : state_(std::in_place_index<0>, std::forward<U>(value)) {}

  [[nodiscard]] bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }

  [[nodiscard]] const Error& error() const {
    TRAFMAT_CHECK(!ok());
    return std::get<1>(state_);
  }
  [[nodiscard]] const T& value() const& {
    TRAFMAT_CHECK(ok(), "{}", error().message);
    return std::get<0>(state_);
  }
  [[nodiscard]] T& value() & {
    TRAFMAT_CHECK(ok(), "{}", error().message);
    return std::get<0>(state_);
  }
  [[nodiscard]] T value() && { return std::move(value()); }

  const T& operator*() const& { return value(); }
  T& operator*() & { return value(); }
  T operator*() && { return std::move(value()); }
  const T* operator->() const { return &value(); }
  T* operator->() { return &value(); }

 private:
  std::variant<T, Error> state_;
};

// Success (`Status{}`) or an Error.
template <>
class [[nodiscard]] Result<void> {
 public:
  Result() = default;
  Result(Error error) : error_(std::move(error)) {}

  [[nodiscard]] bool ok() const { return !error_.has_value(); }
  explicit operator bool() const { return ok(); }

  [[nodiscard]] const Error& error() const {
    TRAFMAT_CHECK(error_.has_value());
    return *error_;
  }

 private:
  std::optional<Error> error_;
};

using Status = Result<void>;

}  // namespace trafmat

#define TRAFMAT_CONCAT_TOKENS(left, right) left##right
#define TRAFMAT_CONCAT(left, right) TRAFMAT_CONCAT_TOKENS(left, right)
#define TRAFMAT_PROPAGATE(keyword, ...)                      \
  do {                                                       \
    if (auto propagated = (__VA_ARGS__); !propagated.ok()) { \
      keyword propagated.error();                            \
    }                                                        \
  } while (false)
#define TRAFMAT_UNWRAP(keyword, temporary, target, ...) \
  auto temporary = (__VA_ARGS__);                       \
  if (!temporary.ok()) {                                \
    keyword temporary.error();                          \
  }                                                     \
  target = std::move(temporary).value()

// Return the Error of a failed Result from the enclosing function; the CO_ forms are for
// coroutines. Example: TRAFMAT_ASSIGN(const auto text, read_file(path));
#define TRAFMAT_TRY(...) TRAFMAT_PROPAGATE(return, __VA_ARGS__)
#define TRAFMAT_CO_TRY(...) TRAFMAT_PROPAGATE(co_return, __VA_ARGS__)
#define TRAFMAT_ASSIGN(target, ...) \
  TRAFMAT_UNWRAP(return, TRAFMAT_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
#define TRAFMAT_CO_ASSIGN(target, ...) \
  TRAFMAT_UNWRAP(co_return, TRAFMAT_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
