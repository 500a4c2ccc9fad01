#pragma once

#include <string>

#include "common/identifiers.h"
#include "control/metadata/etcd_client.h"
#include "protocol/ingest.pb.h"

namespace trafmat {

// Keeps a feed's newest collector session in etcd, because every record of its log needs a header.
class SessionStore {
 public:
  SessionStore(EtcdClient& etcd, FeedId feed)
      : etcd_(etcd), key_("/trafmat/sessions/" + std::to_string(feed)) {}

  // The result has version 0 if nothing is stored.
  Task<Result<wire::StoredSession>> load_session();
  // Returns kNotLeader if a later leader_epoch is stored.
  Task<Status> save_session(wire::StoredSession session);

 private:
  EtcdClient& etcd_;
  std::string key_;
  EtcdRevision revision_ = 0;  // Of the last loaded value.
};

}  // namespace trafmat
