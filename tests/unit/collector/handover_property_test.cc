// Seeded changes of a feed's observation point, among all kinds of continuous inputs.

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <random>
#include <ranges>
#include <set>

#include "unit/collector/admission_driver.h"

namespace trafmat {
namespace {

constexpr std::int64_t kSecond = kMicrosecondsPerSecond;
constexpr std::int64_t kMillisecond = kSecond / 1000;
constexpr std::int64_t kEpoch = 1'700'000'000 * kSecond;
// The predecessor captures the packets that are sent up to this time.
constexpr std::int64_t kHandoverTime = 6 * kSecond;

enum class Kind : std::uint8_t { kFollower, kPipe, kInterface };
// The share of packets with a unique hash falls from all to none.
enum class Traffic : std::uint8_t { kUnique, kMostlyIpv6, kManyFlows, kFewFlows, kFlood };

struct Packet {
  std::int64_t time = 0;
  std::uint32_t hash = 0;
  std::size_t index = 0;  // In the traffic.
};
using Packets = std::vector<Packet>;

struct Collector {
  Kind kind = Kind::kFollower;
  std::uint64_t point_id = 0;
  InterfaceId interface = kUnnamedInterface;
  bool is_closed = true;
};

class Scenario {
 public:
  explicit Scenario(std::uint64_t seed) : random_(seed) {
    traffic = static_cast<Traffic>(draw_number(0, 4));
    const auto interval = draw_element<std::int64_t>({200, 2000, 40'000});
    const auto flow_count = draw_element<std::int64_t>({100, 400, 5000});
    for (std::int64_t time = 0; time < 13 * kSecond; time += draw_number(1, 2 * interval)) {
      const auto unique_hash = static_cast<std::uint32_t>(random_());
      const std::array<std::int64_t, 5> hashes{
          unique_hash, draw_number(0, 9) < 8 ? 1 : std::int64_t{unique_hash},
          draw_number(0, 9) < 5 ? draw_number(1, flow_count) : unique_hash, draw_number(1, 10), 1};
      packets.push_back(
          {time, static_cast<std::uint32_t>(hashes.at(static_cast<int>(traffic))), packets.size()});
    }
  }

  std::int64_t draw_number(std::int64_t min, std::int64_t max) {
    return min + static_cast<std::int64_t>(random_() % static_cast<std::uint64_t>(max - min + 1));
  }
  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[random_() % elements.size()];
  }

  // Returns the packets that are sent from `begin` to `end`, in the order in which a path has them.
  Packets capture_packets(std::int64_t begin, std::int64_t end, std::int64_t delay,
                          std::int64_t jitter) {
    Packets captured;
    for (const Packet& packet : packets) {
      if (packet.time >= begin && packet.time < end) {
        captured.push_back(
            {kEpoch + packet.time + delay + draw_number(0, jitter), packet.hash, packet.index});
      }
    }
    std::ranges::sort(captured, {},
                      [](const Packet& packet) { return std::pair(packet.time, packet.index); });
    return captured;
  }

  void run_collector(const Collector& collector, std::span<const Packet> captured) {
    if (collector.kind != Kind::kFollower) {
      const bool is_interface = collector.kind == Kind::kInterface;
      const std::uint64_t id = ++input_count_;
      const InputDescription description{
          .is_live = true,
          .has_receive_times = is_interface,
          .stream_id = id,
          .clock_offset = ClockOffset{0, 0, collector.point_id},
          .origin = StreamOrigin{
              {(2 * collector.point_id) + (is_interface ? 1 : 0), is_interface ? 0 : id},
              id,
              false,
              open_streams_}};
      is_interface ? collect_headers(description, captured)
                   : collect_keys(description, collector, captured, collector.is_closed);
      if (!collector.is_closed) {
        open_streams_.insert(id);
      }
      return;
    }
    const auto file_duration = draw_element<std::int64_t>({kSecond, 3 * kSecond, 100 * kSecond});
    while (!captured.empty()) {
      const auto end = std::ranges::find_if(captured, [&](const Packet& packet) {
        return packet.time > captured.front().time + file_duration;
      });
      const auto file = captured.first(end - captured.begin());
      captured = captured.subspan(file.size());
      follow_file(collector, fmt::format("/captures/{}.pcap", ++input_count_), file,
                  collector.is_closed || !captured.empty());
    }
  }

  void follow_file(const Collector& collector, const std::string& path,
                   std::span<const Packet> captured, bool is_closed) {
    driver.write_file(path, make_keys(collector, captured));
    InputDescription description = driver.describe_file(path);
    description.followed_point_id = 100 + collector.point_id;
    collect_keys(description, collector, captured, is_closed);
  }

  // Removes from the ledger what release 0.4.0 did not store, and moves its files' directory.
  void downgrade_ledger() {
    InputLedger ledger = driver.load_ledger();
    const auto entries = ledger.get_entries();
    for (const auto& entry : entries | std::views::values) {
      LedgerEntry downgraded = *entry;
      downgraded.observation_point = {};
      downgraded.tail_sample.clear();
      downgraded.files.front().path.insert(0, "/other");
      ledger.put_entry(std::move(downgraded));
    }
    driver.commit_updates(ledger);
  }

  [[nodiscard]] std::size_t count_duplicates() const {
    return sent_indexes.size() - std::set(sent_indexes.begin(), sent_indexes.end()).size();
  }

  Traffic traffic;
  Packets packets;
  AdmissionDriver driver;
  std::vector<std::size_t> sent_indexes;
  std::size_t discarded_count = 0;
  std::uint64_t unknown_loss_count = 0;  // Besides those of discards.

 private:
  static Keys make_keys(const Collector& collector, std::span<const Packet> captured) {
    Keys keys;
    for (const Packet& packet : captured) {
      keys.push_back({static_cast<CaptureTime>(packet.time), packet.hash, collector.interface});
    }
    return keys;
  }

  void collect_keys(const InputDescription& description, const Collector& collector,
                    std::span<const Packet> captured, bool is_closed) {
    const AdmissionResult result = driver.collect_input(
        description, make_keys(collector, captured), OverlapPolicy::kDefault,
        {.random = &random_, .last_offset = is_closed ? UINT64_MAX : captured.size()});
    EXPECT_EQ(result.refusal, "");
    discarded_count += result.discarded_count;
    unknown_loss_count += result.loss.unknown_loss_count;
    for (const std::size_t offset : result.sent_indexes) {
      sent_indexes.push_back(captured[offset].index);
    }
  }

  void collect_headers(const InputDescription& description, std::span<const Packet> captured) {
    InputLedger ledger = driver.load_ledger();
    Admission admission(ledger, description);
    while (!captured.empty()) {
      std::vector<PacketHeader> headers;
      for (std::size_t offset = 0; offset < captured.size() &&
                                   captured[offset].time < captured[0].time + (10 * kMillisecond);
           ++offset) {
        headers.push_back({captured[offset].hash, 1, 0});
      }
      const auto block = captured.first(headers.size());
      captured = captured.subspan(block.size());
      admission.add_headers(headers, {static_cast<CaptureTime>(block.front().time),
                                      static_cast<CaptureTime>(block.back().time)});
      if (admission.get_decision().action == Decision::Action::kSend) {
        std::ranges::transform(block, std::back_inserter(sent_indexes), &Packet::index);
      } else {
        discarded_count += block.size();
      }
      admission.advance_entry(block.size());
      unknown_loss_count += admission.take_loss().unknown_loss_count;
    }
    driver.commit_updates(ledger);
  }

  std::mt19937_64 random_;
  std::uint64_t input_count_ = 0;
  std::set<std::uint64_t> open_streams_;
};

// Calls `check_scenario` for 100 seeds, or for TRAFMAT_SEED_COUNT.
template <typename Function>
void check_scenarios(Function check_scenario) {
  const char* text = std::getenv("TRAFMAT_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seed_count = text != nullptr ? std::stoull(text) : 100;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    Scenario scenario(seed);
    SCOPED_TRACE(fmt::format("seed={} traffic={} packet_count={}", seed,
                             static_cast<int>(scenario.traffic), scenario.packets.size()));
    check_scenario(scenario);
  }
}

Collector draw_collector(Scenario& scenario, std::uint64_t point_id) {
  const auto kind = static_cast<Kind>(scenario.draw_number(0, 2));
  return {
      kind, point_id,
      scenario.draw_element<InterfaceId>({kUnnamedInterface, static_cast<InterfaceId>(point_id)}),
      scenario.draw_number(0, 1) == 0};
}

// Writes one record 20 ms late.
void delay_record(Scenario& scenario, Packets& captured) {
  const auto record = captured.begin() + scenario.draw_number(1, std::ssize(captured) / 2);
  std::rotate(record, record + 1, std::ranges::find_if(captured, [&](const Packet& packet) {
                return packet.time > record->time + (20 * kMillisecond);
              }));
}

TEST(HandoverPropertyTest, SuccessorRepeatsNoPacketAndDiscardsOnlyNearItsPredecessor) {
  check_scenarios([](Scenario& scenario) {
    const Collector first = draw_collector(scenario, 1);
    Collector second = draw_collector(scenario, 2);
    // A pipe does not name its interface.
    if (second.kind == Kind::kPipe && scenario.draw_number(0, 1) == 0) {
      second.point_id = 1;
    }
    const auto jitter = scenario.draw_element<std::int64_t>({0, 100, 5 * kMillisecond});
    const bool has_distinctive_hashes = scenario.traffic == Traffic::kUnique ||
                                        (scenario.packets.size() > 5000 &&
                                         (scenario.traffic < Traffic::kFewFlows ||
                                          (scenario.traffic == Traffic::kFewFlows && jitter == 0)));
    const bool has_equal_hashes =
        (first.kind == Kind::kInterface) == (second.kind == Kind::kInterface);
    // Without an overlap of their periods, only the hashes can show a handover.
    const bool has_overlap = !has_distinctive_hashes || scenario.draw_number(0, 1) == 0;
    const bool has_long_delay = has_overlap && has_equal_hashes &&
                                scenario.traffic == Traffic::kUnique &&
                                scenario.draw_number(0, 1) == 0;
    const std::int64_t delay = has_long_delay ? scenario.draw_number(kSecond, 3 * kSecond)
                                              : scenario.draw_number(-kSecond / 2, 700'000);
    const std::int64_t begin =
        has_overlap ? kHandoverTime - std::max<std::int64_t>(delay, 0) -
                          scenario.draw_number(1300 * kMillisecond, 2 * kSecond)
                    : kHandoverTime - scenario.draw_number(100 * kMillisecond, kSecond);
    SCOPED_TRACE(fmt::format("kinds={},{} is_closed={} delay={} jitter={} begin={}",
                             static_cast<int>(first.kind), static_cast<int>(second.kind),
                             first.is_closed, delay, jitter, begin));
    Packets captured = scenario.capture_packets(0, kHandoverTime, 0, 0);
    if (first.kind != Kind::kInterface && scenario.draw_number(0, 1) == 0) {
      delay_record(scenario, captured);
    }
    scenario.run_collector(first, captured);
    ASSERT_EQ(scenario.sent_indexes.size(), captured.size());
    if (scenario.draw_number(0, 1) == 0) {
      scenario.driver.delete_all_files();
    }

    scenario.run_collector(second, scenario.capture_packets(begin, INT64_MAX, delay, jitter));

    EXPECT_EQ(scenario.count_duplicates(), 0U);
    const std::set sent_indexes(scenario.sent_indexes.begin(), scenario.sent_indexes.end());
    const std::int64_t discard_end = kHandoverTime + (has_long_delay ? 200'000 : 820'000 - delay);
    EXPECT_TRUE(std::ranges::all_of(scenario.packets, [&](const Packet& packet) {
      return sent_indexes.contains(packet.index) ||
             (scenario.discarded_count != 0 && packet.time < discard_end);
    }));
  });
}

TEST(HandoverPropertyTest, FollowerThatTakesOverAgainRepeatsNoPacket) {
  check_scenarios([](Scenario& scenario) {
    const Collector first{Kind::kFollower, 1};
    const Collector second = draw_collector(scenario, 2);
    const std::int64_t delay = scenario.draw_number(-700'000, 700'000);
    // The second capture can begin after the first follower's last packet.
    const std::int64_t begin = scenario.draw_element({kSecond, 5 * kSecond});
    SCOPED_TRACE(
        fmt::format("kind={} delay={} begin={}", static_cast<int>(second.kind), delay, begin));
    scenario.follow_file(first, "/a/0.pcap", scenario.capture_packets(0, 3 * kSecond, 0, 0), false);
    scenario.run_collector(second, scenario.capture_packets(begin, 9 * kSecond, delay, 100));

    scenario.follow_file(first, "/a/0.pcap", scenario.capture_packets(0, INT64_MAX, 0, 0), true);

    EXPECT_EQ(scenario.count_duplicates(), 0U);
    EXPECT_EQ(scenario.sent_indexes.back(), scenario.packets.size() - 1);
  });
}

TEST(HandoverPropertyTest, ShortFileOfFlowsWithoutIpIdsIsASecondCaptureOnlyIfItRepeatsPackets) {
  check_scenarios([](Scenario& scenario) {
    // Of 2^14 flows, the low numbers have most packets.
    scenario.packets.clear();
    for (std::int64_t time = 0; time < 100 * kMillisecond; time += 4) {
      const std::int64_t flow = scenario.draw_number(0, 1 << scenario.draw_number(1, 14));
      scenario.packets.push_back(
          {time, static_cast<std::uint32_t>(flow * 0x9E3779B1), scenario.packets.size()});
    }
    const bool repeats_packets = scenario.draw_number(0, 3) == 0;
    const std::int64_t begin = (repeats_packets ? 38 : 50) * kMillisecond;
    const Packets captured = scenario.capture_packets(0, 40 * kMillisecond, 0, 0);
    const std::int64_t duration = repeats_packets || scenario.draw_number(0, 1) == 0
                                      ? scenario.draw_number(10 * kMillisecond, 50 * kMillisecond)
                                      : 1 << scenario.draw_number(3, 12);
    const Packets later =
        scenario.capture_packets(begin, begin + duration, repeats_packets ? 100 * kMillisecond : 0,
                                 repeats_packets ? 20 : 0);

    scenario.run_collector({Kind::kFollower, 1}, captured);
    scenario.run_collector({Kind::kFollower, 2}, later);

    EXPECT_EQ(scenario.count_duplicates(), 0U);
    EXPECT_TRUE(repeats_packets || scenario.sent_indexes.size() == captured.size() + later.size());
  });
}

TEST(HandoverPropertyTest, NextDirectoryAndRestartsDiscardNothing) {
  check_scenarios([](Scenario& scenario) {
    const Kind first_kind = scenario.draw_element({Kind::kFollower, Kind::kPipe});
    const Kind second_kind = scenario.draw_element({Kind::kFollower, Kind::kPipe});
    const Collector first{first_kind, 1, kUnnamedInterface,
                          first_kind == Kind::kPipe || scenario.draw_number(0, 1) == 0};
    const Collector second{second_kind, second_kind == Kind::kPipe ? 1U : 2U};
    const auto pause = scenario.draw_element<std::int64_t>({0, 50 * kMillisecond, kSecond / 2});
    Packets captured = scenario.capture_packets(0, kHandoverTime, 0, 0);
    if (scenario.draw_number(0, 1) == 0) {
      delay_record(scenario, captured);
    }
    const Packets later = scenario.capture_packets(kHandoverTime + pause, INT64_MAX, 0, 0);

    scenario.run_collector(first, captured);
    scenario.driver.delete_all_files();
    scenario.run_collector(second, later);

    EXPECT_EQ(scenario.sent_indexes.size(), captured.size() + later.size());
  });
}

TEST(HandoverPropertyTest, RepetitionAfterAFollowerOfRelease040IsStated) {
  check_scenarios([](Scenario& scenario) {
    const Collector first{Kind::kFollower, 1, kUnnamedInterface, scenario.draw_number(0, 1) == 0};
    if (scenario.traffic != Traffic::kUnique && first.is_closed) {
      return;
    }
    const Collector second = draw_collector(scenario, 2);
    const auto delay = scenario.draw_element<std::int64_t>({0, 300 * kMillisecond});
    scenario.run_collector(first, scenario.capture_packets(0, kHandoverTime, 0, 0));
    scenario.downgrade_ledger();
    scenario.run_collector(second,
                           scenario.capture_packets(kHandoverTime - delay, INT64_MAX, delay, 0));

    if (scenario.count_duplicates() != 0) {
      EXPECT_NE(scenario.unknown_loss_count, 0U);
    } else if (delay == 0 && first.is_closed && second.kind != Kind::kInterface) {
      EXPECT_EQ(scenario.sent_indexes.size(), scenario.packets.size());
      EXPECT_EQ(scenario.unknown_loss_count, 0U);
    }
  });
}

}  // namespace
}  // namespace trafmat
