#include "query/labels/label_table.h"

#include <fmt/format.h>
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
           {"prefix,label\n10.0.0.O/24,A\n10.1.0.0/16,B\n", "line 2: the prefix column"},
           {"10.0.0.0-10.0.0.9,A\n10.1.0.0/16,B\n", "line 1: the row has no column"},
           {"10.0.0.0/8\n", "line 1: the prefix has no label"},
           {"first,last,owner\n10.0.0.0,10.0.0.9,\n", "line 2: the prefix has no label"},
           {"10.0.0.0,10.0.0.9\n", "line 1: the prefix has no label"},
           {"ip,name\n10.0.0.0,10.0.0.9\n", "line 2: the label is an address"},
           {"10.1.0.0/16,A\n10.2.0.0/16,B\n10.0.0.0,10.0.0.9\n", "line 3: the label is an address"},
           {"a,b,c\n10.1.0.0/16,A\n10.0.0.0,10.0.0.9,B\n", "line 3: the row has several columns"},
           {"10.0.0.0/8,A\n10.1.0.0/16,B, Inc.\n", "line 2: the row has several columns"},
           {"prefix,name\n10.0.0.0/8,A\n10.1.0.0/16,B, Inc.\n", "line 3: the row has 3 columns"},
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

struct TableText {
  std::string header;
  std::vector<std::string> rows;

  // Returns the text for every order of the rows.
  [[nodiscard]] std::vector<std::string> list_permutations() const {
    std::vector<std::string> order = rows;
    std::ranges::sort(order);
    std::vector<std::string> texts;
    do {
      texts.push_back(fmt::format("{}\n{}\n", header, fmt::join(order, "\n")));
    } while (std::ranges::next_permutation(order).found);
    return texts;
  }
};

TEST(LabelFileTest, HeaderOrAllRowsDecideTheColumns) {
  const Rows expected = {{"192.0.2.0/24", "1_1"}, {"198.51.100.0/25", "1_2"}};
  for (const TableText& table : std::vector<TableText>{
           {"member,peering_ip,asn,prefix",
            {"1_1,198.18.0.9,5,192.0.2.0/24", "1_2,198.18.0.10,6,198.51.100.0/25"}},
           {"Subnet,Mask,Customer", {"192.0.2.0,/24,1_1", "198.51.100.0,25.0,1_2"}},
           {"Subnet,Customer,Mask", {"192.0.2.0,1_1,24", "198.51.100.0/25,1_2,"}},
           {"network,netmask,gateway,name",
            {"192.0.2.0,255.255.255.0,192.0.2.1,1_1", "198.51.100.0,255.255.255.128,,1_2"}},
           {"IP Address,CIDR,Label", {"192.0.2.0,24,1_1", "198.51.100.0,25,1_2"}},
           {"address\tlength\tcustomer", {"192.0.2.0\t24\t1_1", "198.51.100.0\t25\t1_2"}},
           {";first;last;customer",
            {"0;192.0.2.0;192.0.2.255;1_1", "1;198.51.100.0;198.51.100.127;1_2"}},
           {";prefix;customer", {";192.0.2.0/24;1_1", "1;198.51.100.0/25;1_2", "; a note"}},
           {"#start_ip,end_ip,country,customer",
            {"192.0.2.0,192.0.2.255,ZZ,1_1", "198.51.100.0,198.51.100.127,,1_2"}},
           {"customer,ipv4,ipv6",
            {"1_1,192.0.2.0/24,", "1_2,198.51.100.0/25,2001:db8::/32", "C,,2001:db9::/32"}},
           {"Allocations in 192.0.0.0/2\n\nprefix,label",
            {"192.0.2.0/24,1_1", "198.51.100.0/25,1_2"}},
           {"Members, sorted, 2027\nprefix,label", {"192.0.2.0/24,1_1", "198.51.100.0/25,1_2"}},
           {"# Prefixes, by customer, January 2027", {"192.0.2.0/24,1_1", "198.51.100.0/25,1_2"}},
           {"Name,Export\nDate,2027-01-10\nprefix,label",
            {"192.0.2.0/24,1_1", "198.51.100.0/25,1_2"}},
           {"Members, as of January 10, 2027", {"192.0.2.0/24,1_1", "198.51.100.0/25,1_2"}},
           {"Customer prefix list", {"192.0.2.0/24 1_1", "198.51.100.0/25 1_2"}},
           {",label", {"192.0.2.0/24,1_1", "198.51.100.0/25,1_2"}},
           {"Subnet,Mask,Start,End,Name",
            {"192.0.2.0,24,192.0.2.9,192.0.2.20,1_1",
             "198.51.100.0,25,198.51.100.9,198.51.100.20,1_2"}},
           {"ip,end_ip,name", {"192.0.2.0,192.0.2.255,1_1", "198.51.100.0,198.51.100.127,1_2"}},
           {"| prefix | customer name | asn |\n|---|:--|---|",
            {"| 192.0.2.0/24 | 1_1 | 5 |", "| 198.51.100.0/25 | 1_2 | 6 |"}},
           {"Starting IP,Ending IP,Owner",
            {"192.0.2.0,192.0.2.255,1_1", "198.51.100.0,198.51.100.127,1_2"}},
           {"", {"192.0.2.0,192.0.2.255,1_1,A Inc.", "198.51.100.0,198.51.100.127,1_2,B"}},
           {"Netz;Maske;Kunde", {"192.0.2.0;24;1_1", "198.51.100.0;25;1_2"}},
           {"prefix;label", {"192.0.2.0/24;1_1", "198.51.100.0/25;1_2", ";10.0.0.0/8;old"}},
           {"# prefix and label",
            {"192.0.2.0,255.255.255.0,1_1", "198.51.100.0,255.255.255.128,1_2"}},
           {"", {"192.0.2.0,192.0.2.255,1_1", "198.51.100.0,198.51.100.127,1_2"}},
           {"", {";192.0.2.0/24;1_1", ";198.51.100.0/25;1_2" + std::string(20'000, ';')}},
       }) {
    for (const std::string& text : table.list_permutations()) {
      EXPECT_EQ(parse_rows(text), expected) << text;
    }
  }
  EXPECT_EQ(parse_rows("ip,vlan,customer\n192.0.2.1,10,A\n"), (Rows{{"192.0.2.1", "A"}}));
  EXPECT_EQ(parse_rows("3221225984\t3221226239\t64500\tZZ\t\"A\n"),
            (Rows{{"192.0.2.0/24", "64500"}}));
  EXPECT_EQ(parse_label_file("name,ip,mask\nA,10.0.0.0,8\n")->columns, "prefix=2 length=3 label=1");
}

TEST(LabelFileTest, AmbiguousTableIsRefusedInEveryOrder) {
  for (const TableText& table : std::vector<TableText>{
           {"prefix,label", {"10/8,A", "17/8,B", "192.0.2.0/24,C"}},
           {"prefix,label", {"Total", "192.0.2.0/24,C"}},
           {"", {"10/8,A", "192.0.2.0/24,C"}},
           {"", {",A", "192.0.2.0/24,C"}},
           {"Netz,Kunde", {"unknown,A", "192.0.2.0/24,C"}},
           {"Prefix,Status,Tenant", {"10.0.0.0/8,Container,", "192.0.2.0/24,Active,A"}},
           {"prefix,customer", {"192.0.2.0/24,A, North", "10.0.0.0/8,A, South"}},
           {"Subnet,Mask,Customer", {"192.0.2.0,n/a,A", "10.0.0.0,8,B"}},
           {"Subnet,Size,Customer", {"192.0.2.0,256,A", "10.0.0.0,1024,B"}},
           {"ip,vlan,customer", {"192.0.2.0,24,A", "10.0.0.0,10,B"}},
           {"a,b,customer", {"192.0.2.1,192.0.2.254,A", "10.0.0.1,10.0.0.254,A"}},
           {"Next,Route,Customer", {"192.0.2.0/24,198.18.0.9,A"}},
           {"IP Address,Broadcast,Customer", {"192.0.2.0,192.0.2.255,A"}},
           {"start,count,customer", {"192.0.2.1,200,A", "10.0.0.0,256,B"}},
           {"address,wildcard,name", {"192.0.2.0,0.0.0.255,A"}},
           {"Address,Size,Customer", {"192.0.2.0,256,A"}},
           {"Netz,Maske,Name", {"192.0.2.0,24,A", "10.0.0.0/8,,B", "2001:db8::/32,,C"}},
           {"", {"10/8,A", "192.0.2.0,24,C"}},
           {"old,new,customer", {"192.0.2.0/24,10.0.0.0/8,A"}},
           {"network,broadcast,customer", {"192.0.2.0,192.0.2.255,A"}},
           {"inetnum,name", {"192.0.2.0 - 192.0.2.255, A"}},
           {"", {"192.0.2.0,,A", "10.0.0.0,8,B", "11.0.0.0,8,C"}},
           {"", {"192.0.2.0,255.255.255.0,A", "10.0.0.0,255.0.255.0,A"}},
           {"", {"192.0.2.0,192.0.2.255,ZZ,A", "10.0.0.0,10.0.0.255,,B"}},
           {"", {"10.0.0.0,10.0.0.9,A", "10.0.0.5,10.0.0.20,B"}},
           {"", {"10.0.0.0/8,A\xC2\x9B", "11.0.0.0/8,B"}},
           {"", {"10.0.0.0/8,A\xE2\x80\xAE\xE2\x80\xAC", "11.0.0.0/8,B"}},
           {"", {"10.0.0.0/8,A" + std::string(2000, ',') + "B", "11.0.0.0/8,B"}},
       }) {
    for (const std::string& text : table.list_permutations()) {
      EXPECT_THAT(get_error(text), testing::StartsWith("line ")) << text;
    }
  }
}

TEST(LabelFileTest, AddressHasTheLabelOfItsSmallestRange) {
  for (const std::string& text : TableText{"first,last,label",
                                           {"10.0.0.0,10.0.0.11,A", "10.0.0.8,10.0.0.11,B",
                                            "10.0.0.2,10.0.0.3,C", "10.0.0.2,10.0.0.3,C"}}
                                     .list_permutations()) {
    EXPECT_EQ(parse_rows(text), (Rows{{"10.0.0.0/31", "A"},
                                      {"10.0.0.2/31", "C"},
                                      {"10.0.0.4/30", "A"},
                                      {"10.0.0.8/30", "B"}}));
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
    const std::string bytes = LabelTable::create(*parse_label_file(text), &crypto_pan).serialize();
    const Result<LabelTable> table = LabelTable::parse(as_byte_span(bytes));
    ASSERT_OK(table);
    EXPECT_THAT(LabelTable::estimate_parse_bytes(as_byte_span(bytes)) - bytes.size(),
                testing::AllOf(testing::Ge(table->get_memory_bytes()),
                               testing::Le(2 * table->get_memory_bytes())));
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
