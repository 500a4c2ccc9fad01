#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "server/principal.h"
#include "server/table_header.h"

namespace trafmat {

inline constexpr std::size_t kTokenLength = 48;  // Hexadecimal digits.

[[nodiscard]] std::string generate_token();

// A cluster's credentials. It holds only the SHA-256 of each token.
class CredentialTable {
 public:
  static constexpr std::size_t kMaxCredentialCount = 4096;
  // These two keep the table below etcd's limit of 1.5 MiB, with 230 KiB to spare for the voters.
  // A credential counts as 220 bytes plus the text of its feed list.
  static constexpr std::size_t kMaxCredentialBytes = std::size_t{1} << 20;
  static constexpr std::size_t kMaxRevokedTokenCount = 4096;

  static Result<CredentialTable> parse(const std::string& text);
  [[nodiscard]] std::string serialize() const;

  [[nodiscard]] std::uint32_t get_revision() const { return header.revision; }

  // Whether it has never had an entry.
  [[nodiscard]] bool is_empty() const {
    return principals_.empty() && revoked_token_hashes_.empty();
  }

  // Returns kConflict if the name or the token is in use, unless this repeats an earlier call,
  // and for a revoked token. Returns kTooLarge beyond a limit. `principal.feeds` must be sorted.
  Status add_credential(const Principal& principal, std::string_view token);
  Status remove_credential(std::string_view name);

  // Returns kUnauthenticated for an unknown token.
  Result<Principal> authenticate_token(std::string_view token) const;

  // Sorted by name.
  [[nodiscard]] std::vector<Principal> list_principals() const;

  TableHeader header;

 private:
  std::map<std::string, Principal> principals_;    // By the token's SHA-256.
  std::vector<std::string> revoked_token_hashes_;  // Oldest first.
};

}  // namespace trafmat
