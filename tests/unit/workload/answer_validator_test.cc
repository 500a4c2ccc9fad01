#include "workload/answer_validator.h"

#include <gmock/gmock.h>

namespace trafmat {
namespace {

using enum SimulatedSelector;
using testing::HasSubstr;

class AnswerValidatorTest : public testing::Test {
 protected:
  // Returns the answer for the level-17 windows `indices` of the first feeds.
  [[nodiscard]] ParsedAnswer make_answer(const std::vector<std::uint64_t>& indices,
                                         std::uint64_t size = 1 << 17) const {
    ParsedAnswer answer{.is_open = size < 1 << 17, .level = 17, .indices = indices};
    for (FeedId feed = 0; feed < indices.size(); ++feed) {
      const std::uint64_t begin = indices[feed] << 17;
      answer.cut.push_back({feed, {begin, begin + size}});
      answer.sequences.push_back({generators_[feed].find_sequence_end(begin),
                                  generators_[feed].find_sequence_end(begin + size)});
    }
    answer.summary.valid_packets = count_packets(answer.cut);
    return answer;
  }

  // Returns the error message, or an empty string.
  std::string validate_answer(const SimulatedQuery& query, const ParsedAnswer& answer) {
    const Status status = validator_.validate_answer(
        query, ObservedOffsets(validator_.get_observed_offsets()), answer);
    return status ? "" : status.error().message;
  }

  std::vector<TrafficGenerator> generators_ = {{5, 0}, {5, 1}};
  AnswerValidator validator_{generators_};
};

TEST_F(AnswerValidatorTest, RejectsACutThatTheQueryDidNotSelect) {
  EXPECT_EQ(validate_answer({.selector = kIndex, .index = 4}, make_answer({4, 4})), "");
  EXPECT_THAT(validate_answer({.selector = kIndex, .index = 5}, make_answer({4, 4})),
              HasSubstr("index=4"));
  EXPECT_THAT(validate_answer({.selector = kIndex, .index = 4}, make_answer({4})),
              HasSubstr("feeds=0"));
  EXPECT_THAT(validate_answer({.selector = kLatest}, make_answer({4, 5})), HasSubstr("index=5"));
  EXPECT_THAT(validate_answer({.selector = kNow},
                              [&] {
                                auto answer = make_answer({4});
                                answer.cut[0].feed = 9;
                                return answer;
                              }()),
              HasSubstr("feeds=9"));
  EXPECT_THAT(validate_answer({.selector = kOpen}, make_answer({4, 4})),
              HasSubstr("is_open=false"));
}

TEST_F(AnswerValidatorTest, RejectsIncorrectRangesAndPacketCounts) {
  ParsedAnswer answer = make_answer({1, 2});
  --answer.summary.valid_packets;
  EXPECT_THAT(validate_answer({}, answer), HasSubstr("valid_packets=262143"));
  ++answer.sequences[1].end;
  EXPECT_THAT(validate_answer({}, answer), HasSubstr("feed=1 has sequences"));
  --answer.cut[0].range.end;
  EXPECT_THAT(validate_answer({}, answer), HasSubstr("feed=0 has valid offsets"));
}

TEST_F(AnswerValidatorTest, RejectsChangedMetricsOfTheSameCut) {
  ParsedAnswer answer = make_answer({3, 3});
  EXPECT_EQ(validate_answer({.selector = kLatest}, answer), "");
  ++answer.summary.unique_links;
  EXPECT_THAT(validate_answer({.selector = kIndex, .index = 3}, answer),
              HasSubstr("earlier answer"));
}

TEST_F(AnswerValidatorTest, RejectsSelectorsThatMoveBackward) {
  EXPECT_EQ(validate_answer({.selector = kNow}, make_answer({3, 7})), "");
  EXPECT_EQ(validate_answer({.selector = kLatest}, make_answer({3, 3})), "");
  EXPECT_EQ(validate_answer({.selector = kTime}, make_answer({1, 1})), "");
  EXPECT_THAT(validate_answer({.selector = kNow}, make_answer({3, 6})),
              HasSubstr("feed=1 moved backward"));
  EXPECT_THAT(validate_answer({.selector = kNow}, make_answer({3})),
              HasSubstr("feed=1 moved backward"));
  EXPECT_THAT(validate_answer({.selector = kLatest}, make_answer({2, 2})),
              HasSubstr("moved backward"));
  EXPECT_EQ(validate_answer({.selector = kOpen}, make_answer({2, 2}, 100)), "");
  EXPECT_THAT(validate_answer({.selector = kOpen}, make_answer({2, 2}, 99)),
              HasSubstr("moved backward"));
}

TEST_F(AnswerValidatorTest, AcceptsConcurrentAnswersInEitherOrder) {
  const ObservedOffsets observed_at_send = validator_.get_observed_offsets();
  EXPECT_TRUE(validator_.validate_answer({}, observed_at_send, make_answer({5, 5})).ok());
  EXPECT_TRUE(validator_.validate_answer({}, observed_at_send, make_answer({4, 4})).ok());
}

TEST(ParseAnswerTest, RejectsMalformedBodies) {
  for (const char* body : {"", "[]", R"({"state": "sealed", "level": 17})"}) {
    EXPECT_THAT(parse_answers(QueryClass::kNewestMerged, body).error().message,
                HasSubstr("malformed answer"));
  }
}

}  // namespace
}  // namespace trafmat
