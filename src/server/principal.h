#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"

namespace trafmat {

inline constexpr std::string_view kAnalystRole = "analyst";    // Queries, exports and status.
inline constexpr std::string_view kOperatorRole = "operator";  // Feeds, nodes and credentials.
inline constexpr std::string_view kRevealRole = "reveal";      // Real addresses.
inline constexpr std::string_view kLabelsRole = "labels";      // Queries by label.
inline constexpr std::array kRoles = {kAnalystRole, kOperatorRole, kRevealRole, kLabelsRole};

// The sender of a request.
struct Principal {
  // A credential's name or, without one, the address of the connection.
  std::string name;
  std::vector<std::string> roles;
  std::vector<FeedId> feeds;
  // A loopback client without a credential. It may do everything except reveal addresses, use
  // labels and manage credentials.
  bool is_anonymous = false;
  // Set by authentication, and empty for an anonymous client. A name can be used again.
  std::string token_sha256;

  [[nodiscard]] bool has_role(std::string_view role) const {
    return is_anonymous ? role != kRevealRole && role != kLabelsRole
                        : std::ranges::find(roles, role) != roles.end();
  }
  [[nodiscard]] bool can_write_feed(FeedId feed) const {
    return is_anonymous || std::ranges::find(feeds, feed) != feeds.end();
  }
};

}  // namespace trafmat
