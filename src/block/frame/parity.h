#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"

// The Reed-Solomon code of a group of parts, over GF(2^8). Parts differ in size, and count as
// padded with zeros. Every function is thread-safe.
//
// Byte by byte, with the polynomial 0x11D, the parity parts of data parts D[0], D[1], ... are
//   P = D[0] + D[1] + D[2] + ...
//   Q = D[0] + 2 D[1] + 4 D[2] + ...
// A part's linear fingerprint is the remainder of the polynomial whose coefficient i is byte i,
// modulo x^32 + x^7 + x^6 + x^2 + 1.
namespace trafmat {

inline constexpr std::size_t kParityPartCount = 2;
inline constexpr std::size_t kMaxGroupDataPartCount = 8;

// Each result has the size of the largest of the 1 to kMaxGroupDataPartCount `data_parts`. The
// parity parts of a single data part share its storage.
[[nodiscard]] std::array<SharedBytes, kParityPartCount> compute_parity(
    std::span<const SharedBytes> data_parts);

// `parts` lists a group's data parts and then its parity parts; an empty one is missing. Returns
// part `index` (data or parity) with `byte_count` bytes. Aborts if more than kParityPartCount parts
// are missing.
[[nodiscard]] SharedBytes reconstruct_part(std::span<const SharedBytes> parts, std::size_t index,
                                           std::size_t byte_count);

// A linear function of a part that ignores trailing zeros, so the fingerprints of a group satisfy
// the same equations as its parts. It detects faults, and does not resist forgery.
using LinearFingerprint = std::array<std::uint8_t, 32>;

[[nodiscard]] LinearFingerprint compute_linear_fingerprint(ByteSpan part);

// Returns the fingerprints that the parity parts of a group must have.
[[nodiscard]] std::array<LinearFingerprint, kParityPartCount> compute_parity_fingerprints(
    std::span<const LinearFingerprint> data_fingerprints);

// Whether the fingerprints of a group's data parts and then its parity parts are consistent.
[[nodiscard]] bool is_parity_consistent(std::span<const LinearFingerprint> fingerprints);

}  // namespace trafmat
