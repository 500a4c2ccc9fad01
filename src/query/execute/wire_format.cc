#include "query/execute/wire_format.h"

#include <algorithm>
#include <utility>

#include "query/execute/shard_group.h"
#include "query/execute/totals_format.h"

namespace trafmat {
namespace {

using WirePrefixes = google::protobuf::RepeatedPtrField<wire::EvaluationOptions::Prefix>;
using WireTotalsList = wire::EvaluationScanResponse::TotalsList;
using WireEntries = wire::EvaluationReduceResponse::Entries;

Status check_field(bool is_valid, std::string_view field_name) {
  if (!is_valid) {
    return make_error(ErrorCode::kInvalidArgument, "evaluation message has an invalid field: {}",
                      field_name);
  }
  return {};
}

void encode_prefixes(const std::vector<AddressPrefix>& prefixes, WirePrefixes& output) {
  for (const AddressPrefix prefix : prefixes) {
    wire::EvaluationOptions::Prefix& message = *output.Add();
    message.set_address(prefix.address);
    message.set_length(prefix.length);
  }
}

std::vector<AddressPrefix> decode_prefixes(const WirePrefixes& messages) {
  std::vector<AddressPrefix> prefixes;
  for (const auto& message : messages) {
    prefixes.push_back({message.address(), message.length()});
  }
  return prefixes;
}

void encode_filter(const AddressFilter& filter, wire::EvaluationOptions::Filter& output) {
  encode_prefixes(filter.included, *output.mutable_included());
  encode_prefixes(filter.excluded, *output.mutable_excluded());
}

AddressFilter decode_filter(const wire::EvaluationOptions::Filter& message) {
  return {decode_prefixes(message.included()), decode_prefixes(message.excluded())};
}

void encode_totals_list(const std::vector<KeyedTotals>& entries, WireTotalsList& output) {
  for (const auto& [key, totals] : entries) {
    output.add_keys(key);
    output.add_packets(totals.packets);
    output.add_degrees(totals.degree);
  }
}

Result<std::vector<KeyedTotals>> decode_totals_list(const WireTotalsList& message,
                                                    std::uint32_t max_key) {
  const int size = message.keys_size();
  TRAFMAT_TRY(check_field(message.packets_size() == size && message.degrees_size() == size &&
                              (size == 0 || std::ranges::max(message.keys()) <= max_key),
                          "keys"));
  std::vector<KeyedTotals> entries(size);
  for (int index = 0; index < size; ++index) {
    entries[index] = {message.keys(index), {message.packets(index), message.degrees(index)}};
  }
  return entries;
}

void encode_entries(const TopSelector& selector, WireEntries& output) {
  for (const auto [address, value] : selector.get_entries()) {
    output.add_addresses(address);
    output.add_values(value);
  }
}

Status decode_entries(const WireEntries& message, TopSelector& output) {
  TRAFMAT_TRY(check_field(message.addresses_size() == message.values_size(), "values"));
  for (int index = 0; index < message.addresses_size(); ++index) {
    output.offer_entry({message.addresses(index), message.values(index)});
  }
  return {};
}

Result<AddressRangeSet> decode_ranges(const wire::EvaluationRound::Ranges& message) {
  TRAFMAT_TRY(
      check_field(message.ends_size() % 2 == 0 && std::ranges::is_sorted(message.ends()), "ends"));
  std::vector<AddressRange> ranges;
  for (int index = 0; index < message.ends_size(); index += 2) {
    ranges.push_back({message.ends(index), message.ends(index + 1)});
  }
  return AddressRangeSet(std::move(ranges));
}

}  // namespace

Priority decode_evaluation_priority(std::uint32_t value) {
  return static_cast<Priority>(
      std::min(value, static_cast<std::uint32_t>(Priority::kBackgroundQuery)));
}

wire::EvaluationOptions encode_query_options(const QueryOptions& options) {
  wire::EvaluationOptions message;
  message.set_top_count(options.top_count);
  message.set_count_unique_addresses(options.count_unique_addresses);
  message.set_group_prefix_length(options.group_prefix_length);
  message.set_weighs_bytes(options.weight == Weight::kBytes);
  encode_filter(options.source_filter, *message.mutable_source_filter());
  encode_filter(options.destination_filter, *message.mutable_destination_filter());
  return message;
}

Result<QueryOptions> decode_query_options(const wire::EvaluationOptions& message) {
  QueryOptions options{.top_count = message.top_count(),
                       .count_unique_addresses = message.count_unique_addresses(),
                       .group_prefix_length = message.group_prefix_length(),
                       .source_filter = decode_filter(message.source_filter()),
                       .destination_filter = decode_filter(message.destination_filter()),
                       .weight = message.weighs_bytes() ? Weight::kBytes : Weight::kPackets};
  TRAFMAT_TRY(validate_query_options(options));
  return options;
}

wire::EvaluationScanResponse encode_shard_report(const ShardReport& report) {
  wire::EvaluationScanResponse message;
  message.set_unfiltered_packet_count(report.unfiltered_packet_count);
  message.set_packet_count(report.links.packet_count);
  message.set_link_count(report.links.link_count);
  message.set_max_link_packets(report.links.max_link_packets);
  message.set_max_round_entry_count(report.max_round_entry_count);
  for (const Axis axis : kAxes) {
    const AxisBounds& bounds = report.bounds[axis];
    wire::EvaluationScanResponse::Bounds& output = *message.add_axes();
    encode_totals_list(bounds.known_addresses, *output.mutable_known_addresses());
    encode_totals_list(bounds.heavy_buckets, *output.mutable_heavy_buckets());
    output.set_exact_count(bounds.exact_count);
    output.mutable_absent_addresses()->Assign(bounds.absent_addresses.begin(),
                                              bounds.absent_addresses.end());
    output.set_bucket_bits(bounds.bucket_bits);
    output.set_residual_packets(bounds.residual_bound.packets);
    output.set_residual_degree(bounds.residual_bound.degree);
    output.set_dominant_link_count(report.dominant_link_counts[axis]);
  }
  return message;
}

Result<ShardReport> decode_shard_report(const wire::EvaluationScanResponse& message) {
  TRAFMAT_TRY(check_field(message.axes_size() == kAxes.size(), "axes"));
  TRAFMAT_TRY(check_field(message.max_round_entry_count() > 0, "max_round_entry_count"));
  ShardReport report{
      .unfiltered_packet_count = message.unfiltered_packet_count(),
      .links = {message.packet_count(), message.link_count(), message.max_link_packets()},
      .max_round_entry_count = message.max_round_entry_count()};
  for (const Axis axis : kAxes) {
    const wire::EvaluationScanResponse::Bounds& input = message.axes(axis);
    AxisBounds& bounds = report.bounds[axis];
    bounds.bucket_bits = input.bucket_bits();
    bounds.residual_bound = {input.residual_packets(), input.residual_degree()};
    report.dominant_link_counts[axis] = input.dominant_link_count();
    TRAFMAT_TRY(
        check_field(bounds.bucket_bits >= kMinBucketBits && bounds.bucket_bits <= kMaxBucketBits,
                    "bucket_bits"));
    TRAFMAT_ASSIGN(bounds.known_addresses, decode_totals_list(input.known_addresses(), UINT32_MAX));
    TRAFMAT_ASSIGN(bounds.heavy_buckets,
                   decode_totals_list(input.heavy_buckets(), (1U << bounds.bucket_bits) - 1));
    bounds.exact_count = input.exact_count();
    TRAFMAT_TRY(check_field(bounds.exact_count <= bounds.known_addresses.size(), "exact_count"));
    bounds.absent_addresses.assign(input.absent_addresses().begin(),
                                   input.absent_addresses().end());
  }
  return report;
}

wire::EvaluationRound encode_exchange_round(const ExchangeRound& round) {
  wire::EvaluationRound message;
  for (const AddressRangeSet& hashes : round.selected_hashes) {
    wire::EvaluationRound::Ranges& output = *message.add_axes();
    for (const AddressRange range : hashes.get_ranges()) {
      output.add_ends(range.first);
      output.add_ends(range.last);
    }
  }
  message.mutable_partition_boundaries()->Add(round.partition_boundaries.begin(),
                                              round.partition_boundaries.end());
  message.set_entries_per_link(round.entries_per_link);
  if (round.combined_round) {
    *message.mutable_combined_round() = encode_exchange_round(*round.combined_round);
  }
  return message;
}

Result<ExchangeRound> decode_exchange_round(const wire::EvaluationRound& message) {
  ExchangeRound round{.partition_boundaries = {message.partition_boundaries().begin(),
                                               message.partition_boundaries().end()},
                      .entries_per_link = message.entries_per_link()};
  const std::vector<std::uint32_t>& boundaries = round.partition_boundaries;
  TRAFMAT_TRY(check_field(message.axes_size() == kAxes.size(), "axes"));
  TRAFMAT_TRY(check_field(round.entries_per_link >= 0, "entries_per_link"));
  TRAFMAT_TRY(check_field(boundaries.size() >= 2 && std::ranges::is_sorted(boundaries) &&
                              boundaries.back() <= kTotalsPartitionCount,
                          "partition_boundaries"));
  for (const Axis axis : kAxes) {
    TRAFMAT_ASSIGN(const AddressRangeSet hashes, decode_ranges(message.axes(axis)));
    round.selected_hashes[axis] =
        restrict_to_partitions(hashes, axis, boundaries.front(), boundaries.back());
  }
  if (message.has_combined_round()) {
    TRAFMAT_ASSIGN(ExchangeRound combined, decode_exchange_round(message.combined_round()));
    round.combined_round = std::make_shared<const ExchangeRound>(std::move(combined));
  }
  return round;
}

wire::EvaluationReduceResponse encode_rankers(const Rankers& rankers) {
  wire::EvaluationReduceResponse message;
  for (const AxisRanker& ranker : rankers) {
    wire::EvaluationReduceResponse::Rankings& output = *message.add_axes();
    encode_entries(ranker.by_packets, *output.mutable_by_packets());
    encode_entries(ranker.by_degree, *output.mutable_by_degree());
    output.set_address_count(ranker.address_count);
  }
  return message;
}

Result<Rankers> decode_rankers(const wire::EvaluationReduceResponse& message,
                               std::uint32_t top_count) {
  TRAFMAT_TRY(check_field(message.axes_size() == kAxes.size(), "axes"));
  Rankers rankers = make_rankers(top_count);
  for (const Axis axis : kAxes) {
    TRAFMAT_TRY(decode_entries(message.axes(axis).by_packets(), rankers[axis].by_packets));
    TRAFMAT_TRY(decode_entries(message.axes(axis).by_degree(), rankers[axis].by_degree));
    rankers[axis].address_count = message.axes(axis).address_count();
  }
  return rankers;
}

}  // namespace trafmat
