#pragma once

#include <cstddef>

namespace trafmat {

inline constexpr std::size_t kParityPartCount = 2;
inline constexpr std::size_t kMaxGroupDataPartCount = 8;

}  // namespace trafmat
