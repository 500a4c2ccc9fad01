#include "query/labels/label_evaluator.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <utility>

#include "layers/layer_source.h"
#include "query/execute/evaluator.h"
#include "query/execute/wire_format.h"
#include "query/explore/shard_messages.h"
#include "query/labels/label_answers.h"

namespace trafmat {
namespace {

constexpr RpcMethod<wire::LabelScanRequest, wire::LabelScanResponse> kLabelScanMethod{
    "labels.scan", TrafficClass::kBulk};

// The text of a matrix may take this fraction of the budget, at this size per pair.
constexpr std::size_t kMatrixShareDivisor = 8;
constexpr std::size_t kBytesPerPair = 128;
// Of a cell that is not empty, in a serialized and in a parsed LabelScanResponse.
constexpr std::size_t kSerializedCellBytes = 16;
constexpr std::size_t kParsedCellBytes = 56;
constexpr Duration kMemoryTimeout = std::chrono::seconds(10);

std::size_t count_nonempty_cells(const LabelScan& scan) {
  return std::ranges::count_if(scan.cells,
                               [](const LabelCell& cell) { return cell.link_count > 0; });
}

std::size_t get_max_pair_count(const MemoryBudget& memory) {
  return memory.get_limit_bytes() / kMatrixShareDivisor / kBytesPerPair;
}

Status check_pair_count(const LabelScan& scan, const MemoryBudget& memory) {
  if (const std::size_t pair_count = count_nonempty_cells(scan);
      pair_count > get_max_pair_count(memory)) {
    return make_error(ErrorCode::kTooLarge,
                      "the matrix has at least {} pairs, but memory_limit allows {}; reduce top",
                      pair_count, get_max_pair_count(memory));
  }
  return {};
}

wire::LabelScanResponse encode_scan(const LabelScan& scan) {
  wire::LabelScanResponse response;
  response.set_scanned_packet_count(scan.scanned_packet_count);
  response.set_measured_packet_count(scan.measured_packet_count);
  response.set_max_link_packets(scan.max_link_packets);
  for (std::uint32_t index = 0; index < scan.cells.size(); ++index) {
    if (const LabelCell& cell = scan.cells[index]; cell.link_count > 0) {
      response.add_cells(index);
      response.add_packet_counts(cell.packet_count);
      response.add_link_counts(cell.link_count);
      response.add_byte_counts(cell.byte_count);
    }
  }
  return response;
}

Status add_scan(const wire::LabelScanResponse& response, LabelScan& sum) {
  const int size = response.cells_size();
  if (response.packet_counts_size() != size || response.link_counts_size() != size ||
      response.byte_counts_size() != size ||
      (size > 0 && std::ranges::max(response.cells()) >= sum.cells.size())) {
    return Error{ErrorCode::kInternal, "a LabelScanResponse has invalid cells"};
  }
  sum.scanned_packet_count += response.scanned_packet_count();
  sum.measured_packet_count += response.measured_packet_count();
  sum.max_link_packets = std::max(sum.max_link_packets, response.max_link_packets());
  for (int index = 0; index < size; ++index) {
    sum.cells[response.cells(index)] +=
        {response.packet_counts(index), response.link_counts(index), response.byte_counts(index)};
  }
  return {};
}

Result<LabelScanOptions> decode_options(const wire::LabelScanRequest& request,
                                        const LabelTable& table) {
  TRAFMAT_ASSIGN(const QueryOptions filters, decode_query_options(request.options()));
  LabelScanOptions options{{filters.source_filter, filters.destination_filter},
                           request.sums_bytes()};
  if (!request.counts_pairs()) {
    return options;
  }
  options.pair_labels = {
      {{request.source_labels().begin(), request.source_labels().end()},
       {request.destination_labels().begin(), request.destination_labels().end()}}};
  for (const std::vector<std::uint32_t>& labels : *options.pair_labels) {
    if (labels.size() > kMaxMatrixLabelCount ||
        (!labels.empty() && std::ranges::max(labels) >= table.get_labels().size())) {
      return Error{ErrorCode::kInvalidArgument, "a LabelScanRequest has invalid labels"};
    }
  }
  return options;
}

}  // namespace

LabelEvaluator::LabelEvaluator(JobContext context, ClusterView& cluster, LayerSource& layers,
                               Evaluator& evaluator, LabelStore& tables)
    : context_(context),
      cluster_(cluster),
      layers_(layers),
      evaluator_(evaluator),
      tables_(tables) {
  cluster.get_rpc_server().register_handler(kLabelScanMethod, [this](auto request) {
    return scan_local_shard(std::move(request.message));
  });
}

Task<RpcResult<wire::LabelScanResponse>> LabelEvaluator::scan_local_shard(
    wire::LabelScanRequest request) {
  const JobContext context = adopt_work_priority(context_);
  TRAFMAT_CO_ASSIGN(const LabelTablePtr table, co_await tables_.load_table(request.version()));
  TRAFMAT_CO_ASSIGN(const LabelScanOptions options, decode_options(request, *table));
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.shard().tiles()));
  TRAFMAT_CO_ASSIGN(
      std::vector<LayerPtr> layers,
      co_await layers_.acquire_layers(from_wire(request.shard().cut()), tiles, context.priority));
  TRAFMAT_CO_ASSIGN(const LabelScan scan,
                    co_await scan_labels(std::move(layers), table, options, context));
  co_return co_await context.workers.run(
      context.priority, [&]() -> RpcResult<wire::LabelScanResponse> {
        TRAFMAT_TRY(options.pair_labels ? check_pair_count(scan, context.memory) : Status{});
        return encode_scan(scan);
      });
}

std::size_t LabelEvaluator::estimate_sum_bytes(const LabelQuery& query, std::size_t cell_count,
                                               const LabelScanOptions& options) const {
  const std::size_t shard_cell_count =
      std::min(cell_count, options.pair_labels ? get_max_pair_count(context_.memory) : SIZE_MAX);
  // Each packet fills at most one cell per axis.
  const std::size_t received_cell_count =
      std::min(shard_cell_count * cluster_.get_placement()->nodes.size(),
               kAxes.size() * count_packets(query.cut));
  return std::min((received_cell_count * kSerializedCellBytes) +
                      (shard_cell_count * kParsedCellBytes) + (cell_count * sizeof(LabelCell)),
                  context_.memory.get_limit_bytes() / 3);
}

Task<Result<LabelScan>> LabelEvaluator::scan_shards(const LabelQuery& query, std::size_t cell_count,
                                                    const LabelScanOptions& options) {
  const JobContext context = adopt_work_priority(context_);
  wire::LabelScanRequest request;
  request.set_version(query.version);
  *request.mutable_options() = encode_query_options(query.options);
  request.set_sums_bytes(options.sums_bytes);
  if (options.pair_labels) {
    const auto& [sources, destinations] = *options.pair_labels;
    request.set_counts_pairs(true);
    request.mutable_source_labels()->Add(sources.begin(), sources.end());
    request.mutable_destination_labels()->Add(destinations.begin(), destinations.end());
  }
  CutShards shards(cluster_, layers_, query.cut, context);
  TRAFMAT_CO_ASSIGN(MemoryReservation reservation,
                    co_await context.memory.reserve(estimate_sum_bytes(query, cell_count, options),
                                                    kMemoryTimeout));
  TRAFMAT_CO_ASSIGN(std::vector<RpcPayload> payloads,
                    co_await request_shard_payloads(shards, kLabelScanMethod, std::move(request)));
  const auto sum_responses = [&]() -> Result<LabelScan> {
    LabelScan sum{.cells = std::vector<LabelCell>(cell_count),
                  .reservation = std::move(reservation)};
    for (RpcPayload& payload : payloads) {
      TRAFMAT_ASSIGN(const auto response,
                     parse_payload<wire::LabelScanResponse>(std::move(payload)));
      TRAFMAT_TRY(add_scan(response.message, sum));
    }
    return sum;
  };
  TRAFMAT_CO_ASSIGN(LabelScan scan, co_await context.workers.run(context.priority, sum_responses));
  scan.reservation.shrink_to(cell_count * sizeof(LabelCell));
  TRAFMAT_CO_TRY(shards.check_packet_count(scan.scanned_packet_count));
  co_return scan;
}

Task<Result<SharedBytes>> LabelEvaluator::evaluate_query(LabelQuery query) {
  const JobContext context = adopt_work_priority(context_);
  const Weight weight = query.options.weight;
  TRAFMAT_CO_ASSIGN(LabelTablePtr table, co_await tables_.load_table(query.version));
  LabelScanOptions options{.sums_bytes = weight == Weight::kBytes};
  // The shards may need the table's memory for another table, so it is loaded again after a scan.
  const auto scan_and_load_table = [&]() -> Task<Result<LabelScan>> {
    const std::size_t cell_count = options.count_cells(*std::exchange(table, nullptr));
    TRAFMAT_CO_ASSIGN(LabelScan scan, co_await tables_.run_coordinator(
                                          estimate_sum_bytes(query, cell_count, options),
                                          scan_shards(query, cell_count, options)));
    TRAFMAT_CO_ASSIGN(table, co_await tables_.load_table(query.version));
    co_return scan;
  };
  TRAFMAT_CO_ASSIGN(LabelScan scan, co_await scan_and_load_table());
  if (options.sums_bytes && !scan.has_bytes()) {
    // That error names the feeds without lengths.
    TRAFMAT_CO_TRY(co_await evaluator_.evaluate(query.cut, {.weight = weight}, context.priority));
    co_return Error{ErrorCode::kInternal, "the lengths of the cut's packets are incomplete"};
  }
  boost::json::object fields{{"group", query.name}, {"label_version", query.version}};
  if (!query.is_matrix) {
    co_return co_await context.workers.run(context.priority, [&] {
      append_label_summary_json(scan, *table, query.options, fields);
      return SharedBytes::from_string(boost::json::serialize(fields));
    });
  }
  PerAxis<std::vector<std::uint32_t>> labels;
  for (const Axis axis : kAxes) {
    labels[axis] = rank_labels(scan, axis, get_weight_member(weight), query.options.top_count);
    boost::json::array& names =
        fields[axis == kSourceAxis ? "sources" : "destinations"].emplace_array();
    for (const std::uint32_t label : labels[axis]) {
      names.emplace_back(table->get_labels()[label]);
    }
  }
  options = {.sums_bytes = true, .pair_labels = labels};
  scan = {};
  TRAFMAT_CO_ASSIGN(scan, co_await scan_and_load_table());
  TRAFMAT_CO_TRY(check_pair_count(scan, context.memory));
  // The text is copied once.
  TRAFMAT_CO_ASSIGN(const MemoryReservation text_reservation,
                    co_await context.memory.reserve(2 * count_nonempty_cells(scan) * kBytesPerPair,
                                                    kMemoryTimeout));
  co_return co_await context.workers.run(context.priority, [&] {
    std::string text = boost::json::serialize(fields);
    text.pop_back();
    return SharedBytes::from_string(
        text + ",\"pairs\":" + serialize_label_pairs(scan, *table, labels, weight) + "}");
  });
}

}  // namespace trafmat
