#include <gmock/gmock.h>

#include "capture/record_decoder.h"
#include "support/capture_samples.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;

std::string make_message(std::uint32_t sequence, const std::string& sets,
                         std::uint32_t sender = 1) {
  return make_udp_frame(make_ipfix_message(sequence, sets), sender);
}

// Template 256: an enterprise's field, selectorId and a dataLinkFrameSection of variable length.
// Options template 257: selectorId, samplingPacketInterval and samplingPacketSpace.
std::string make_templates() {
  return make_ipfix_set(2, encode_u16({256, 3, 0x8000 | 315, 2, 0, 2636, 302, 2, 315, 0xFFFF})) +
         make_ipfix_set(3, encode_u16({257, 3, 1, 302, 2, 305, 2, 306, 2}));
}

std::string make_sample(std::uint16_t selector, std::uint32_t source) {
  return encode_u16({0, selector}) + '\x22' + make_ipv4_frame(source, 9);
}

DecodedInput decode_messages(const std::vector<std::string>& messages,
                             const DecodeOptions& options = {}) {
  return decode_input(make_pcap_file(messages), InputFormat::kIpfix, options);
}

// Starts a sequence with the rate 1:100 in record 0 and a sample in record 1.
std::string make_first_message(std::uint32_t sequence = 0) {
  return make_message(sequence, make_templates() + make_ipfix_set(257, encode_u16({1, 1, 99})) +
                                    make_ipfix_set(256, make_sample(1, 1)));
}

std::string make_data_message(std::uint32_t sequence) {
  return make_message(sequence, make_ipfix_set(256, make_sample(1, 2) + make_sample(1, 3)));
}

TEST(IpfixTest, EachSelectorHasItsOwnRate) {
  const std::string long_sample =
      encode_u16({0, 2}) + '\xFF' + encode_u16({34}) + make_ipv4_frame(2, 9);
  const DecodedInput input = decode_messages({make_message(
      0, make_templates() + make_ipfix_set(257, encode_u16({1, 1, 99, 2, 2, 998})) +
             make_ipfix_set(256, make_sample(1, 1) + long_sample + std::string(3, 0)))});
  EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 9, 0}, PacketHeader{2, 9, 0}));
  EXPECT_THAT(input.sampling_rates, ElementsAre(100, 500));
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(IpfixTest, ReadsIpSectionOfFixedLengthWithItsOwnRate) {
  const DecodedInput input = decode_messages({make_message(
      0, make_ipfix_set(2, encode_u16({256, 3, 34, 4, 313, 24, 410, 2})) +
             make_ipfix_set(256, encode_u32({4096}) + make_ipv4_header(1, 2) +
                                     encode_u16({0, 0, 20}) + encode_u32({4096}) +
                                     make_ipv4_header(1, 0) + encode_u16({0, 0, 16})))});
  EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 2, 0}, PacketHeader{0, 0, 3}));
  EXPECT_THAT(input.sampling_rates, ElementsAre(4096, 4096));
}

TEST(IpfixTest, NanProbabilityStatesNoRate) {
  // samplingProbability, samplingPopulation and ipHeaderPacketSection.
  const std::string message = make_message(
      0, make_ipfix_set(2, encode_u16({256, 3, 311, 4, 310, 4, 313, 20})) +
             make_ipfix_set(256, encode_u32({0x7FC00000, 0}) + make_ipv4_header(1, 2)));
  EXPECT_THAT(decode_messages({message}, {.ipfix_sampling_rate = 7}).sampling_rates,
              ElementsAre(7));
}

TEST(IpfixTest, MissingRecordsAreLostPacketsUnlessTheyArriveLate) {
  EXPECT_EQ(decode_messages({make_first_message(), make_data_message(6)}).total_loss,
            (PacketLoss{400, 0}));
  EXPECT_EQ(decode_messages({make_first_message(), make_data_message(4), make_data_message(2),
                             make_data_message(6)})
                .total_loss,
            PacketLoss{});
  EXPECT_EQ(decode_messages(
                {make_first_message(3'000'000'000), make_first_message(), make_data_message(2)})
                .total_loss,
            PacketLoss{});
}

TEST(IpfixTest, RecordsBeforeTheirTemplateAreLost) {
  EXPECT_EQ(decode_messages({make_data_message(0), make_first_message(2)}).total_loss,
            (PacketLoss{200, 0}));
  // Each exporter has its own templates.
  const DecodedInput input = decode_messages(
      {make_first_message(), make_message(2, make_ipfix_set(256, make_sample(1, 2)), 7)});
  EXPECT_EQ(input.headers.size(), 1U);
  EXPECT_EQ(input.total_loss, (PacketLoss{0, 1}));
}

TEST(IpfixTest, EachSourcePortHasItsOwnTemplatesAndSequence) {
  constexpr std::size_t kSourcePortOffset = 34;
  std::string other_session = make_message(900, make_ipfix_set(2, encode_u16({256, 1, 313, 20})) +
                                                    make_ipfix_set(256, make_ipv4_header(7, 8)));
  other_session.replace(kSourcePortOffset, 2, encode_u16({50001}));
  const DecodedInput input = decode_messages(
      {make_first_message(), other_session, make_data_message(2)}, {.ipfix_sampling_rate = 1});
  EXPECT_THAT(input.headers, ElementsAre(PacketHeader{1, 9, 0}, PacketHeader{7, 8, 0},
                                         PacketHeader{2, 9, 0}, PacketHeader{3, 9, 0}));
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(IpfixTest, SectionWithAnOffsetOrOfAnotherLinkTypeIsSkipped) {
  // dataLinkFrameType, sectionOffset and dataLinkFrameSection.
  std::string records;
  for (const std::string& fields : {encode_u16({1, 0}), encode_u16({1, 4}), encode_u16({2, 0})}) {
    records += fields + make_ipv4_frame(1, 2);
  }
  const DecodedInput input = decode_messages(
      {make_message(0, make_ipfix_set(2, encode_u16({256, 3, 408, 2, 409, 2, 315, 34})) +
                           make_ipfix_set(256, records))},
      {.ipfix_sampling_rate = 1});
  EXPECT_THAT(input.headers,
              ElementsAre(PacketHeader{1, 2, 0}, PacketHeader{0, 0, 5}, PacketHeader{0, 0, 5}));
}

TEST(IpfixTest, DuplicateMessageCountsOnce) {
  EXPECT_EQ(decode_messages({make_first_message(), make_data_message(2), make_data_message(2)})
                .headers.size(),
            3U);
}

TEST(IpfixTest, RecordsWaitForTheirRate) {
  const DecodedInput input = decode_messages(
      {make_message(0, make_templates()), make_data_message(0), make_first_message(2)});
  EXPECT_THAT(input.sampling_rates, ElementsAre(100, 100, 100));
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(IpfixTest, UnknownRateIsNeverStatedAsOne) {
  const std::vector messages = {make_message(0, make_templates()), make_data_message(0)};
  const DecodedInput refused = decode_messages(messages);
  ASSERT_FALSE(refused.status.ok());
  EXPECT_THAT(refused.status.error().message, testing::HasSubstr("--ipfix-sampling-rate"));
  EXPECT_TRUE(refused.headers.empty());
  EXPECT_THAT(decode_messages(messages, {.ipfix_sampling_rate = 7}).sampling_rates,
              ElementsAre(7, 7));
  const DecodedInput allowed = decode_messages(messages, {.allows_unknown_rate = true});
  EXPECT_EQ(allowed.headers.size(), 2U);
  EXPECT_TRUE(allowed.statistics.samples.value_or(SampleStatistics{}).has_unknown_rate);

  // Selector 2 does not get the rate of selector 1.
  const DecodedInput mixed = decode_messages(
      {make_first_message(), make_message(2, make_ipfix_set(256, make_sample(2, 1)))});
  EXPECT_THAT(mixed.sampling_rates, ElementsAre(100));
  EXPECT_EQ(mixed.total_loss, (PacketLoss{0, 1}));
}

TEST(IpfixTest, RateAppliesToItsScope) {
  // ingressInterface, templateId, and selectionSequenceId with the rates of its selectors.
  for (const std::uint16_t element : {10, 145, 301}) {
    const std::uint16_t rate_scope = element == 301 ? 302 : element;
    const std::uint16_t field = element == 145 ? 210 : element;  // paddingOctets.
    std::string sets =
        make_ipfix_set(2, encode_u16({256, 2, field, 2, 313, 20, 257, 2, field, 2, 313, 20})) +
        make_ipfix_set(3,
                       encode_u16({258, 2, 1, rate_scope, 2, 34, 2, 259, 2, 1, 301, 2, 302, 2})) +
        make_ipfix_set(258, encode_u16({256, 1000, 257, 4000})) +
        make_ipfix_set(259, encode_u16({256, 256, 257, 257}));
    for (const std::uint16_t id : {256, 257}) {
      sets += make_ipfix_set(id, encode_u16({id}) + make_ipv4_header(1, 2));
    }
    EXPECT_THAT(decode_messages({make_message(0, sets)}).sampling_rates, ElementsAre(1000, 4000));
  }
}

TEST(IpfixTest, AnyElementCanBeTheScopeOfARate) {
  // portId, an IPv6 address, vlanId and an enterprise's element.
  for (const std::string& field : {encode_u16({142, 2}), encode_u16({131, 16}), encode_u16({58, 2}),
                                   encode_u16({0x8001, 2, 0, 2636})}) {
    const auto make_value = [&](char first) { return first + std::string(field[3] - 1, 0); };
    const std::string options =
        make_ipfix_set(3, encode_u16({257, 2, 1}) + field + encode_u16({34, 2})) +
        make_ipfix_set(257, make_value(1) + encode_u16({10})) +
        make_ipfix_set(257, make_value(2) + encode_u16({1000}));
    const std::string data =
        make_ipfix_set(2, encode_u16({256, 2}) + field + encode_u16({313, 20})) +
        make_ipfix_set(
            256, make_value(1) + make_ipv4_header(1, 2) + make_value(2) + make_ipv4_header(1, 2));
    EXPECT_THAT(decode_messages({make_message(0, options + data)}).sampling_rates,
                ElementsAre(10, 1000));
    // Records that precede the options template get their own rate, or none.
    const DecodedInput held = decode_messages({make_message(0, data + options)});
    EXPECT_EQ(held.sampling_rates, held.status.ok() ? std::vector<std::uint32_t>({10, 1000})
                                                    : std::vector<std::uint32_t>());
  }
}

TEST(IpfixTest, GapAmongSeveralRatesIsAnUnknownLoss) {
  EXPECT_EQ(decode_messages({make_first_message(),
                             make_message(2, make_ipfix_set(257, encode_u16({2, 1, 9}))),
                             make_data_message(10)})
                .total_loss,
            (PacketLoss{0, 1}));
}

TEST(IpfixTest, RecordWithAnEmptySectionIsALoss) {
  EXPECT_EQ(decode_messages({make_first_message(),
                             make_message(2, make_ipfix_set(256, encode_u16({0, 1}) + '\0'))})
                .total_loss,
            (PacketLoss{0, 1}));
}

TEST(IpfixTest, RecordsOfManyScopesWaitForTheirRate) {
  std::vector messages = {make_message(0, make_ipfix_set(2, encode_u16({258, 2, 10, 2, 313, 20})))};
  for (std::uint16_t port = 0; port < 5000; ++port) {
    messages.push_back(
        make_message(port, make_ipfix_set(258, encode_u16({port}) + make_ipv4_header(1, 2))));
  }
  messages.push_back(make_first_message(5000));
  const DecodedInput input = decode_messages(messages);
  EXPECT_EQ(input.sampling_rates, std::vector<std::uint32_t>(5001, 100));
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(IpfixTest, PacketSampledInBothDirectionsCountsOnce) {
  // ingressInterface and egressInterface, or padding in their place.
  for (const std::string& ports : {encode_u16({10, 2, 14, 2}), encode_u16({210, 2, 210, 2})}) {
    std::string records;
    for (std::uint32_t index = 0; index < 200; ++index) {
      records += encode_u16({3, 4, static_cast<std::uint16_t>(index % 2)}) +
                 make_ipv4_header((10U << 24) + index / 2, 9);
    }
    const std::vector messages = {make_message(
        0, make_ipfix_set(2, encode_u16({256, 4}) + ports + encode_u16({61, 2, 313, 20})) +
               make_ipfix_set(256, records))};
    EXPECT_EQ(decode_messages(messages, {.ipfix_sampling_rate = 100}).headers.size(), 100U);
    EXPECT_EQ(decode_messages(
                  messages, {.sflow_direction = SflowDirection::kBoth, .ipfix_sampling_rate = 100})
                  .headers.size(),
              200U);
  }
}

TEST(IpfixTest, ExporterThatNumbersWronglyKeepsItsTemplates) {
  // It leaves the number 0, or counts messages.
  for (const std::uint32_t step : {0, 1}) {
    std::vector messages = {make_first_message()};
    for (std::uint32_t index = 1; index < 10; ++index) {
      std::string records;
      for (std::uint32_t count = 0; count < 20; ++count) {
        records += make_sample(1, index);
      }
      messages.push_back(make_message(index * step, make_ipfix_set(256, records)));
    }
    EXPECT_EQ(decode_messages(messages).sampling_rates, std::vector<std::uint32_t>(181, 100));
  }
}

// `second` is the export time.
std::string make_timed_message(std::uint32_t second, std::uint32_t sequence,
                               const std::string& sets) {
  return make_udp_frame(make_ipfix_message(sequence, sets).replace(4, 4, encode_u32({second})));
}

TEST(IpfixTest, RestartKeepsTheTemplatesOfItsOwnSequence) {
  for (const std::uint32_t first_sequence : {0, 1}) {
    std::vector<std::string> messages;
    for (std::uint32_t second = 100; second < 103; ++second) {
      messages.push_back(make_timed_message(second, first_sequence, make_templates()));
      for (std::uint32_t index = 0; index < 10; ++index) {
        messages.push_back(make_timed_message(second + 1, first_sequence + index,
                                              make_ipfix_set(256, make_sample(1, index))));
      }
    }
    const DecodedInput input = decode_messages(messages, {.ipfix_sampling_rate = 10});
    EXPECT_EQ(input.headers.size(), 30U);
    EXPECT_EQ(input.total_loss, PacketLoss{});
  }
}

TEST(IpfixTest, OptionsWithTheirOwnSequenceAreNoRestart) {
  const std::string options = make_ipfix_set(3, encode_u16({257, 3, 1, 302, 2, 305, 2, 306, 2})) +
                              make_ipfix_set(257, encode_u16({1, 1, 99}));
  // The exporter counts them separately, or leaves their number 0.
  for (const std::uint32_t step : {0, 1}) {
    std::vector messages = {make_timed_message(100, 0, make_templates() + options)};
    for (std::uint32_t index = 1; index < 100; ++index) {
      if (index % 20 == 0) {
        messages.push_back(make_timed_message(100 + index, index / 20 * step, options));
      }
      messages.push_back(
          make_timed_message(100 + index, index, make_ipfix_set(256, make_sample(1, index))));
    }
    messages.push_back(make_timed_message(200, 5 * step, options));
    const DecodedInput input = decode_messages(messages);
    EXPECT_EQ(input.sampling_rates, std::vector<std::uint32_t>(99, 100));
    EXPECT_EQ(input.total_loss, PacketLoss{});
  }
}

TEST(IpfixTest, OptionsWithTheirOwnSequenceNeedNoTemplate) {
  for (const std::uint32_t step : {0, 1}) {
    const auto make_options = [](std::uint16_t space) {
      return make_ipfix_set(257, encode_u16({1, 1, space}));
    };
    std::vector messages = {make_timed_message(100, 0, make_templates() + make_options(99))};
    std::vector<std::uint32_t> expected_rates;
    for (std::uint32_t index = 1; index < 100; ++index) {
      const std::uint16_t rate = index < 60 ? 100 : 200;
      if (index == 40) {
        messages.push_back(make_timed_message(100 + index, index, make_templates()));
      }
      if (index % 20 == 0) {
        messages.push_back(
            make_timed_message(100 + index, index / 20 * step, make_options(rate - 1)));
      }
      messages.push_back(
          make_timed_message(100 + index, index, make_ipfix_set(256, make_sample(1, index))));
      expected_rates.push_back(rate);
    }
    const DecodedInput input = decode_messages(messages);
    EXPECT_EQ(input.sampling_rates, expected_rates);
    EXPECT_EQ(input.total_loss, PacketLoss{});

    // After a real restart whose templates are lost, the former ones decode no packet.
    messages.push_back(make_timed_message(300, 0, make_options(9)));
    messages.push_back(make_timed_message(300, 1, make_ipfix_set(256, make_sample(1, 0))));
    const DecodedInput restarted = decode_messages(messages);
    EXPECT_EQ(restarted.sampling_rates, expected_rates);
    EXPECT_NE(restarted.total_loss.unknown_loss_count, 0U);
  }
}

TEST(IpfixTest, SamplesWithTheIdOfAFormerOptionsTemplateAreALoss) {
  // The restart's templates are lost. The longer run passes the former sequence number.
  for (const std::uint32_t count : {10, 150}) {
    std::vector messages = {
        make_timed_message(100, 0, make_templates() + make_ipfix_set(257, encode_u16({1, 1, 99})))};
    for (std::uint32_t index = 1; index < 100; ++index) {
      messages.push_back(
          make_timed_message(100, index, make_ipfix_set(256, make_sample(1, index))));
    }
    for (std::uint32_t index = 0; index < count; ++index) {
      messages.push_back(
          make_timed_message(200 + index, index, make_ipfix_set(257, encode_u16({1, 1, 9}))));
    }
    messages.push_back(make_timed_message(400, count, make_templates()));
    const DecodedInput input = decode_messages(messages);
    EXPECT_EQ(input.sampling_rates, std::vector<std::uint32_t>(99, 100));
    EXPECT_NE(input.total_loss.unknown_loss_count, 0U);
  }
}

TEST(IpfixTest, LargeMessagesThatAreNumberedOneByOneAreNoLoss) {
  std::string samples;
  for (std::uint32_t index = 0; index < 600; ++index) {
    samples += make_sample(1, index);
  }
  std::vector<std::string> messages;
  messages.reserve(5);
  for (std::uint32_t index = 0; index < 5; ++index) {
    messages.push_back(make_timed_message(
        100, index, make_templates() + make_ipfix_set(256, samples + make_sample(1, 600 + index))));
  }
  const DecodedInput input = decode_messages(messages, {.ipfix_sampling_rate = 10});
  EXPECT_EQ(input.headers.size(), 5U * 601);
  EXPECT_EQ(input.total_loss.unknown_loss_count, 0U);
}

TEST(IpfixTest, UnrelatedRecordsOfBothDirectionsAllCount) {
  // Two routers behind one address, and a probe that states its one interface twice.
  for (const bool is_probe : {false, true}) {
    std::string records;
    for (std::uint32_t index = 0; index < 200; ++index) {
      records += encode_u32({is_probe ? 1 : 1 + index % 2, 1, is_probe ? 1U : 2U, index % 2}) +
                 make_ipv4_header((10U << 24) + index, 9);
    }
    // exporterIPv4Address, ingressInterface, egressInterface and flowDirection.
    const std::vector messages = {make_message(
        0, make_ipfix_set(2, encode_u16({256, 5, 130, 4, 10, 4, 14, 4, 61, 4, 313, 20})) +
               make_ipfix_set(256, records))};
    EXPECT_EQ(decode_messages(messages, {.ipfix_sampling_rate = 100}).headers.size(), 200U);
  }
}

TEST(IpfixTest, ProbeKeepsItsEgressRecordsAfterOneLinkInBothDirections) {
  std::string records;
  for (std::uint32_t index = 0; index < 200; ++index) {
    records +=
        encode_u32({1, 1, index % 2}) + make_ipv4_header((10U << 24) + std::max(index, 1U), 9);
  }
  const std::vector messages = {
      make_message(0, make_ipfix_set(2, encode_u16({256, 4, 10, 4, 14, 4, 61, 4, 313, 20})) +
                          make_ipfix_set(256, records))};
  EXPECT_GE(decode_messages(messages, {.ipfix_sampling_rate = 10}).headers.size(), 199U);
}

TEST(IpfixTest, ProbeThatStatesOnlyAnIngressInterfaceKeepsItsEgressRecords) {
  std::string records;
  for (std::uint32_t index = 0; index < 200; ++index) {
    records += encode_u32({1, index % 2}) + make_ipv4_header((10U << 24) + index, 9);
  }
  const std::vector messages = {
      make_message(0, make_ipfix_set(2, encode_u16({256, 3, 10, 4, 61, 4, 313, 20})) +
                          make_ipfix_set(256, records))};
  const DecodedInput input = decode_messages(messages, {.ipfix_sampling_rate = 10});
  EXPECT_EQ(input.headers.size(), 200U);
  // A router that samples both directions can send the same records.
  EXPECT_EQ(input.total_loss, (PacketLoss{0, 1}));
}

TEST(IpfixTest, EqualOptionsOfTwoExportersApplyToBoth) {
  const std::string options = make_templates() + make_ipfix_set(257, encode_u16({1, 1, 99}));
  const DecodedInput input =
      decode_messages({make_message(0, options, 1), make_message(0, options, 2),
                       make_message(1, make_ipfix_set(256, make_sample(1, 1)), 1),
                       make_message(1, make_ipfix_set(256, make_sample(1, 2)), 2)});
  EXPECT_THAT(input.sampling_rates, ElementsAre(100, 100));
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(IpfixTest, MessageFromEitherRelayIsNoLoss) {
  std::vector messages = {make_first_message()};
  for (std::uint32_t index = 1; index < 20; ++index) {
    const std::string sets = make_templates() + make_ipfix_set(256, make_sample(1, index));
    messages.push_back(make_message(1 + index, sets, 1 + index % 2));
    if (index % 5 != 0) {
      messages.push_back(make_message(1 + index, sets, 2 - index % 2));
    }
  }
  const DecodedInput input = decode_messages(messages);
  EXPECT_EQ(input.headers.size(), 20U);
  EXPECT_EQ(input.total_loss, PacketLoss{});
}

TEST(IpfixTest, LateMessageIsToldFromARestart) {
  EXPECT_EQ(decode_messages({make_first_message(), make_data_message(2),
                             make_message(2, make_templates()), make_data_message(4)})
                .total_loss,
            PacketLoss{});
  EXPECT_EQ(decode_messages({make_first_message(2), make_data_message(0), make_data_message(4)})
                .total_loss,
            PacketLoss{});
  EXPECT_EQ(decode_messages({make_first_message(), make_data_message(4), make_data_message(0),
                             make_data_message(2)})
                .total_loss,
            (PacketLoss{200, 0}));
}

TEST(IpfixTest, RotatedCaptureContinuesThePreviousOne) {
  const auto decoder = RecordDecoder::create(InputFormat::kIpfix, {}).value();
  const auto decode_capture = [&](const std::vector<std::string>& messages, bool is_continued) {
    HeaderBatch total;
    decoder->begin_input({});
    for (const std::string& message : messages) {
      const CapturedPacket packet(LinkLayer::kEthernet, as_byte_span(message));
      HeaderBatch batch;
      EXPECT_OK(decoder->decode_records({&packet, 1}, batch));
      std::ranges::copy(batch.sampling_rates, std::back_inserter(total.sampling_rates));
      total.loss += batch.loss;
    }
    EXPECT_OK(decoder->finish_input(is_continued, total));
    return total;
  };
  EXPECT_EQ(decode_capture({make_first_message(), make_data_message(4)}, true).loss, PacketLoss{});
  // It begins with a late message, and lacks one.
  const HeaderBatch batch = decode_capture({make_data_message(2), make_data_message(8)}, false);
  EXPECT_THAT(batch.sampling_rates, ElementsAre(100, 100, 100, 100));
  EXPECT_EQ(batch.loss, (PacketLoss{200, 0}));
}

}  // namespace
}  // namespace trafmat
