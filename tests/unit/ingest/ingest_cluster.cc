#include "unit/ingest/ingest_cluster.h"

#include "block/frame/frame_part.h"
#include "capture/status_counts.h"
#include "feed_protocol/raw_frame.h"
#include "ingest/feed_checkpoint.h"
#include "protocol/checkpoint_totals.h"
#include "storage/parts/part_receiver.h"
#include "support/log_cluster.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

using LinkCounts = std::map<LinkKey, std::uint64_t>;

struct IngestNode {
  IngestNode(TestNode& node, const AnonymizationKey& key, IngestThrottle throttle,
             const std::atomic<UnixMicros>& start_time)
      : log(node, {}, {.reserve_bytes = 0}),
        receiver(node.context, node.view, *log.parts),
        ingest(node.context, key, node.view, *log.logs, std::move(throttle),
               [&start_time](FeedId) -> Task<Result<UnixMicros>> { co_return start_time.load(); }) {
  }

  LogNode log;
  PartReceiver receiver;
  IngestService ingest;
};

std::vector<LayerPtr> decode_record(TestNode& node, const LogRecord& record) {
  const OffsetRange valid = record.metadata.valid;
  if (!is_manifest_record(record.payload.span())) {
    return decode_frame(FrameView::parse(record.payload.span()).value(), valid).value();
  }
  const auto manifest =
      std::make_shared<const Manifest>(parse_manifest_record(record.payload.span()).value());
  PartService& parts = *node.get_services<IngestNode>().log.parts;
  std::vector<LayerPtr> layers;
  for (std::uint32_t index = 0; index < manifest->grouping.data_part_count; ++index) {
    const SharedBytes part = node.run_blocking(parts.read_part(manifest, index)).value();
    std::ranges::copy(decode_part(PartView::parse(part.span()).value(), valid).value(),
                      std::back_inserter(layers));
  }
  return layers;
}

LinkCounts sum_records(TestNode& node, const std::vector<LogRecord>& records) {
  LinkCounts links;
  for (const LogRecord& record : records) {
    for (const LayerPtr& layer : decode_record(node, record)) {
      for (const LayerChunk& chunk : layer->get_chunks()) {
        for (std::size_t index = 0; index < chunk.links.size; ++index) {
          links[chunk.links.keys[index]] += chunk.links.counts[index];
        }
      }
    }
  }
  return links;
}

LinkCounts sum_headers(HeaderSpan headers, const AnonymizationKey& key) {
  std::vector<LinkKey> keys;
  for (const PacketHeader& header : headers) {
    if (header.status == 0) {
      keys.push_back(make_link_key(header.source, header.destination));
    }
  }
  CryptoPan(key).anonymize_links(keys);
  LinkCounts links;
  for (const LinkKey link : keys) {
    ++links[link];
  }
  return links;
}

}  // namespace

SharedBytes make_batch(OffsetRange sequences, std::uint64_t seed) {
  ByteBuffer buffer(sequences.size() * sizeof(PacketHeader));
  TrafficGenerator(seed, 0).generate_headers(
      sequences.begin, {reinterpret_cast<PacketHeader*>(buffer.data()), sequences.size()});
  return std::move(buffer).share();
}

IngestCluster::IngestCluster(std::uint32_t node_count)
    : cluster(
          {.node_count = node_count,
           .key_fingerprint = compute_key_fingerprint(key),
           .create_services =
               [this](TestNode& node) {
                 return std::make_shared<IngestNode>(
                     node, key,
                     [this](FeedId, std::uint64_t) {
                       ++credit_request_count;
                       return has_credit.load();
                     },
                     feed_start_time);
               },
           .start_services = [](TestNode& node) { node.get_services<IngestNode>().log.start(); }}) {
  const PlacementPtr placement = cluster.wait_until_converged();
  for (const NodeInfo& node : placement->nodes) {
    cluster_file_.nodes.push_back({.id = node.id, .rpc_address = node.rpc_address});
  }
  expect_log_contents(0);  // Waits for the first takeover.
}

std::unique_ptr<RawBatchPipeline> IngestCluster::make_pipeline(NodeId node) {
  return cluster.get_node(node).get_services<IngestNode>().ingest.make_raw_pipeline();
}

Result<CollectorClient*> IngestCluster::add_client(const AnonymizationKey* writer_key) {
  ClusterFile file = cluster_file_;
  if (writer_key != nullptr) {
    file.key_file = directory_.get_path() / std::to_string(clients_.size());
    TRAFMAT_TRY(create_key_file(file.key_file, *writer_key));
  }
  TRAFMAT_ASSIGN(clients_.emplace_back(), CollectorClient::create(context, file));
  return clients_.back().get();
}

Result<std::unique_ptr<FeedWriter>> IngestCluster::open_writer(const AnonymizationKey* writer_key,
                                                               FeedWriterConfig config) {
  TRAFMAT_ASSIGN(CollectorClient* const client, add_client(writer_key));
  return context.runtime.run_blocking(client->open_feed_writer(std::move(config)));
}

Result<std::unique_ptr<SessionWriter>> IngestCluster::start_writer(FeedWriterConfig config) {
  TRAFMAT_ASSIGN(CollectorClient* const client, add_client(&key));
  return client->start_feed_writer(std::move(config), {}, {});
}

Result<LogTail> IngestCluster::read_tail(FeedId feed) {
  TestNode& node = cluster.get_node(find_leader());
  LogService& logs = *node.get_services<IngestNode>().log.logs;
  return node.run_blocking(logs.get_tails({feed}, Consistency::kConfirmed))[0];
}

FeedTotals IngestCluster::read_totals() {
  return CheckpointTotals(read_log().value().back().metadata.checkpoint).get_at_end().value();
}

void IngestCluster::expect_log_contents(std::uint64_t header_count) {
  Result<std::vector<LogRecord>> records;
  ASSERT_TRUE(wait_until([&] { return (records = read_log()).ok(); })) << records.error().message;
  const RecordMetadata last = records->empty() ? RecordMetadata{} : records->back().metadata;
  ASSERT_EQ(last.sequences.end, header_count);

  const SharedBytes headers = make_batch({0, header_count});
  StatusCounts expected_counts{};
  add_status_counts(as_header_span(headers), expected_counts);
  EXPECT_EQ(*parse_status_counts(last.checkpoint), expected_counts);
  EXPECT_TRUE(sum_records(cluster.get_node(find_leader()), *records) ==
              sum_headers(as_header_span(headers), key));
}

std::size_t IngestCluster::count_split_frames() {
  return std::ranges::count_if(read_log().value(), [](const LogRecord& record) {
    return is_manifest_record(record.payload.span());
  });
}

Result<std::vector<LogRecord>> IngestCluster::read_log() {
  TestNode& node = cluster.get_node(find_leader());
  LogService& logs = *node.get_services<IngestNode>().log.logs;
  TRAFMAT_ASSIGN(const LogTail tail, read_tail(0));
  std::vector<LogRecord> records;
  for (OffsetRange rest{0, tail.sequence_end}; !rest.empty();
       rest.begin = records.back().metadata.sequences.end) {
    TRAFMAT_ASSIGN(const auto part,
                   node.run_blocking(logs.read_by_sequence(0, rest, kDefaultReadBytes)));
    records.insert(records.end(), part.begin(), part.end());
  }
  return records;
}

}  // namespace trafmat
