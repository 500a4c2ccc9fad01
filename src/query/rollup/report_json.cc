#include "query/rollup/report_json.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <climits>

#include "common/prefix_text.h"
#include "query/answer_json.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr PerAxis<std::string_view> kAxisNames = {"sources", "destinations"};

double convert_to_seconds(UnixMicros duration) { return static_cast<double>(duration) / 1e6; }

json::object make_period_json(TimeRange time) {
  return {{"from", format_time(time.from)}, {"to", format_time(time.to)}};
}

class ReportSerializer {
 public:
  ReportSerializer(const ReportRequest& request, const RollupReport& report, UnixMicros interval)
      : request_(request), report_(report), interval_(interval) {
    RollupTotals totals = report.current.totals;
    totals += report.previous ? report.previous->totals : RollupTotals();
    sampling_rate_ = totals.find_sampling_rate();
  }

  json::object make_report_json() {
    const PeriodReport& period = report_.current;
    json::object output = describe_period(period);
    if (!sampling_rate_) {
      output["mixed_rates"] = true;
    }
    output["sampling_rate"] = sampling_rate_ ? json::value(*sampling_rate_) : nullptr;
    const auto make_p95_json = [&](std::optional<std::uint64_t> value, int factor) {
      return value ? json::value(factor * compute_rate(*value, kRatePeriodMicros)) : nullptr;
    };
    output["p95_packets_per_second"] = make_p95_json(period.p95_period_packets, 1);
    if (has_bytes()) {
      output["weight"] = "bytes";
      output["p95_bits_per_second"] = make_p95_json(period.p95_period_bytes, CHAR_BIT);
    }
    json::object exactness;
    for (const Axis axis : kAxes) {
      const std::string name = fmt::format("top_{}", kAxisNames[axis]);
      const TopValues top = select_top_values(period.rankings[axis], request_.top_count);
      json::array& entries = output[name].emplace_array();
      for (const BoundedValue& entry : top.entries) {
        entries.emplace_back(make_entry_json(entry));
      }
      exactness[name] = top.is_exact && is_complete(period);
    }
    output["is_exact"] = std::move(exactness);
    const QueryOptions options{.group_prefix_length = request_.prefix_length,
                               .weight = request_.weight};
    output["peaks"] =
        request_.feeds
            ? json::value()
            : make_peaks_json(
                  period.peaks.get_grouped_peaks(request_.prefix_length, request_.weight), options);
    if (report_.previous) {
      output["compare"] = make_comparison_json(*report_.previous);
    }
    output["feeds"] = make_feeds_json();
    output["steps"] = make_steps_json();
    return output;
  }

 private:
  static bool is_complete(const PeriodReport& period) {
    return period.lost_periods.empty() && period.pending_feeds.empty();
  }

  // Counts are in samples if the rate is common, and otherwise of the traffic that they represent.
  [[nodiscard]] std::uint64_t convert_count(std::uint64_t represented_value) const {
    return represented_value / sampling_rate_.value_or(1);
  }

  [[nodiscard]] bool has_bytes() const { return request_.weight == Weight::kBytes; }

  [[nodiscard]] double compute_rate(std::uint64_t represented_value, UnixMicros duration) const {
    return duration == 0 ? 0
                         : static_cast<double>(convert_count(represented_value)) /
                               convert_to_seconds(duration);
  }

  [[nodiscard]] json::object make_step_json(TimeRange time, std::uint64_t packets,
                                            std::uint64_t bytes) const {
    json::object output = make_period_json(time);
    output["valid_packets"] = convert_count(packets);
    output["packets_per_second"] = compute_rate(packets, time.to - time.from);
    if (has_bytes()) {
      output["valid_bytes"] = convert_count(bytes);
      output["bits_per_second"] = CHAR_BIT * compute_rate(bytes, time.to - time.from);
    }
    return output;
  }

  void append_represented_json(const RollupTotals& totals, json::object& output) const {
    output["represented_packets"] = totals.represented_packets;
    if (has_bytes()) {
      output["represented_bytes"] = totals.represented_bytes;
    }
  }

  [[nodiscard]] json::object make_entry_json(const BoundedValue& entry) const {
    return {{"address", format_prefix({entry.address, request_.prefix_length})},
            {"value", convert_count(entry.value)},
            {"max_error", convert_count(entry.max_error)}};
  }

  // Lost and skipped packets are counted in samples, so they are null unless `counts_samples`.
  static void append_loss_json(const RollupTotals& totals, bool counts_samples,
                               json::object& output) {
    const PacketLoss& loss = totals.loss;
    output["lost_packets"] =
        counts_samples || loss.packet_count == 0 ? json::value(loss.packet_count) : nullptr;
    output["unknown_losses"] = loss.unknown_loss_count;
    output["unobserved_seconds"] = loss.get_unobserved_seconds();
    append_skipped_json({totals.skipped}, counts_samples, output);
  }

  [[nodiscard]] json::object describe_period(const PeriodReport& period) const {
    json::object output = make_step_json(period.time, period.totals.represented_packets,
                                         period.totals.represented_bytes);
    if (sampling_rate_ != 1) {
      append_represented_json(period.totals, output);
    }
    append_loss_json(period.totals, sampling_rate_.has_value(), output);
    output["skipped_seconds"] = convert_to_seconds(
        static_cast<UnixMicros>(
            period.peaks.get_grouped_peaks(32, Weight::kPackets).skipped_cut_count) *
        interval_);
    output["unranked_packets"] = convert_count(period.totals.get_unranked_packets());
    json::array& lost_periods = output["lost_periods"].emplace_array();
    for (const TimeRange time : period.lost_periods) {
      lost_periods.emplace_back(make_period_json(time));
    }
    output["pending_feeds"] = json::array(period.pending_feeds.begin(), period.pending_feeds.end());
    return output;
  }

  [[nodiscard]] json::array make_feeds_json() const {
    std::map<FeedId, RollupTotals> feeds = report_.current.feeds;
    for (const FeedId feed : request_.feeds.value_or(std::vector<FeedId>())) {
      feeds.try_emplace(feed);
    }
    json::array output;
    for (const auto& [feed, totals] : feeds) {
      const std::optional<std::uint32_t> rate = totals.find_sampling_rate();
      json::object entry{{"feed", feed},
                         {"valid_packets", totals.valid_packets},
                         {"sampling_rate", rate ? json::value(*rate) : nullptr}};
      if (has_bytes()) {
        entry["valid_bytes"] = totals.valid_bytes;
      }
      if (rate != 1) {
        append_represented_json(totals, entry);
      }
      append_loss_json(totals, rate.has_value(), entry);
      output.emplace_back(std::move(entry));
    }
    return output;
  }

  [[nodiscard]] json::array make_steps_json() const {
    const PeriodReport& period = report_.current;
    json::array output;
    for (std::size_t index = 0; index < period.steps.size(); ++index) {
      output.emplace_back(make_step_json({period.step_times[index], period.step_times[index + 1]},
                                         period.steps[index].packets, period.steps[index].bytes));
    }
    return output;
  }

  [[nodiscard]] json::object make_comparison_json(const PeriodReport& previous) const {
    const PeriodReport& current = report_.current;
    json::object output = describe_period(previous);
    const bool is_covered =
        previous.time.to - previous.time.from == current.time.to - current.time.from;
    output["is_covered"] = is_covered;
    json::object exactness;
    for (const bool is_rise : {true, false}) {
      for (const Axis axis : kAxes) {
        const BoundedRanking& now = current.rankings[axis];
        const BoundedRanking& before = previous.rankings[axis];
        const TopValues top = select_top_values(
            is_rise ? subtract_ranking(now, before) : subtract_ranking(before, now),
            request_.top_count);
        const std::string name =
            fmt::format("{}_{}", is_rise ? "rising" : "falling", kAxisNames[axis]);
        json::array& entries = output[name].emplace_array();
        for (const BoundedValue& change : top.entries) {
          json::object entry = make_entry_json(change);
          entry["current"] = convert_count(now.find_value(change.address).value);
          entry["previous"] = convert_count(before.find_value(change.address).value);
          entries.emplace_back(std::move(entry));
        }
        exactness[name] =
            top.is_exact && is_covered && is_complete(current) && is_complete(previous);
      }
    }
    output["is_exact"] = std::move(exactness);
    return output;
  }

  const ReportRequest& request_;
  const RollupReport& report_;
  UnixMicros interval_;
  std::optional<std::uint32_t> sampling_rate_;
};

}  // namespace

std::string serialize_report(const ReportRequest& request, const RollupReport& report,
                             UnixMicros interval) {
  return json::serialize(ReportSerializer(request, report, interval).make_report_json());
}

}  // namespace trafmat
