#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.h"

// A cluster's feature version selects the messages and stored formats that its processes use, so
// that processes of different releases can work together. See docs/design/development.md.
namespace trafmat {

using FeatureVersion = std::uint32_t;

// That of release 0.4.0, and of the data of earlier releases, which store none.
inline constexpr FeatureVersion kFirstFeatureVersion = 4;
// The RPC handshake has one byte for it.
inline constexpr FeatureVersion kMaxFeatureVersion = 255;

// Both ends are included. The default value means that the range is unknown.
struct FeatureVersionRange {
  FeatureVersion minimum = 0;
  FeatureVersion maximum = 0;

  [[nodiscard]] bool is_known() const { return maximum != 0; }
  [[nodiscard]] bool contains_version(FeatureVersion version) const {
    return minimum <= version && version <= maximum;
  }

  bool operator==(const FeatureVersionRange&) const = default;
};

// The feature versions at which this program can work.
[[nodiscard]] FeatureVersionRange get_supported_feature_versions();

// Returns kConflict unless this program supports `version`, which is that of `subject`, such as
// "the cluster".
Status check_feature_version(std::string_view subject, FeatureVersion version);

}  // namespace trafmat
