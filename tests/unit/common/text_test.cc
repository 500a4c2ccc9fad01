#include "common/text.h"

#include <gmock/gmock.h>

#include "common/clock.h"

namespace trafmat {
namespace {

TEST(TextTest, IdListIsSortedAndDistinct) {
  EXPECT_THAT(*parse_id_list("feeds", "7,0-2,1", 63), testing::ElementsAre(0, 1, 2, 7));
  EXPECT_THAT(*parse_id_list("feeds", "7,+0-1+,++2", 63), testing::ElementsAre(0, 1, 2, 7));
  for (const char* text : {"", ",", "1,,", "3-1", "64", "-1", "1-", "a", "0-4294967296"}) {
    EXPECT_FALSE(parse_id_list("feeds", text, 63).ok()) << text;
  }
}

TEST(TextTest, SizesAndDurationsNeedKnownUnits) {
  EXPECT_EQ(*parse_byte_size("limit", "1.5GiB"), 3ULL << 29);
  EXPECT_EQ(*parse_byte_size("limit", "2 MB"), 2'000'000U);
  EXPECT_EQ(*parse_duration("age", "2h"), std::chrono::hours(2));
  for (const char* text : {"", "GiB", "-1GiB", "nan", "inf", "8gigs", "99999999999TiB"}) {
    EXPECT_FALSE(parse_byte_size("limit", text).ok()) << text;
  }
  EXPECT_FALSE(parse_duration("age", "5").ok());
  EXPECT_EQ(format_byte_size(3ULL << 29), "1.5 GiB");
}

TEST(TextTest, AddressErrorOmitsTheInput) {
  EXPECT_EQ(*parse_address("address", "1.2.3.4"), 0x01020304U);
  EXPECT_EQ(format_address(0xFF000001), "255.0.0.1");
  EXPECT_THAT(parse_address("address", "10.9.8.7x").error().message,
              testing::Not(testing::HasSubstr("10.9")));
}

TEST(TextTest, TimesAreRfc3339OrRelative) {
  EXPECT_EQ(format_time(*parse_time("2027-01-08T13:00:00.25+01:00", 0)),
            "2027-01-08T12:00:00.250000Z");
  EXPECT_EQ(*parse_time("-1m", 100'000'000), 40'000'000);
  EXPECT_FALSE(parse_time("yesterday", 0).ok());
  EXPECT_FALSE(parse_time("infinite-future", 0).ok());
}

}  // namespace
}  // namespace trafmat
