#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>

#include "common/clock.h"
#include "common/result.h"

namespace trafmat {

// A new directory that is removed, with its contents, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Polls `condition`. The default timeout only ends a hung test.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition,
                              Duration timeout = std::chrono::seconds(120));

template <typename T>
testing::AssertionResult is_ok(const Result<T>& result) {
  if (result.ok()) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure()
         << get_error_name(result.error().code) << ": " << result.error().message;
}

}  // namespace trafmat

#define ASSERT_OK(...) ASSERT_TRUE(::trafmat::is_ok(__VA_ARGS__))
#define EXPECT_OK(...) EXPECT_TRUE(::trafmat::is_ok(__VA_ARGS__))
