#include "block/frame/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <vector>

#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxGroupPartCount = kMaxGroupDataPartCount + kParityPartCount;
constexpr std::size_t kTableBytesPerCoefficient = 32;

// Row i has `data_count` coefficients, and expresses part i in terms of the data parts.
class GeneratorMatrix {
 public:
  explicit GeneratorMatrix(std::size_t data_count) : data_count_(data_count) {
    TRAFMAT_CHECK(data_count >= 1 && data_count <= kMaxGroupDataPartCount, "data_count={}",
                  data_count);
    // With two parity rows, any `data_count` rows of this matrix are independent.
    gf_gen_rs_matrix(coefficients_.data(), static_cast<int>(data_count + kParityPartCount),
                     static_cast<int>(data_count));
  }

  [[nodiscard]] ByteSpan get_rows(std::size_t first_row, std::size_t row_count) const {
    return ByteSpan(coefficients_).subspan(first_row * data_count_, row_count * data_count_);
  }

 private:
  std::size_t data_count_;
  std::array<std::uint8_t, kMaxGroupPartCount * kMaxGroupDataPartCount> coefficients_{};
};

// Sets the `byte_count` bytes of outputs[i] to the product of row i of `rows` and `inputs`.
void multiply_parts(ByteSpan rows, std::span<const ByteSpan> inputs,
                    std::span<std::uint8_t*> outputs, std::size_t byte_count) {
  // ISA-L takes mutable pointers to the arrays that it only reads.
  const int input_count = static_cast<int>(inputs.size());
  const int output_count = static_cast<int>(outputs.size());
  std::array<std::uint8_t, kParityPartCount * kMaxGroupDataPartCount * kTableBytesPerCoefficient>
      tables;
  ec_init_tables(input_count, output_count, const_cast<std::uint8_t*>(rows.data()), tables.data());

  std::array<std::uint8_t*, kMaxGroupDataPartCount> input_data{};
  std::size_t common_size = byte_count;
  for (int index = 0; index < input_count; ++index) {
    input_data[index] = const_cast<std::uint8_t*>(inputs[index].data());
    common_size = std::min(common_size, inputs[index].size());
  }
  ec_encode_data(static_cast<int>(common_size), input_count, output_count, tables.data(),
                 input_data.data(), outputs.data());

  std::array<std::uint8_t*, kParityPartCount> tails{};
  for (int index = 0; index < output_count; ++index) {
    tails[index] = outputs[index] + common_size;
    std::fill_n(tails[index], byte_count - common_size, 0);
  }
  for (int index = 0; index < input_count; ++index) {
    const std::size_t tail_size = std::min(inputs[index].size(), byte_count) - common_size;
    ec_encode_data_update(static_cast<int>(tail_size), input_count, output_count, index,
                          tables.data(), input_data[index] + common_size, tails.data());
  }
}

void write_parity(std::span<const ByteSpan> data_parts,
                  std::array<std::uint8_t*, kParityPartCount> outputs, std::size_t byte_count) {
  multiply_parts(GeneratorMatrix(data_parts.size()).get_rows(data_parts.size(), kParityPartCount),
                 data_parts, outputs, byte_count);
}

}  // namespace

std::array<SharedBytes, kParityPartCount> compute_parity(std::span<const SharedBytes> data_parts) {
  if (data_parts.size() == 1) {
    return {data_parts[0], data_parts[0]};
  }
  std::vector<ByteSpan> inputs;
  std::size_t byte_count = 0;
  for (const SharedBytes& part : data_parts) {
    inputs.push_back(part.span());
    byte_count = std::max(byte_count, part.size());
  }
  std::array parity = {ByteBuffer(byte_count), ByteBuffer(byte_count)};
  write_parity(inputs, {parity[0].data(), parity[1].data()}, byte_count);
  return {std::move(parity[0]).share(), std::move(parity[1]).share()};
}

SharedBytes reconstruct_part(std::span<const SharedBytes> parts, std::size_t index,
                             std::size_t byte_count) {
  const std::size_t data_count = parts.size() - kParityPartCount;
  const GeneratorMatrix generator(data_count);
  std::vector<ByteSpan> inputs;
  std::vector<std::uint8_t> input_rows;
  for (std::size_t part = 0; part < parts.size() && inputs.size() < data_count; ++part) {
    if (!parts[part].empty()) {
      inputs.push_back(parts[part].span());
      std::ranges::copy(generator.get_rows(part, 1), std::back_inserter(input_rows));
    }
  }
  TRAFMAT_CHECK(index < parts.size() && inputs.size() == data_count,
                "index={} present_count={} data_count={}", index, inputs.size(), data_count);
  std::vector<std::uint8_t> inverse(input_rows.size());
  TRAFMAT_CHECK(gf_invert_matrix(input_rows.data(), inverse.data(), data_count) == 0);

  std::vector<std::uint8_t> row(data_count);
  const ByteSpan data_coefficients = generator.get_rows(index, 1);
  for (std::size_t input = 0; input < data_count; ++input) {
    for (std::size_t data = 0; data < data_count; ++data) {
      row[input] ^= gf_mul(data_coefficients[data], inverse[(data * data_count) + input]);
    }
  }
  ByteBuffer output(byte_count);
  std::array outputs = {output.data()};
  multiply_parts(row, inputs, outputs, byte_count);
  return std::move(output).share();
}

std::array<LinearFingerprint, kParityPartCount> compute_parity_fingerprints(
    std::span<const LinearFingerprint> data_fingerprints) {
  std::array<LinearFingerprint, kParityPartCount> parity{};
  write_parity(std::vector<ByteSpan>(data_fingerprints.begin(), data_fingerprints.end()),
               {parity[0].data(), parity[1].data()}, sizeof(LinearFingerprint));
  return parity;
}

bool is_parity_consistent(std::span<const LinearFingerprint> fingerprints) {
  TRAFMAT_CHECK(fingerprints.size() > kParityPartCount);
  return std::ranges::equal(
      compute_parity_fingerprints(fingerprints.first(fingerprints.size() - kParityPartCount)),
      fingerprints.last(kParityPartCount));
}

}  // namespace trafmat
