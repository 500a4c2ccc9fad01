#include "query/labels/label_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "anonymize/crypto_pan.h"
#include "common/prefix_text.h"
#include "common/text.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::HasSubstr;
using Rows = std::map<std::string, std::string>;

Rows parse_rows(std::string_view text) {
  const Result<LabelFile> file = parse_label_file(text);
  if (!file) {
    ADD_FAILURE() << text << ": " << file.error().message;
    return {};
  }
  Rows rows;
  for (const LabeledPrefix& entry : file->prefixes) {
    rows[format_prefix(entry.prefix)] = file->labels[entry.label];
  }
  return rows;
}

std::string get_error(std::string_view text) {
  const Result<LabelFile> file = parse_label_file(text);
  return file ? "no error" : file.error().message;
}

TEST(LabelFileTest, SpreadsheetsReadLikeACleanFile) {
  const Rows expected = {{"192.0.2.0/24", "Nord, \"Süd\""}, {"198.51.100.7", "007"}};
  for (const char* text : {
           "192.0.2.0/24,\"Nord, \"\"Süd\"\"\"\n198.51.100.7,007",
           "\xEF\xBB\xBFsep=;\r\nMembers of 10.01.2027;\r\n;\r\nPrefix;Member;\r\n"
           "192.0.2.0/24;\"Nord, \"\"Süd\"\"\";\r\n;\r\n 198.51.100.7/32 ; 007 ;\r\n",
           "Member\tPrefix\rNord, \"Süd\"\t192.0.2.9/24\r007\t198.51.100.7\r",
           "asn,Member,prefix,notes\n1,\"Nord, \"\"Süd\"\"\",192.0.2.0/24,\n"
           "2,007,198.51.100.7,\"two\nlines\"\n3,007,198.51.100.7,again\n",
           "# comment\n,192.0.2.0/24,\"Nord, \"\"Süd\"\"\"\n,198.51.100.7,007\n",
       }) {
    EXPECT_EQ(parse_rows(text), expected) << text;
  }
}

TEST(LabelFileTest, RoutingTablesHaveTheFirstOrigin) {
  EXPECT_EQ(parse_rows("192.0.2.0\t24\t64500_64501\n2001:db8::\t32\t1\n10.0.0.0\t8\t64502,7\n"),
            (Rows{{"192.0.2.0/24", "64500"}, {"10.0.0.0/8", "64502"}}));
  EXPECT_EQ(parse_rows("; pyasn\n;\n0.0.0.0/0\t4200000000\n"), (Rows{{"0.0.0.0/0", "4200000000"}}));
  EXPECT_EQ(parse_rows("192.0.2.1\t192.0.2.4\t64500\tZZ\t\"Open\n"
                       "192.0.2.8\t192.0.2.15\t0\tNone\tNot routed\n"),
            (Rows{{"192.0.2.1", "64500"},
                  {"192.0.2.2/31", "64500"},
                  {"192.0.2.4", "64500"},
                  {"192.0.2.8/29", "unmatched"}}));
  EXPECT_EQ(parse_label_file("2001:db8::/32,A\n::/0,B\n10.0.0.0/8,C\n")->ipv6_row_count, 2);
}

TEST(LabelFileTest, BadRowIsRefusedWithItsLineAndWithoutItsAddress) {
  for (const auto& [text, message] : std::map<std::string, std::string>{
           {"10.0.0.300/8,A\n", "line 1: the prefix column"},
           {"prefix,name\n10.0.0.0/8,A\n\n10.1.0.0/33,B\n", "line 4: the prefix column"},
           {"10.0.0.0/8,A\nTotal,1\n", "line 2: the prefix column"},
           {"10.0.0.0/8,A\n10.1.0.0/16,\n", "line 2: the label has 0 bytes"},
           {"prefix,label\n10.0.0.O/24,A\n10.1.0.0/16,B\n", "line 2: the row has no column"},
           {"10.0.0.0-10.0.0.9,A\n10.1.0.0/16,B\n", "line 1: the row has no column"},
           {"10.0.0.0/8\n", "line 1: the prefix has no label"},
           {"first,last,owner\n10.0.0.0,10.0.0.9,\n", "line 2: the label is an address"},
           {"10.0.0.0,10.0.0.9\n", "line 1: the label is an address"},
           {"a,b,c\n10.1.0.0/16,A\n10.0.0.0,10.0.0.9,B\n", "line 3: the label is an address"},
           {"10.0.0.0/8,A\n10.1.0.0/16,B, Inc.\n", "line 2: the row has 3 columns"},
           {"10.0.0.0/8,A,B\n", "line 1: the row has several columns"},
           {"10.0.0.0/8,A\n10.1.0.0/16,\"B\n", "line 2: a quoted field"},
           {"10.0.0.0/8,A\n10.1.0.0/16,S\xFC"
            "d\n",
            "line 2: the label is not"},
           {"10.0.0.0/8,A\n10.1.0.0/16,B\n10.0.0.0/8,C\n",
            "line 3: the prefix has another label in line 1"},
           {"#1 Networks,10.0.0.0/8\nB,10.1.0.0/16\n", "line 1: the row can be a comment"},
           {"10.0.0.9,10.0.0.1,A\n", "line 1: the last address precedes"},
           {"2001:db8::/32,A\n", "no IPv4 prefix"},
           {"", "no row"},
       }) {
    EXPECT_THAT(get_error(text), HasSubstr(message)) << text;
    EXPECT_THAT(get_error(text), testing::Not(HasSubstr("10."))) << text;
  }
}

TEST(LabelTableTest, PseudonymsHaveTheLabelOfTheLongestRealPrefix) {
  const CryptoPan crypto_pan{AnonymizationKey()};
  for (const std::size_t prefix_count : {1, 30, 3000}) {
    std::mt19937 random(prefix_count);
    std::map<AddressPrefix, std::string> prefixes;
    std::vector<std::uint32_t> addresses = {0, UINT32_MAX};
    while (prefixes.size() < prefix_count) {
      // Half of the prefixes nest in earlier ones, or touch the ends of the address space.
      const std::uint32_t base =
          random() % 2 == 0 ? random() : addresses[random() % addresses.size()];
      const auto length = static_cast<std::uint32_t>(random() % 33);
      const AddressPrefix prefix{base & get_prefix_mask(length), length};
      prefixes.emplace(prefix, fmt::format("label {}", random() % 20));
      addresses.insert(addresses.end(), {prefix.address, prefix.address - 1,
                                         prefix.get_last_address(), prefix.get_last_address() + 1});
    }
    std::string text;
    for (const auto& [prefix, label] : prefixes) {
      text += fmt::format("{},{}\n", format_prefix(prefix), label);
    }
    const Result<LabelTable> table = LabelTable::parse(
        as_byte_span(LabelTable::create(*parse_label_file(text), &crypto_pan).serialize()));
    ASSERT_OK(table);
    std::vector<std::uint32_t> pseudonyms = addresses;
    crypto_pan.anonymize_addresses(pseudonyms);
    std::vector<std::uint32_t> labels(addresses.size());
    table->find_labels(pseudonyms, labels.data());
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      std::string expected(kUnmatchedLabel);
      for (std::uint32_t length = 0; length <= 32; ++length) {
        const auto entry = prefixes.find({addresses[index] & get_prefix_mask(length), length});
        expected = entry == prefixes.end() ? expected : entry->second;
      }
      ASSERT_EQ(table->get_labels()[labels[index]], expected) << format_address(addresses[index]);
    }
  }
}

}  // namespace
}  // namespace trafmat
