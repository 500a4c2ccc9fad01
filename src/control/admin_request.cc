#include "control/admin_request.h"

#include <algorithm>

#include "protocol/admin.pb.h"

namespace trafmat {
namespace {

constexpr const char* kEtagsKey = "/trafmat/admin/etags";
constexpr std::uint32_t kFormatVersion = 1;
constexpr int kMaxEtagCount = 64;

struct StoredEtags {
  wire::AdminEtags message;  // Has at least one ETag.
  EtcdRevision mod_revision = 0;

  [[nodiscard]] const std::string& get_current_etag() const { return *message.etags().rbegin(); }
};

Task<Result<StoredEtags>> read_etags(EtcdClient& etcd, std::uint64_t generation_id) {
  TRAFMAT_CO_ASSIGN(const auto entry, co_await etcd.get_entry(kEtagsKey, EtcdReadMode::kRaftLog));
  StoredEtags stored;
  if (!entry) {
    stored.message.set_format_version(kFormatVersion);
    stored.message.add_etags(fmt::format("{:016x}", generation_id));
    co_return stored;
  }
  if (!stored.message.ParseFromString(entry->value) ||
      stored.message.format_version() != kFormatVersion || stored.message.etags().empty()) {
    co_return make_error(ErrorCode::kCorrupt, "key={} has no ETags of format_version={}", kEtagsKey,
                         kFormatVersion);
  }
  stored.mod_revision = entry->mod_revision;
  co_return stored;
}

}  // namespace

Task<Result<std::string>> read_admin_etag(EtcdClient& etcd, std::uint64_t generation_id) {
  TRAFMAT_CO_ASSIGN(const StoredEtags stored, co_await read_etags(etcd, generation_id));
  co_return stored.get_current_etag();
}

Task<Result<std::optional<EtcdTransaction>>> prepare_admin_change(EtcdClient& etcd,
                                                                  std::uint64_t generation_id,
                                                                  AdminRequest request) {
  TRAFMAT_CO_ASSIGN(StoredEtags stored, co_await read_etags(etcd, generation_id));
  auto& etags = *stored.message.mutable_etags();
  if (std::ranges::count(etags, request.new_etag) > 0) {
    co_return std::nullopt;
  }
  // The ETag of a request with a body ends with "-DIGEST".
  const auto get_prefix = [](std::string_view etag) { return etag.substr(0, etag.find('-')); };
  if (std::ranges::count(etags, get_prefix(request.new_etag), get_prefix) > 0) {
    co_return Error{ErrorCode::kConflict,
                    "an earlier request with this Idempotency-Key had another body; send it with "
                    "new headers"};
  }
  if (stored.get_current_etag() != request.expected_etag) {
    co_return make_error(ErrorCode::kPreconditionFailed,
                         "another admin change has replaced etag={}; check the cluster's state, "
                         "and repeat the change if it is still needed",
                         request.expected_etag);
  }
  if (etags.size() >= kMaxEtagCount) {
    etags.erase(etags.begin());
  }
  etags.Add(std::move(request.new_etag));
  EtcdTransaction transaction{.conditions = {{kEtagsKey, stored.mod_revision}},
                              .puts = {{kEtagsKey, stored.message.SerializeAsString()}}};
  co_return transaction;
}

}  // namespace trafmat
