#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

// Conversions between values and the text that users type. Parse errors are kInvalidArgument and
// name the parameter `name`.
namespace trafmat {

// Accepts decimal digits only.
Result<std::uint64_t> parse_integer(std::string_view name, std::string_view text,
                                    std::uint64_t minimum = 0, std::uint64_t maximum = UINT64_MAX);

// Accepts "0-3,7". Returns sorted, distinct values of at most `maximum`.
Result<std::vector<std::uint32_t>> parse_id_list(std::string_view name, std::string_view text,
                                                 std::uint32_t maximum);

// The inverse of parse_id_list. `ids` must be sorted and distinct.
[[nodiscard]] std::string format_id_list(const std::vector<std::uint32_t>& ids);

// Accepts a number with an optional unit: B, KiB, MiB, GiB, TiB, KB, MB, GB or TB.
Result<std::uint64_t> parse_byte_size(std::string_view name, std::string_view text);
[[nodiscard]] std::string format_byte_size(std::uint64_t byte_count);

// Accepts a number with a unit: ms, s, m, h or d.
Result<std::chrono::milliseconds> parse_duration(std::string_view name, std::string_view text);

// Accepts a dotted quad. The error omits `text`, which may be a real address.
Result<std::uint32_t> parse_address(std::string_view name, std::string_view text);
[[nodiscard]] std::string format_address(std::uint32_t address);

[[nodiscard]] std::string format_hex(ByteSpan bytes);

}  // namespace trafmat
