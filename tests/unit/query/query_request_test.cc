#include "query/query_request.h"

#include <gmock/gmock.h>

#include "query/history/history.h"

namespace trafmat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using Kind = Selector::Kind;

constexpr UnixMicros kNow = 1'800'000'000'500'000;

Selector parse_valid_selector(Parameters parameters) {
  parameters["level"] = "20";
  return parse_selector(parameters, kNow).value();
}

TEST(QueryRequestTest, DefaultsAreNowAllFeedsAndTopTen) {
  EXPECT_EQ(parse_valid_selector({}), (Selector{.kind = Kind::kNow, .level = 20}));
  EXPECT_EQ(parse_valid_selector({{"at", "now"}, {"feeds", "all"}}), parse_valid_selector({}));
  EXPECT_EQ(parse_query_options({}).value(), QueryOptions{.top_count = 10});
}

TEST(QueryRequestTest, IndexesPairWithFeedsInTheOrderGiven) {
  const Selector selector = parse_valid_selector({{"feeds", "7,1-2"}, {"index", "70,10,20"}});
  EXPECT_THAT(*selector.feeds, ElementsAre(1, 2, 7));
  EXPECT_THAT(selector.indexes, ElementsAre(10, 20, 70));
}

TEST(QueryRequestTest, TimesAreAbsoluteOrRelative) {
  EXPECT_EQ(parse_valid_selector({{"at", "-1h"}}).time, kNow - 3'600'000'000);
  EXPECT_EQ(parse_valid_selector({{"at", "1970-01-01T01:00:02.5+01:00"}}).time, 2'500'000);
}

TEST(QueryRequestTest, BadSelectorIsRefusedWithItsParameterName) {
  const std::vector<std::pair<std::string, Parameters>> cases = {
      {"level", {}},
      {"level", {{"level", "16"}}},
      {"level", {{"level", "28"}}},
      {"index", {{"level", "17"}, {"index", ""}}},
      {"index", {{"level", "17"}, {"index", "-1"}}},
      {"index", {{"level", "17"}, {"index", "1,,"}}},
      {"index", {{"level", "27"}, {"index", "137438953471"}}},
      {"index", {{"level", "17"}, {"index", "1,2"}, {"feeds", "0-2"}}},
      {"index and at", {{"level", "17"}, {"index", "1"}, {"at", "now"}}},
      {"feeds", {{"level", "17"}, {"index", "1,2"}, {"feeds", "0,0"}}},
      {"feeds", {{"level", "17"}, {"feeds", ""}}},
      {"feeds", {{"level", "17"}, {"feeds", "0-4294967295"}}},
      {"at=", {{"level", "17"}, {"at", "yesterday"}}}};
  for (const auto& [name, parameters] : cases) {
    const Error error = parse_selector(parameters, kNow).error();
    EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(error.message, HasSubstr(name));
  }
}

TEST(QueryRequestTest, OptionsAreParsed) {
  const Parameters parameters = {{"top", "10000"},
                                 {"metrics", "all"},
                                 {"group", "24"},
                                 {"sources", "10.0.0.0/8,1.2.3.4"},
                                 {"exclude_destinations", "0.0.0.0/1"}};
  EXPECT_EQ(parse_query_options(parameters).value(),
            (QueryOptions{.top_count = 10'000,
                          .count_unique_addresses = true,
                          .group_prefix_length = 24,
                          .source_filter = {.included = {{0x0A000000, 8}, {0x01020304, 32}}},
                          .destination_filter = {.excluded = {{0, 1}}}}));
}

TEST(QueryRequestTest, BadOptionIsRefusedWithoutRepeatingAnAddress) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"top", "0"},    {"top", "10001"},          {"metrics", "some"},
      {"group", "33"}, {"sources", "9.8.7.6/33"}, {"destinations", "1.1.1.1/9.8.7.6"}};
  for (const auto& [name, value] : cases) {
    const Error error = parse_query_options({{name, value}}).error();
    EXPECT_THAT(error.message, HasSubstr(name));
    EXPECT_THAT(error.message, Not(HasSubstr("9.8.7.6")));
  }
}

TEST(QueryRequestTest, HistoryStepsEndAtMultiplesOfTheStepAndAtTheEnd) {
  const auto request =
      parse_history_request({{"level", "20"}, {"from", "-2s"}, {"step", "1s"}}, kNow);
  EXPECT_THAT(request->times,
              ElementsAre(kNow - 2'000'000, kNow - 1'500'000, kNow - 500'000, kNow));
  EXPECT_FALSE(parse_history_request({{"level", "20"}, {"from", "-1h"}, {"step", "1s"}}, kNow));
  EXPECT_FALSE(parse_history_request({{"level", "20"}, {"step", "0s"}}, kNow));
  EXPECT_FALSE(parse_history_request({{"level", "20"}, {"from", "-1h"}, {"to", "-2h"}}, kNow));
}

}  // namespace
}  // namespace trafmat
