#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "server/principal.h"

namespace trafmat {

inline constexpr std::size_t kTokenLength = 48;  // Hexadecimal digits.

[[nodiscard]] std::string generate_token();

// A cluster's credentials. It holds only the SHA-256 of each token.
class CredentialTable {
 public:
  static constexpr std::size_t kMaxCredentialCount = 4096;
  // Keeps the table below etcd's limit of 1.5 MiB.
  static constexpr std::size_t kMaxRevokedTokenCount = 4096;

  static Result<CredentialTable> parse(const std::string& text);
  [[nodiscard]] std::string serialize() const;

  // Increases with every change.
  [[nodiscard]] std::uint32_t get_revision() const { return revision_; }

  // Returns kConflict if the name or the token is in use, unless this repeats an earlier call.
  // Also for a revoked token, because the call can be a delayed attempt from before the revocation.
  Status add_credential(const Principal& principal, std::string_view token);
  Status remove_credential(std::string_view name);

  // Returns kUnauthenticated for an unknown token.
  Result<Principal> authenticate_token(std::string_view token) const;

  // Sorted by name.
  [[nodiscard]] std::vector<Principal> list_principals() const;

 private:
  std::uint32_t revision_ = 0;
  std::map<std::string, Principal> principals_;    // By the token's SHA-256.
  std::vector<std::string> revoked_token_hashes_;  // Oldest first.
};

}  // namespace trafmat
