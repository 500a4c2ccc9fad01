#include "control/metadata/cluster_record.h"

#include <absl/random/random.h>

#include "common/text.h"
#include "control/placement/placement_changes.h"
#include "control/placement/placement_codec.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr const char* kRecordKey = "/trafmat/cluster/record";
constexpr const char* kVersionKey = "/trafmat/cluster/version";
constexpr const char* kDomainsVersionKey = "/trafmat/cluster/domains_version";
constexpr const char* kLostClusterKey = "/trafmat/cluster/lost";

Status check_identity(const ClusterRecord& record, const ClusterConfig& config) {
  if (config.expected_cluster_id != 0 && config.expected_cluster_id != record.cluster_id) {
    return make_error(ErrorCode::kConflict,
                      "the data directory has cluster_id={:016x}, but etcd has {:016x}",
                      config.expected_cluster_id, record.cluster_id);
  }
  if (config.key_fingerprint != record.key_fingerprint) {
    return make_error(ErrorCode::kConflict,
                      "the anonymization key has fingerprint={:016x}, but the cluster was created "
                      "with a key of fingerprint {:016x}",
                      config.key_fingerprint, record.key_fingerprint);
  }
  return {};
}

Task<Status> check_creation_is_intended(EtcdClient& etcd, const ClusterConfig* config) {
  if (config->expected_cluster_id != 0) {
    TRAFMAT_CO_TRY(co_await mark_cluster_lost(etcd, config->expected_cluster_id));
    co_return make_error(ErrorCode::kConflict,
                         "the data directory has cluster_id={:016x}, but etcd is empty; stop all "
                         "nodes and run `trafmat recover`",
                         config->expected_cluster_id);
  }
  std::error_code ignored;
  if (std::filesystem::exists(config->cluster_id_file, ignored)) {
    co_return make_error(ErrorCode::kConflict,
                         "this node has joined a cluster before, but its data directory and etcd "
                         "are empty; stop all nodes and run `trafmat recover`. To create a new, "
                         "empty cluster instead, delete {}",
                         config->cluster_id_file.string());
  }
  co_await sleep_for(config->creation_delay);
  TRAFMAT_CO_ASSIGN(const auto lost, co_await etcd.get_entry(kLostClusterKey));
  if (lost) {
    co_return make_error(ErrorCode::kConflict,
                         "etcd is empty, but another node has the data of cluster_id={}; stop all "
                         "nodes and run `trafmat recover`. To create a new, empty cluster instead, "
                         "erase the data of all nodes and of etcd",
                         lost->value);
  }
  co_return Status{};
}

}  // namespace

Task<Result<std::optional<ClusterRecord>>> read_cluster_record(EtcdClient& etcd,
                                                               EtcdReadMode mode) {
  TRAFMAT_CO_ASSIGN(const auto entry, co_await etcd.get_entry(kRecordKey, mode));
  if (!entry) {
    co_return std::nullopt;
  }
  wire::ClusterRecord message;
  if (!message.ParseFromString(entry->value)) {
    co_return make_error(ErrorCode::kCorrupt, "etcd key {} is malformed", kRecordKey);
  }
  if (message.format_version() != kFormatVersion) {
    co_return make_error(ErrorCode::kConflict, "etcd key {} has format_version={}, expected {}",
                         kRecordKey, message.format_version(), kFormatVersion);
  }
  TRAFMAT_CO_ASSIGN(Placement placement, decode_placement(message.placement()));
  co_return ClusterRecord{message.cluster_id(), message.key_fingerprint(), std::move(placement),
                          entry->mod_revision};
}

Task<Result<bool>> replace_cluster_record(EtcdClient& etcd, ClusterRecord record,
                                          EtcdTransaction transaction) {
  wire::ClusterRecord message;
  message.set_format_version(kFormatVersion);
  message.set_cluster_id(record.cluster_id);
  message.set_key_fingerprint(record.key_fingerprint);
  *message.mutable_placement() = encode_placement(record.placement);
  transaction.conditions.push_back({kRecordKey, record.revision});
  transaction.puts.push_back({kRecordKey, message.SerializeAsString()});
  transaction.puts.push_back({kVersionKey, std::to_string(record.placement.version)});
  TRAFMAT_CO_ASSIGN(const auto outcome, co_await etcd.commit_transaction(std::move(transaction)));
  co_return outcome.succeeded;
}

Task<Result<std::uint64_t>> read_placement_version(EtcdClient& etcd) {
  TRAFMAT_CO_ASSIGN(const auto entry, co_await etcd.get_entry(kVersionKey));
  co_return parse_integer(kVersionKey, entry ? entry->value : "0");
}

EtcdTransaction::Put make_domains_version_put(std::uint64_t version) {
  return {kDomainsVersionKey, std::to_string(version)};
}

Task<Result<std::uint64_t>> read_domains_version(EtcdClient& etcd) {
  TRAFMAT_CO_ASSIGN(const auto entry,
                    co_await etcd.get_entry(kDomainsVersionKey, EtcdReadMode::kRaftLog));
  co_return parse_integer(kDomainsVersionKey, entry ? entry->value : "0");
}

Task<Status> mark_cluster_lost(EtcdClient& etcd, std::uint64_t cluster_id) {
  EtcdTransaction transaction{.conditions = {{kRecordKey, 0}, {kLostClusterKey, 0}},
                              .puts = {{kLostClusterKey, fmt::format("{:016x}", cluster_id)}}};
  TRAFMAT_CO_TRY(co_await etcd.commit_transaction(std::move(transaction)));
  co_return Status{};
}

Task<Result<ClusterRecord>> open_cluster_record(EtcdClient& etcd, ClusterConfig config) {
  while (true) {
    TRAFMAT_CO_ASSIGN(auto record, co_await read_cluster_record(etcd));
    if (record) {
      TRAFMAT_CO_TRY(check_identity(*record, config));
      TRAFMAT_CO_TRY(check_feature_version("the cluster", record->placement.feature_version));
      co_return std::move(*record);
    }
    TRAFMAT_CO_TRY(co_await check_creation_is_intended(etcd, &config));
    ClusterRecord created{
        generate_random_id(), config.key_fingerprint,
        create_initial_placement(config.initial_node_count, config.initial_feed_count)};
    created.placement.feature_version = get_supported_feature_versions().maximum;
    TRAFMAT_CO_TRY(co_await replace_cluster_record(etcd, std::move(created)));
  }
}

std::uint64_t generate_random_id() {
  return absl::Uniform<std::uint64_t>(absl::BitGen(), 1, UINT64_MAX);
}

}  // namespace trafmat
