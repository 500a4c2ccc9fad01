#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "query/labels/label_table.h"

namespace trafmat {

std::vector<std::string> make_seed_inputs() {
  const std::string csv = "Prefix;Label\r\n192.0.2.0/24;\"A; \"\"B\"\"\"\r\n0.0.0.0/0;C\r\n";
  return {csv, "192.0.2.0\t24\t64500_64501\n2001:db8::\t32\t64502\n",
          "192.0.2.3\t192.0.3.77\t64500\tZZ\t\"Example\n", "! comment\n64500,192.0.2.0/25\n",
          LabelTable::create(*parse_label_file(csv), nullptr).serialize()};
}

void test_input(ByteSpan input) {
  std::uint32_t label = 0;
  TRAFMAT_CHECK(LabelTable::estimate_parse_bytes(input) >= input.size());
  if (const Result<LabelTable> table = LabelTable::parse(input)) {
    table->find_labels(std::array{0xC0000201U}, &label);
    TRAFMAT_CHECK(label < table->get_labels().size());
  }
  const Result<LabelFile> file = parse_label_file(as_string_view(input));
  if (!file) {
    return;
  }
  const Result<LabelTable> table =
      LabelTable::parse(as_byte_span(LabelTable::create(*file, nullptr).serialize()));
  TRAFMAT_CHECK(table.ok());
  const std::uint32_t address = file->prefixes.back().prefix.get_last_address();
  table->find_labels({&address, 1}, &label);
  // No later prefix exists, so none that contains its last address is longer.
  TRAFMAT_CHECK(label == file->prefixes.back().label);
}

}  // namespace trafmat
