#include <gmock/gmock.h>

#include <numeric>

#include "query/explore/audit_record.h"
#include "server/backup/backup_audit.h"
#include "server/backup/restore_layout.h"
#include "storage/parts/group_copies.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

// The records from `count` - 1 down to 0, as a cluster lists them.
std::string make_audit_records(int count) {
  std::string text;
  for (int index = count - 1; index >= 0; --index) {
    text += fmt::format("{:>40000}\n", index);
  }
  return text;
}

// Returns the number of bytes that the directory lacked.
std::uint64_t write_audit_records(const BackupDirectory& directory, std::string_view text,
                                  wire::BackupManifest& manifest) {
  constexpr std::size_t kPartBytes = 65'537;
  AuditWriter writer(directory, manifest, {});
  for (std::size_t offset = 0; offset < text.size(); offset += kPartBytes) {
    EXPECT_TRUE(writer.append_part(text.substr(offset, kPartBytes)).ok());
  }
  EXPECT_TRUE(writer.finish_stream().ok());
  std::string copy;
  for (const std::string& sha256 : list_audit_files(manifest)) {
    const auto append_part = [&](std::string_view part) {
      copy += part;
      return Status();
    };
    EXPECT_TRUE(read_audit_file(directory, sha256, append_part).ok());
  }
  EXPECT_TRUE(copy == text);
  return writer.get_saved_bytes();
}

TEST(BackupAuditTest, FurtherRecordsShareTheFilesOfTheEarlierOnes) {
  const TemporaryDirectory temporary;
  const BackupDirectory directory(temporary.get_path());
  wire::BackupManifest manifest;
  manifest.set_feature_version(kBackupIdentityVersion);
  const std::string records = make_audit_records(1500);

  EXPECT_EQ(write_audit_records(directory, records, manifest), records.size());
  EXPECT_EQ(write_audit_records(directory, records, manifest), 0u);
  EXPECT_LT(write_audit_records(directory, make_audit_records(1510), manifest), records.size() / 2);

  const std::string damaged = manifest.audit_files(1);
  ASSERT_TRUE(write_file_atomically(directory.get_audit_path(damaged), "other\n").ok());
  EXPECT_FALSE(read_audit_file(directory, damaged).ok());
  EXPECT_GT(write_audit_records(directory, records, manifest), 0u);
}

TEST(BackupAuditTest, EveryPairOfRecordSetsGivesItsUnion) {
  constexpr int kRecordCount = 3;
  const auto make_records = [](unsigned mask) {
    std::string text;
    for (int index = kRecordCount - 1; index >= 0; --index) {
      if ((mask >> index & 1) != 0) {
        text += encode_audit_record({{"time", format_time(index)}, {"node", 0}}) + "\n";
      }
    }
    return text;
  };
  const TemporaryDirectory temporary;
  const BackupDirectory directory(temporary.get_path());
  for (unsigned earlier_mask = 0; earlier_mask < 1U << kRecordCount; ++earlier_mask) {
    wire::BackupManifest earlier;
    write_audit_records(directory, "damaged\n" + make_records(earlier_mask), earlier);
    for (unsigned mask = 0; mask < 1U << kRecordCount; ++mask) {
      wire::BackupManifest manifest;
      AuditWriter writer(directory, manifest, earlier);
      ASSERT_TRUE(writer.append_part(make_records(mask)).ok());
      ASSERT_TRUE(writer.finish_stream().ok());
      EXPECT_EQ(manifest.audit_sha256(), compute_sha256(make_records(mask | earlier_mask)));
    }
  }
}

TEST(BackupAuditTest, FirstFeatureVersionHasOneFile) {
  const TemporaryDirectory temporary;
  wire::BackupManifest manifest;
  manifest.set_feature_version(kFirstFeatureVersion);
  const std::string records = make_audit_records(1500);

  write_audit_records(BackupDirectory(temporary.get_path()), records, manifest);

  EXPECT_EQ(manifest.audit_sha256(), compute_sha256(records));
  EXPECT_EQ(parse_backup_manifest(serialize_backup_manifest(manifest))->format_version(), 1u);
}

TEST(RestoreLayoutTest, EveryGroupSurvivesTwoNodesOnEverySubsetOfTheNodes) {
  constexpr NodeId kNodeCount = 9;
  Manifest manifest{.valid = {0, 10}, .attempt = 1, .grouping = {5, 1}};
  for (NodeId node = 0; node < manifest.grouping.get_part_count(); ++node) {
    manifest.parts.push_back({.node = node, .byte_count = 1});
  }
  const FailureDomains domains;
  for (unsigned mask = 1; mask < 1U << kNodeCount; ++mask) {
    std::vector<NodeId> nodes(kNodeCount);
    std::iota(nodes.begin(), nodes.end(), 0);
    std::erase_if(nodes, [&](NodeId node) { return (mask >> node & 1) == 0; });
    RestoreLayout layout({}, nodes);
    GroupCopies copies(manifest.grouping.data_part_count, domains);
    for (std::uint32_t index = 0; index < manifest.parts.size(); ++index) {
      const std::vector<NodeId>& holders = layout.select_part_holders(manifest)[index];
      EXPECT_THAT(holders, testing::IsSubsetOf(nodes));
      for (const NodeId node : holders) {
        copies.add_copy(node, index);
      }
    }
    EXPECT_EQ(copies.get_tolerance(), std::min<int>(nodes.size() - 1, 2)) << mask;
  }
}

TEST(RestoreLayoutTest, SegmentIsASmallShareOfItsLogInSizeAndAge) {
  wire::BackupManifest manifest;
  manifest.set_segment_bytes(8 << 20);
  const RestoreLayout layout(manifest, {0});
  const RecordTotals log{.stored_bytes = 64 << 20, .times = {0, 160'000'000}};

  EXPECT_FALSE(layout.is_segment_full({.stored_bytes = 3 << 20}, 9'000'000, log, 0));
  EXPECT_TRUE(layout.is_segment_full({.stored_bytes = 4 << 20}, 0, log, 0));
  EXPECT_TRUE(layout.is_segment_full({.stored_bytes = 1}, 11'000'000, log, 0));
  EXPECT_TRUE(layout.is_segment_full({.stored_bytes = 8 << 20}, 0, {.stored_bytes = 1 << 30}, 0));
}

}  // namespace
}  // namespace trafmat
