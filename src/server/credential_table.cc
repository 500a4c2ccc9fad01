#include "server/credential_table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/rand.h>

#include "common/text.h"
#include "protocol/server.pb.h"
#include "server/table_format.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxNameLength = 64;

Status validate_principal(const Principal& principal) {
  const std::string& name = principal.name;
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._@-").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxNameLength || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name={} must have 1 to {} letters, digits or \"._@-\" and start with a "
                      "letter or digit",
                      name, kMaxNameLength);
  }
  for (const std::string& role : principal.roles) {
    if (std::ranges::find(kRoles, role) == kRoles.end()) {
      return make_error(ErrorCode::kInvalidArgument, "role={} must be one of {}", role,
                        fmt::join(kRoles, ", "));
    }
    if (std::ranges::count(principal.roles, role) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "role={} is given more than once", role);
    }
  }
  if (principal.roles.empty() && principal.feeds.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "credential={} needs roles or feeds", name);
  }
  return {};
}

std::size_t get_max_stored_bytes(const Principal& principal) {
  // The field names, the token's hash, the longest name and all roles.
  constexpr std::size_t kFixedBytes = 220;
  return kFixedBytes + format_id_list(principal.feeds).size();
}

}  // namespace

std::string generate_token() {
  std::array<std::uint8_t, kTokenLength / 2> bytes{};
  TRAFMAT_CHECK(RAND_priv_bytes(bytes.data(), bytes.size()) == 1);
  return format_hex(bytes);
}

Result<CredentialTable> CredentialTable::parse(const std::string& text) {
  TRAFMAT_ASSIGN(const auto message,
                 parse_table_message<wire::CredentialTable>(text, "credential table"));
  CredentialTable table;
  TRAFMAT_ASSIGN(table.header, decode_table_header(message));
  for (const wire::Credential& credential : message.credentials()) {
    Principal& principal = table.principals_[credential.token_sha256()] = {
        .name = credential.name(),
        .roles = {credential.roles().begin(), credential.roles().end()},
        .feeds = {credential.feeds().begin(), credential.feeds().end()}};
    if (!credential.feed_list().empty()) {
      TRAFMAT_ASSIGN(principal.feeds,
                     parse_id_list("feed_list", credential.feed_list(), kMaxFeedCount - 1));
    }
  }
  table.revoked_token_hashes_.assign(message.revoked_token_sha256().begin(),
                                     message.revoked_token_sha256().end());
  return table;
}

std::string CredentialTable::serialize() const {
  wire::CredentialTable message;
  encode_table_header(header, message);
  for (const auto& [token_hash, principal] : principals_) {
    wire::Credential* credential = message.add_credentials();
    credential->set_name(principal.name);
    credential->set_token_sha256(token_hash);
    credential->mutable_roles()->Add(principal.roles.begin(), principal.roles.end());
    credential->set_feed_list(format_id_list(principal.feeds));
  }
  message.mutable_revoked_token_sha256()->Add(revoked_token_hashes_.begin(),
                                              revoked_token_hashes_.end());
  return serialize_table_message(std::move(message));
}

Status CredentialTable::add_credential(const Principal& principal, std::string_view token) {
  TRAFMAT_TRY(validate_principal(principal));
  if (token.size() != kTokenLength || !std::ranges::all_of(token, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the token of credential={} must have {} hexadecimal digits", principal.name,
                      kTokenLength);
  }
  if (std::ranges::count(revoked_token_hashes_, compute_sha256(token)) > 0) {
    return make_error(ErrorCode::kConflict,
                      "the token was revoked; add credential={} with a new token", principal.name);
  }
  if (const Result<Principal> owner = authenticate_token(token)) {
    return owner->name == principal.name && owner->roles == principal.roles &&
                   owner->feeds == principal.feeds
               ? Status()
               : make_error(ErrorCode::kConflict, "the token belongs to credential={}",
                            owner->name);
  }
  if (std::ranges::any_of(principals_,
                          [&](const auto& entry) { return entry.second.name == principal.name; })) {
    return make_error(ErrorCode::kConflict,
                      "credential={} already exists; remove it to get a new token", principal.name);
  }
  if (principals_.size() >= kMaxCredentialCount) {
    return make_error(ErrorCode::kTooLarge, "a cluster has at most {} credentials",
                      kMaxCredentialCount);
  }
  std::size_t credential_bytes = get_max_stored_bytes(principal);
  for (const auto& [token_hash, other] : principals_) {
    credential_bytes += get_max_stored_bytes(other);
  }
  if (credential_bytes > kMaxCredentialBytes) {
    return make_error(ErrorCode::kTooLarge,
                      "with credential={}, the credentials would take {} bytes, and the limit is "
                      "{}; remove some, or give them fewer ranges of feeds",
                      principal.name, credential_bytes, kMaxCredentialBytes);
  }
  principals_[compute_sha256(token)] = principal;
  ++header.revision;
  return {};
}

Status CredentialTable::remove_credential(std::string_view name) {
  const auto removed = std::ranges::find_if(
      principals_, [&](const auto& entry) { return entry.second.name == name; });
  if (removed == principals_.end()) {
    return make_error(ErrorCode::kNotFound, "credential={} does not exist", name);
  }
  if (revoked_token_hashes_.size() >= kMaxRevokedTokenCount) {
    revoked_token_hashes_.erase(revoked_token_hashes_.begin());
  }
  revoked_token_hashes_.push_back(removed->first);
  principals_.erase(removed);
  ++header.revision;
  return {};
}

Result<Principal> CredentialTable::authenticate_token(std::string_view token) const {
  const auto entry = principals_.find(compute_sha256(token));
  if (entry == principals_.end()) {
    return make_error(ErrorCode::kUnauthenticated, "the token matches no credential");
  }
  Principal principal = entry->second;
  principal.token_sha256 = entry->first;
  return principal;
}

std::vector<Principal> CredentialTable::list_principals() const {
  std::vector<Principal> principals;
  principals.reserve(principals_.size());
  for (const auto& [token_hash, principal] : principals_) {
    principals.push_back(principal);
  }
  std::ranges::sort(principals, {}, &Principal::name);
  return principals;
}

}  // namespace trafmat
