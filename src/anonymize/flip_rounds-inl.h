// The AES rounds of the x86 flip kernels. flip_kernel.cc includes this file once per vector width,
// in a namespace that defines `Words` (a vector of u32), run_round() and run_last_round().
//
// Each 128-bit block of a vector holds four inputs, one per AES column. AES commutes with a
// rotation of the columns, so the input in column c is encrypted under keys rotated by c. The
// flip bit depends on only one diagonal of the state after round 8, and the rotation gives each
// input another diagonal. The four states are therefore merged, and share the last two rounds.

inline Words load_words(const void* words) {
  Words vector;
  std::memcpy(&vector, words, sizeof(vector));
  return vector;
}

inline void compute_flips(const KeySchedule& schedule, std::span<std::uint32_t> differences,
                          PrefetchedEntries entries) {
  // Eight independent states hide a latency of 4 cycles at 2 instructions per cycle.
  constexpr std::size_t kVectorCount = 2;
  constexpr std::size_t kLaneCount = sizeof(Words) / sizeof(std::uint32_t);
  constexpr std::size_t kStepSize = kVectorCount * kLaneCount;
  static_assert(FlipKernel::kInputMultiple % kStepSize == 0);

  // A burst of prefetches would exceed the processor's outstanding misses. At this rate they
  // usually end after half of the steps.
  constexpr std::size_t kPrefetchesPerStep = kStepSize / 2;

  for (std::size_t offset = 0; offset < differences.size(); offset += kStepSize) {
    if (!entries.indexes.empty()) {
#pragma GCC unroll 16
      for (const std::uint32_t index : entries.indexes.first<kPrefetchesPerStep>()) {
        __builtin_prefetch(entries.table + (index >> entries.index_shift));
      }
      entries.indexes = entries.indexes.subspan(kPrefetchesPerStep);
    }
    Words states[kVectorCount][kColumnCount];
#pragma GCC unroll 2
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      const Words words = load_words(&differences[offset + (vector * kLaneCount)]);
      const Words big_endian =
          words << 24 | (words & 0xFF00) << 8 | (words >> 8 & 0xFF00) | words >> 24;
#pragma GCC unroll 4
      for (std::size_t column = 0; column < kColumnCount; ++column) {
        states[vector][column] = (big_endian & load_words(&schedule.column_masks[column])) ^
                                 load_words(&schedule.round_keys[0][column]);
      }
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
      const Words flips = -(merged >> 7 & 1);
      std::memcpy(&differences[offset + (vector * kLaneCount)], &flips, sizeof(flips));
    }
  }
}
