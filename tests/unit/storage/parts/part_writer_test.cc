#include "storage/parts/part_writer.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "block/frame/frame_builder.h"
#include "block/frame/frame_part.h"
#include "block/frame/parity.h"
#include "common/future.h"
#include "common/tile_runs.h"
#include "storage/parts/part_placement.h"
#include "storage/parts/part_wire.h"
#include "storage/parts/receipts.h"
#include "support/test_utilities.h"
#include "workload/traffic_generator.h"

namespace trafmat {
namespace {

Placement make_placement(std::uint32_t node_count) {
  Placement placement;
  for (NodeId id = 0; id < node_count; ++id) {
    placement.nodes.push_back({.id = id, .incarnation = id + 1, .is_up = true});
  }
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    placement.tile_owners.push_back(tile * node_count / kTileCount);
    placement.tile_standbys.push_back((placement.tile_owners.back() + 1 + tile % 8) % node_count);
  }
  return placement;
}

// Node i is on host i mod `host_count`.
Placement assign_hosts(Placement placement, std::uint32_t host_count) {
  for (NodeInfo& node : placement.nodes) {
    node.rpc_address = fmt::format("host{}:{}", node.id % host_count, node.id);
  }
  return placement;
}

PartLayoutPtr make_layout(const Placement& placement) {
  return PartLayout::parse(make_part_layout(std::make_shared<Placement>(placement), 0)).value();
}

wire::PartReceipt make_receipt(NodeId node, const wire::WritePartRequest& request,
                               const SharedBytes& bytes) {
  wire::PartReceipt receipt;
  receipt.set_node(node);
  receipt.set_byte_count(bytes.size());
  receipt.set_checksum(compute_part_checksum(bytes.span()));
  receipt.set_linear_fingerprint(
      std::string(as_string_view(compute_linear_fingerprint(bytes.span()))));
  if (!request.is_parity()) {
    const PartView part = PartView::parse(bytes.span()).value();
    receipt.set_tiles(encode_tile_runs(part.tiles));
    for (const std::uint32_t count : validate_and_decode_part(part).value().slice_packet_counts) {
      receipt.add_slice_packet_counts(count);
    }
  }
  sign_receipt(from_wire(request.id()), request.valid_end(), node + 1, receipt);
  return receipt;
}

// Twelve nodes, of which some refuse writes and some never answer.
class PartWriterTest : public testing::Test {
 protected:
  PartWriterTest() {
    std::vector<PacketHeader> headers(200'000);
    TrafficGenerator(1, 0).generate_headers(0, headers);
    const HeaderSpan batch = headers;
    frame_ =
        FrameBuilder(AnonymizationKey{}).build_frame({}, {&batch, 1}, layout_->get_splitter(), 0);
    tables_ = FrameView::parse(frame_.front().span()).value();
  }
  ~PartWriterTest() override { context_.stop(); }

  Result<wire::FrameReceipts> write_frame() {
    written_nodes_.clear();
    return context_.runtime.run_blocking(
        run_on(executor_, writer_.write_parts(layout_, std::span(frame_).subspan(1))));
  }

  Task<RpcResult<wire::PartReceipt>> answer_write(NodeId node, wire::WritePartRequest request,
                                                  SharedBytes bytes) {
    written_nodes_.insert(node);
    if (silent_nodes_.contains(node)) {
      co_await sleep_for(std::chrono::hours(1));
    }
    if (refusing_nodes_.contains(node)) {
      co_return make_error(ErrorCode::kDiskFull, "injected failure");
    }
    wire::PartReceipt receipt = make_receipt(node, request, bytes);
    if (nearly_full_node_) {
      receipt.set_is_nearly_full(node == nearly_full_node_);
      receipt.set_usable_bytes(node == nearly_full_node_ ? 1 : 100);
    }
    co_return receipt;
  }

  void expect_refused(const wire::FrameReceipts& receipts, const std::string& reason) {
    const Result<Manifest> manifest = build_manifest(0, tables_, receipts);
    ASSERT_FALSE(manifest.ok());
    EXPECT_THAT(manifest.error().message, testing::HasSubstr(reason));
  }

  ServiceContext context_{1, 1, SIZE_MAX};
  const Executor executor_ = context_.runtime.get_next_executor();
  Placement placement_ = make_placement(12);
  const PartLayoutPtr layout_ = make_layout(placement_);
  Attachments frame_;
  FrameView tables_;
  std::set<NodeId> refusing_nodes_;
  std::set<NodeId> silent_nodes_;
  std::optional<NodeId> nearly_full_node_;
  std::set<NodeId> written_nodes_;
  PartWriter writer_{context_, 0,
                     [this](const PartNode& node, const auto& request, const CallOptions& options) {
                       return answer_write(node.id, request, options.attachments[0]);
                     }};
};

TEST_F(PartWriterTest, ManifestRecordNamesTheOwnerOfEachDataPart) {
  const Manifest manifest = build_manifest(0, tables_, write_frame().value()).value();
  EXPECT_EQ(manifest.grouping, (PartGrouping{12, 2}));
  for (const ManifestEntry& part : std::span(manifest.parts).first(12)) {
    EXPECT_EQ(part.tiles, placement_.get_owned_tiles(part.node));
  }
  const SharedBytes record = encode_manifest_record(manifest, frame_.front().span());
  EXPECT_TRUE(parse_manifest_record(record.span()).value() == manifest);
  EXPECT_EQ(parse_record_tables(record.span())->batches, tables_.batches);
  for (std::size_t size = 1; size < record.size(); ++size) {
    EXPECT_EQ(parse_manifest_record(record.span().first(size)).error().code, ErrorCode::kCorrupt);
  }
}

TEST_F(PartWriterTest, EachNodeSharesGroupsWithAllOthers) {
  std::set<NodeId> partners;
  for (int frame = 0; frame < 64; ++frame) {
    const Manifest manifest = build_manifest(0, tables_, write_frame().value()).value();
    const auto own_index = static_cast<std::uint32_t>(
        std::ranges::find(manifest.parts, 0U, &ManifestEntry::node) - manifest.parts.begin());
    for (std::uint32_t index = 0; index < manifest.grouping.data_part_count; ++index) {
      if (manifest.grouping.get_group(index) == manifest.grouping.get_group(own_index)) {
        partners.insert(manifest.parts[index].node);
      }
    }
  }
  EXPECT_EQ(partners.size(), 12U);
}

TEST_F(PartWriterTest, LateAndRefusedPartsAreWrittenElsewhere) {
  silent_nodes_ = {1, 3, 5};
  refusing_nodes_ = {7, 8, 9};
  const Manifest manifest = build_manifest(0, tables_, write_frame().value()).value();
  for (const ManifestEntry& part : manifest.parts) {
    EXPECT_FALSE(silent_nodes_.contains(part.node) || refusing_nodes_.contains(part.node));
  }
  // A node gets no part while it owes an answer.
  const wire::FrameReceipts receipts = write_frame().value();
  EXPECT_THAT(written_nodes_, testing::Each(testing::Not(testing::AnyOf(1, 3, 5))));
  // The leader still learns that it is late.
  for (const NodeId node : silent_nodes_) {
    EXPECT_GT(receipts.delay_seconds().at(node), to_seconds(kPartHedgeDelay));
  }
}

TEST_F(PartWriterTest, LatePartGoesToAStandbyOfItsTiles) {
  silent_nodes_ = {1};
  // The second frame, and those after it, are not sent to the late node at all.
  for (int frame = 0; frame < 20; ++frame) {
    const Manifest manifest = build_manifest(0, tables_, write_frame().value()).value();
    const auto part =
        std::ranges::find(manifest.parts, placement_.get_owned_tiles(1), &ManifestEntry::tiles);
    const std::uint32_t group = manifest.grouping.get_group(part - manifest.parts.begin());
    std::map<NodeId, TileSet> standbys = placement_.split_by_standby(part->tiles);
    const bool is_on_standby = standbys.contains(part->node);
    for (const std::uint32_t index : manifest.grouping.list_members(group)) {
      standbys.erase(manifest.parts[index].node);
    }
    EXPECT_TRUE(is_on_standby || standbys.empty());
  }
}

TEST_F(PartWriterTest, LatePartIsWrittenElsewhereAlthoughTheBudgetIsSpent) {
  RetryBudget& budget = context_.peer_health.get_budget(PeerService::kPartWrite);
  while (budget.try_spend()) {
  }
  silent_nodes_ = {1};
  const wire::FrameReceipts receipts = write_frame().value();
  EXPECT_OK(build_manifest(0, tables_, receipts));
  EXPECT_GT(receipts.delay_seconds().at(1), to_seconds(kMaxPartDelay));
}

TEST_F(PartWriterTest, NodeThatReportsANearlyFullDiskGetsNoPartOfTheNextFrame) {
  nearly_full_node_ = 4;
  ASSERT_OK(write_frame());
  EXPECT_EQ(written_nodes_.size(), 12U);
  ASSERT_OK(build_manifest(0, tables_, write_frame().value()));
  EXPECT_THAT(written_nodes_,
              testing::AllOf(testing::SizeIs(11), testing::Not(testing::Contains(4))));
}

TEST_F(PartWriterTest, FailsWithFewerThanThreeUsableNodes) {
  refusing_nodes_ = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  EXPECT_EQ(write_frame().error().code, ErrorCode::kUnavailable);
}

TEST_F(PartWriterTest, LeaderRefusesReceiptsThatDoNotProveTheFrameDurable) {
  const wire::FrameReceipts valid = write_frame().value();
  wire::FrameReceipts receipts = valid;
  receipts.mutable_receipts()->RemoveLast();
  expect_refused(receipts, "partition");

  receipts = valid;
  receipts.mutable_receipts(12)->set_node(valid.receipts(0).node());
  expect_refused(receipts, "two parts");

  receipts = valid;
  (*receipts.mutable_receipts(15)->mutable_linear_fingerprint())[3] ^= 1;
  expect_refused(receipts, "parity");

  receipts = valid;
  receipts.mutable_receipts(4)->set_slice_packet_counts(1, 0);
  expect_refused(receipts, "packet_count");

  receipts = valid;
  receipts.mutable_receipts(4)->set_tiles(valid.receipts(5).tiles());
  expect_refused(receipts, "partition");

  for (const std::uint32_t group_count : {0U, 1U, 8U, 0x80000002U}) {
    receipts = valid;
    receipts.set_group_count(group_count);
    expect_refused(receipts, "group_count");
  }
}

TEST_F(PartWriterTest, ReceiptsAreCurrentOnlyUnchangedAndForTheirFrameAndProcess) {
  const wire::FrameReceipts receipts = write_frame().value();
  const OffsetRange valid = tables_.valid;
  const auto is_current = [&](const wire::FrameReceipts& candidate) {
    return are_receipts_current(0, valid, candidate, placement_);
  };
  EXPECT_TRUE(is_current(receipts));
  EXPECT_FALSE(are_receipts_current(1, valid, receipts, placement_));
  EXPECT_FALSE(are_receipts_current(0, {valid.begin + 1, valid.end}, receipts, placement_));
  EXPECT_FALSE(are_receipts_current(0, {valid.begin, valid.end + 1}, receipts, placement_));

  std::vector<wire::FrameReceipts> changed(3, receipts);
  changed[0].set_attempt(receipts.attempt() + 1);
  changed[1].mutable_receipts()->SwapElements(0, 2);
  changed[2].mutable_receipts(4)->set_checksum(0);
  EXPECT_TRUE(std::ranges::none_of(changed, is_current));

  ++placement_.nodes[6].incarnation;
  EXPECT_FALSE(is_current(receipts));
}

TEST_F(PartWriterTest, ReceiptsAreNotCurrentIfAHostHasThreePartsOfAGroup) {
  const wire::FrameReceipts receipts = write_frame().value();
  Placement placement = placement_;
  for (NodeInfo& node : placement.nodes) {
    node.rpc_address = fmt::format("host{}:1", node.id);
  }
  const PartGrouping grouping = build_manifest(0, tables_, receipts)->grouping;
  for (std::size_t count = 1; count <= 3; ++count) {
    const auto index = static_cast<int>(grouping.list_members(0)[count - 1]);
    placement.find_node(receipts.receipts(index).node())->rpc_address = "shared:1";
    EXPECT_EQ(are_receipts_current(0, tables_.valid, receipts, placement), count < 3);
  }
}

TEST(PartPlacementTest, EqualHostsKeepEachDataPartOnItsOwnerAndNoChoiceGivesOneThreeParts) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const std::uint32_t host_count = 3 + (random() % 5);
    const PartLayoutPtr layout =
        make_layout(assign_hosts(make_placement(host_count * (2 + (random() % 6))), host_count));
    std::vector<const PartNode*> nodes;
    for (const PartNode& node : layout->nodes) {
      nodes.push_back(&node);
    }
    std::ranges::shuffle(nodes, random);
    std::vector<TileSet> shuffled_tiles(nodes.size());
    std::ranges::transform(nodes, shuffled_tiles.begin(), &PartNode::tiles);
    std::vector<TileSet> part_tiles;
    for (const std::size_t index : order_parts_by_domain(shuffled_tiles, *layout)) {
      part_tiles.push_back(shuffled_tiles[index]);
    }
    PartPlacement placement(part_tiles, nodes, layout->domains, seed);
    const PartGrouping grouping = placement.get_grouping();
    for (std::uint32_t group = 0; group < grouping.group_count; ++group) {
      std::map<NodeId, std::set<std::uint32_t>> parts_by_host;
      for (const std::uint32_t index : grouping.list_members(group)) {
        const PartNode* node = &placement.get_first_node(index);
        EXPECT_TRUE(grouping.is_parity(index) || node->tiles == part_tiles[index]) << seed;
        for (; node != nullptr; node = placement.choose_next_node(index)) {
          std::set<std::uint32_t>& parts = parts_by_host[node->id % host_count];
          parts.insert(index);
          EXPECT_LE(parts.size(), kParityPartCount) << seed;
        }
      }
    }
  }
}

TEST(PartPlacementTest, NoChoiceGivesANodeTwoPartsOfOneGroup) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const PartLayoutPtr split_layout = make_layout(make_placement(5 + (random() % 40)));
    const PartLayoutPtr layout = make_layout(make_placement(5 + (random() % 40)));
    std::vector<TileSet> part_tiles;
    for (const PartNode& node : split_layout->nodes) {
      part_tiles.push_back(node.tiles);
    }
    std::vector<const PartNode*> nodes;
    for (const PartNode& node : layout->nodes) {
      if (nodes.size() < kMinGroupNodeCount || random() % 3 != 0) {
        nodes.push_back(&node);
      }
    }
    PartPlacement placement(part_tiles, nodes, layout->domains, seed);
    const PartGrouping grouping = placement.get_grouping();
    ASSERT_TRUE(grouping.is_valid());
    for (std::uint32_t group = 0; group < grouping.group_count; ++group) {
      std::vector<const PartNode*> chosen;
      const std::vector<std::uint32_t> members = grouping.list_members(group);
      for (const std::uint32_t index : members) {
        EXPECT_EQ(grouping.get_group(index), group);
        chosen.push_back(&placement.get_first_node(index));
      }
      EXPECT_TRUE(chosen.size() < nodes.size() || nodes.size() == kMinGroupNodeCount);
      while (const PartNode* node =
                 placement.choose_next_node(members[random() % members.size()])) {
        chosen.push_back(node);
      }
      EXPECT_THAT(chosen, testing::UnorderedElementsAreArray(nodes));
    }
  }
}

TEST(PartLayoutTest, FramesStayWholeWithFewerThanFiveEligibleNodes) {
  Placement placement = make_placement(5);
  EXPECT_NE(make_layout(placement)->get_splitter(), nullptr);
  placement.nodes[2].is_draining = true;
  EXPECT_EQ(make_layout(placement)->get_splitter(), nullptr);
}

TEST(TileRunsTest, EverySetRoundTrips) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    TileSet tiles;
    bool is_present = trial % 2 == 0;
    for (std::size_t tile = 0; tile < kTileCount; ++tile) {
      is_present = is_present != (random() % (1U << (trial % 16)) == 0);
      tiles[tile] = is_present;
    }
    EXPECT_EQ(decode_tile_runs(encode_tile_runs(tiles)).value(), tiles);
  }
  EXPECT_FALSE(decode_tile_runs("\x80").ok());
  EXPECT_FALSE(decode_tile_runs("\x01\x80\x20").ok());
}

}  // namespace
}  // namespace trafmat
