#include "collector/writer/collector_client.h"

#include <map>
#include <mutex>
#include <vector>

#include "anonymize/key.h"
#include "collector/writer/collector_channel.h"
#include "collector/writer/writer_state.h"

namespace trafmat {
namespace {

class RpcCollectorClient final : public CollectorClient {
 public:
  RpcCollectorClient(ServiceContext& context, AddressSource get_addresses, TlsContext tls,
                     std::unique_ptr<FrameBuilder> builder, const AnonymizationKey& key)
      : context_(context),
        get_addresses_(std::move(get_addresses)),
        tls_(std::move(tls)),
        builder_(std::move(builder)),
        key_(key) {}

  Result<std::unique_ptr<SessionWriter>> start_feed_writer(FeedWriterConfig config,
                                                           const std::string& token,
                                                           const std::string& token_path) override {
    const auto create_channel = [this, &client = get_rpc_client(token, token_path)](
                                    FeedId feed) -> Result<std::unique_ptr<LeaderChannel>> {
      if (node_addresses_.empty()) {
        TRAFMAT_ASSIGN(node_addresses_, get_addresses_());
      }
      if (node_addresses_.empty()) {
        return make_error(ErrorCode::kUnavailable, "the cluster lists no node");
      }
      return std::make_unique<CollectorChannel>(client, node_addresses_, feed, address_cache_);
    };
    return start_session_writer({context_, spool_thread_, lookup_thread_, builder_.get(), key_},
                                create_channel, std::move(config));
  }

 private:
  RpcClient& get_rpc_client(const std::string& token, const std::string& token_path) {
    const std::lock_guard lock(mutex_);
    return clients_by_token_
        .try_emplace(token, context_.runtime,
                     RpcClientConfig{.tls = tls_,
                                     .token = token,
                                     .token_path = token_path,
                                     .extends_bulk_timeouts = true})
        .first->second;
  }

  ServiceContext& context_;
  AddressSource get_addresses_;
  std::vector<std::string> node_addresses_;  // Confined to lookup_thread_.
  std::shared_ptr<NodeAddressCache> address_cache_ = std::make_shared<NodeAddressCache>();
  TlsContext tls_;
  std::unique_ptr<FrameBuilder> builder_;  // Null without a key.
  AnonymizationKey key_;
  std::mutex mutex_;
  std::map<std::string, RpcClient> clients_by_token_;
  WorkerPool spool_thread_{1, "spool"};
  WorkerPool lookup_thread_{1, "lookup"};
};

}  // namespace

Task<Result<std::unique_ptr<FeedWriter>>> CollectorClient::open_feed_writer(FeedWriterConfig config,
                                                                            std::string token) {
  TRAFMAT_CO_ASSIGN(auto writer, start_feed_writer(std::move(config), token, {}));
  TRAFMAT_CO_TRY(co_await writer->wait_for_session(TimePoint::max()));
  co_return std::unique_ptr<FeedWriter>(std::move(writer));
}

Result<std::unique_ptr<CollectorClient>> CollectorClient::create(ServiceContext& context,
                                                                 const ClusterFile& cluster,
                                                                 AddressSource fetch_addresses) {
  std::vector<std::string> node_addresses;
  for (const ClusterFileNode& node : cluster.nodes) {
    if (!node.rpc_address.empty()) {
      node_addresses.push_back(node.rpc_address);
    }
  }
  if (!node_addresses.empty()) {
    fetch_addresses = [node_addresses] { return node_addresses; };
  } else if (!fetch_addresses) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster file has no node with an rpc_address");
  }
  TRAFMAT_ASSIGN(TlsContext tls, create_tls_context(cluster.get_tls_files()));
  std::unique_ptr<FrameBuilder> builder;
  AnonymizationKey key{};
  if (!cluster.key_file.empty()) {
    TRAFMAT_ASSIGN(key, load_key_file(cluster.key_file));
    builder = std::make_unique<FrameBuilder>(key);
  }
  return std::make_unique<RpcCollectorClient>(context, std::move(fetch_addresses), std::move(tls),
                                              std::move(builder), key);
}

}  // namespace trafmat
