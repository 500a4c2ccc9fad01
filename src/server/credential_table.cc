#include "server/credential_table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/text.h"
#include "protocol/server.pb.h"

namespace trafmat {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMaxNameLength = 64;

std::string compute_sha256(std::string_view text) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(as_byte_span(text).data(), text.size(), digest.data());
  return format_hex(digest);
}

std::string generate_token() {
  std::array<std::uint8_t, kTokenLength / 2> bytes{};
  TRAFMAT_CHECK(RAND_priv_bytes(bytes.data(), bytes.size()) == 1);
  return format_hex(bytes);
}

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
  }
  if (principal.roles.empty() && principal.feeds.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "credential={} needs roles or feeds", name);
  }
  return {};
}

}  // namespace

Result<CredentialTable> CredentialTable::parse(const std::string& text) {
  wire::CredentialTable message;
  if (!google::protobuf::util::JsonStringToMessage(text, &message).ok() ||
      message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorrupt, "not a credential table with format_version={}",
                      kFormatVersion);
  }
  const std::string checksum = std::exchange(*message.mutable_sha256(), "");
  if (checksum != compute_sha256(message.SerializeAsString())) {
    return make_error(ErrorCode::kCorrupt, "the credential table does not match its sha256 field");
  }
  CredentialTable table;
  table.revision_ = message.revision();
  for (const wire::Credential& credential : message.credentials()) {
    table.principals_[credential.token_sha256()] = {
        .name = credential.name(),
        .roles = {credential.roles().begin(), credential.roles().end()},
        .feeds = {credential.feeds().begin(), credential.feeds().end()}};
  }
  return table;
}

std::string CredentialTable::serialize() const {
  wire::CredentialTable message;
  message.set_format_version(kFormatVersion);
  message.set_revision(revision_);
  for (const auto& [token_hash, principal] : principals_) {
    wire::Credential* credential = message.add_credentials();
    credential->set_name(principal.name);
    credential->set_token_sha256(token_hash);
    credential->mutable_roles()->Add(principal.roles.begin(), principal.roles.end());
    credential->mutable_feeds()->Add(principal.feeds.begin(), principal.feeds.end());
  }
  message.set_sha256(compute_sha256(message.SerializeAsString()));
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  TRAFMAT_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return text;
}

Result<std::string> CredentialTable::add_credential(const Principal& principal) {
  TRAFMAT_TRY(validate_principal(principal));
  if (std::ranges::any_of(principals_,
                          [&](const auto& entry) { return entry.second.name == principal.name; })) {
    return make_error(ErrorCode::kConflict, "credential={} already exists", principal.name);
  }
  if (principals_.size() >= kMaxCredentialCount) {
    return make_error(ErrorCode::kTooLarge, "a cluster has at most {} credentials",
                      kMaxCredentialCount);
  }
  std::string token = generate_token();
  principals_[compute_sha256(token)] = principal;
  ++revision_;
  return token;
}

Status CredentialTable::remove_credential(std::string_view name) {
  if (std::erase_if(principals_, [&](const auto& entry) { return entry.second.name == name; }) ==
      0) {
    return make_error(ErrorCode::kNotFound, "credential={} does not exist", name);
  }
  ++revision_;
  return {};
}

Result<Principal> CredentialTable::authenticate_token(std::string_view token) const {
  const auto entry = principals_.find(compute_sha256(token));
  if (entry == principals_.end()) {
    return make_error(ErrorCode::kUnauthenticated, "the token matches no credential");
  }
  return entry->second;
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
