#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "control/metadata/etcd_client.h"

// Every change by an operator is a compare-and-swap on the cluster's one admin ETag, so a delayed
// request cannot undo a later change. Failovers and other automatic changes leave that ETag alone.
namespace trafmat {

struct AdminRequest {
  std::string expected_etag;
  std::string new_etag;  // Equal in all attempts of one request, and different in any other.
};

// Before the first change, the ETag is derived from `generation_id`, which each recovery replaces.
Task<Result<std::string>> read_admin_etag(EtcdClient& etcd, std::uint64_t generation_id);

// Returns the transaction that replaces the ETag. The caller adds its change, and commits it even
// if that alters nothing. Returns nullopt if `request` is one of the last 64 that were committed,
// and otherwise kPreconditionFailed unless the ETag is request.expected_etag.
Task<Result<std::optional<EtcdTransaction>>> prepare_admin_change(EtcdClient& etcd,
                                                                  std::uint64_t generation_id,
                                                                  AdminRequest request);

}  // namespace trafmat
