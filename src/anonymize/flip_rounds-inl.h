// The AES rounds of the x86 flip kernels. flip_kernel.cc includes this file once per vector width,
// in a namespace that defines `Words` (a vector of u32), run_round() and run_last_round().
//
// Each 128-bit block of a vector holds four addresses, one per AES column. AES commutes with a
// rotation of the columns, so the address in column c is encrypted under keys rotated by c. The
// flip bit depends on only one diagonal of the state after round 8, and the rotation gives each
// address another diagonal. The four states are therefore merged, and share the last two rounds.

inline Words load_words(const void* words) {
  Words vector;
  std::memcpy(&vector, words, sizeof(vector));
  return vector;
}

inline void compute_flips(const KeySchedule& schedule, std::span<const std::uint32_t> addresses,
                          int first_bit, int end_bit, std::uint32_t* flips, PrefetchedTable table) {
  // Eight independent states hide a latency of 4 cycles at 2 instructions per cycle.
  constexpr std::size_t kVectorCount = 2;
  constexpr std::size_t kLaneCount = sizeof(Words) / sizeof(std::uint32_t);
  static_assert(FlipKernel::kAddressMultiple % (kVectorCount * kLaneCount) == 0);

  // A burst of prefetches would exceed the processor's outstanding misses. At this rate they end
  // after half of the rounds.
  constexpr std::size_t kPrefetchesPerBit = kVectorCount * kLaneCount / 4;
  std::span unfetched = addresses.first(table.entries != nullptr ? addresses.size() : 0);

  for (std::size_t offset = 0; offset < addresses.size(); offset += kVectorCount * kLaneCount) {
    std::array<std::uint32_t, kVectorCount * kLaneCount> differences;  // Address XOR pad.
    for (std::size_t i = 0; i < differences.size(); ++i) {
      differences[i] = __builtin_bswap32(addresses[offset + i]) ^ schedule.pad_word;
    }
    Words results[kVectorCount] = {};
    for (int bit = first_bit; bit < end_bit; ++bit) {
      if (!unfetched.empty()) {
#pragma GCC unroll 8
        for (const std::uint32_t address : unfetched.first<kPrefetchesPerBit>()) {
          table.prefetch_entry(address);
        }
        unfetched = unfetched.subspan(kPrefetchesPerBit);
      }
      Words states[kVectorCount][kColumnCount];
#pragma GCC unroll 8
      for (std::size_t i = 0; i < kVectorCount * kColumnCount; ++i) {
        const std::size_t vector = i / kColumnCount;
        const std::size_t column = i % kColumnCount;
        const Words prefixes = load_words(&differences[vector * kLaneCount]) & get_prefix_mask(bit);
        states[vector][column] = (prefixes & load_words(&schedule.column_masks[column])) ^
                                 load_words(&schedule.round_keys[0][column]);
      }
#pragma GCC unroll 1  // Once unrolled, the compiler emits the states one after another.
      for (int round = 1; round <= kSeparateRoundCount; ++round) {
#pragma GCC unroll 8
        for (std::size_t i = 0; i < kVectorCount * kColumnCount; ++i) {
          Words& state = states[i / kColumnCount][i % kColumnCount];
          state = run_round(state, load_words(&schedule.round_keys[round][i % kColumnCount]));
        }
      }
#pragma GCC unroll 2
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        Words merged = {};
        for (std::size_t column = 0; column < kColumnCount; ++column) {
          merged |= states[vector][column] & load_words(&schedule.diagonal_masks[column]);
        }
        merged = run_last_round(run_round(merged, load_words(&schedule.merged_keys.front())),
                                load_words(&schedule.merged_keys.back()));
        results[vector] = results[vector] << 1 | (merged >> 7 & 1);
      }
    }
    std::memcpy(flips + offset, results, sizeof(results));
  }
}
