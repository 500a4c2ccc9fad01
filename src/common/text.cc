#include "common/text.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <cmath>

#include "common/list_text.h"

namespace trafmat {
namespace {

struct Unit {
  std::string_view suffix;
  double multiplier;
};

// Parses a non-negative decimal number followed by one of `units`, up to `maximum` base units.
std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units,
                                            double maximum) {
  double number = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  std::string_view suffix(end, text.end());
  if (suffix.starts_with(' ')) {
    suffix.remove_prefix(1);
  }
  const auto unit = std::ranges::find(units, suffix, &Unit::suffix);
  if (error != std::errc() || unit == units.end() || std::isnan(number) || number < 0 ||
      number * unit->multiplier > maximum) {
    return std::nullopt;
  }
  return std::llround(number * unit->multiplier);
}

}  // namespace

Result<std::uint64_t> parse_integer(std::string_view name, std::string_view text,
                                    std::uint64_t minimum, std::uint64_t maximum) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value < minimum || value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} must be an integer in [{}, {}]", name,
                      text, minimum, maximum);
  }
  return value;
}

Result<std::vector<std::uint32_t>> parse_id_list(std::string_view name, std::string_view text,
                                                 std::uint32_t maximum) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
  const std::vector<std::string> items = split_list(text);
  for (const std::string_view item : items) {
    const std::size_t dash = item.find('-');
    TRAFMAT_ASSIGN(const std::uint64_t first,
                   parse_integer(name, item.substr(0, dash), 0, maximum));
    std::uint64_t last = first;
    if (dash != std::string_view::npos) {
      TRAFMAT_ASSIGN(last, parse_integer(name, item.substr(dash + 1), first, maximum));
    }
    ranges.emplace_back(first, last);
  }
  // Overlapping ranges cost no more than their union.
  std::ranges::sort(ranges);
  std::vector<std::uint32_t> ids;
  std::uint64_t next_id = 0;
  for (const auto& [first, last] : ranges) {
    for (next_id = std::max(next_id, first); next_id <= last; ++next_id) {
      ids.push_back(static_cast<std::uint32_t>(next_id));
    }
  }
  return ids;
}

std::string format_id_list(const std::vector<std::uint32_t>& ids) {
  std::string text;
  for (std::size_t first = 0, last = 0; first < ids.size(); first = ++last) {
    while (last + 1 < ids.size() && ids[last + 1] == ids[last] + 1) {
      ++last;
    }
    text += (first == 0 ? "" : ",") + std::to_string(ids[first]);
    if (last > first) {
      text += "-" + std::to_string(ids[last]);
    }
  }
  return text;
}

Result<std::uint64_t> parse_byte_size(std::string_view name, std::string_view text) {
  static constexpr auto kUnits = std::to_array<Unit>({{"", 1},
                                                      {"B", 1},
                                                      {"KiB", 0x1p10},
                                                      {"MiB", 0x1p20},
                                                      {"GiB", 0x1p30},
                                                      {"TiB", 0x1p40},
                                                      {"KB", 1e3},
                                                      {"MB", 1e6},
                                                      {"GB", 1e9},
                                                      {"TB", 1e12}});
  if (const auto byte_count = parse_quantity(text, kUnits, 0x1p62)) {
    return *byte_count;
  }
  return make_error(ErrorCode::kInvalidArgument, "{}={} must be a size such as 512MiB or 8GiB",
                    name, text);
}

std::string format_byte_size(std::uint64_t byte_count) {
  static constexpr std::array kSuffixes = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(byte_count);
  std::size_t index = 0;
  for (; value >= 1024; ++index) {
    value /= 1024;
  }
  return fmt::format("{:.{}f} {}", value, index == 0 ? 0 : 1, kSuffixes[index]);
}

Result<std::chrono::milliseconds> parse_duration(std::string_view name, std::string_view text) {
  static constexpr auto kUnits =
      std::to_array<Unit>({{"ms", 1}, {"s", 1e3}, {"m", 60e3}, {"h", 3600e3}, {"d", 86400e3}});
  constexpr double kCenturyMs = 36500 * 86400e3;  // Nanoseconds overflow at 292 years.
  if (const auto milliseconds = parse_quantity(text, kUnits, kCenturyMs)) {
    return std::chrono::milliseconds(*milliseconds);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{}={} must be a duration such as 500ms, 30s, 15m, 1h or 7d", name, text);
}

Result<std::uint32_t> parse_address(std::string_view name, std::string_view text) {
  in_addr address{};
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be an IPv4 address in dotted-quad form",
                      name);
  }
  return ntohl(address.s_addr);
}

std::string format_address(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, (address >> 16) & 255, (address >> 8) & 255,
                     address & 255);
}

std::string format_hex(ByteSpan bytes) {
  return boost::algorithm::hex_lower(std::string(as_string_view(bytes)));
}

}  // namespace trafmat
