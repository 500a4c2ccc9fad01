#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "control/metadata/etcd_client.h"
#include "storage/log/metadata/metadata.h"

// Stores log metadata in etcd, under "/trafmat/logs/". LeaderEnvironment states the contracts.
namespace trafmat {

Task<Result<VersionedHead>> load_log_head(EtcdClient& etcd, LogId log);

// Sets the head that load_log_head returns, with revision 0, for a log that does not exist yet.
Task<Status> store_initial_head(EtcdClient& etcd, LogHead head);

Task<Result<std::vector<StoredSegment>>> load_closed_segments(EtcdClient& etcd, LogId log,
                                                              OffsetRange sequences);

Task<Result<std::optional<std::int64_t>>> update_log_metadata(EtcdClient& etcd,
                                                              MetadataUpdate update);

// Raises the head's commit_end, unless an epoch after `epoch` was claimed. The Leader of `epoch`
// must have been destroyed.
Task<Status> store_final_commit_end(EtcdClient& etcd, LogId log, Epoch epoch,
                                    std::uint64_t commit_end);

// Replaces all of a log's metadata in several transactions. No node may be running.
Task<Status> overwrite_log_metadata(EtcdClient& etcd, LogId log, LogMetadata metadata);

}  // namespace trafmat
