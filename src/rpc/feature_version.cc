#include "rpc/feature_version.h"

namespace trafmat {

Status check_feature_version(std::string_view subject, FeatureVersion version) {
  const FeatureVersionRange supported = get_supported_feature_versions();
  if (supported.contains_version(version)) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} has feature_version={}, but release {} supports [{}, {}]; {}", subject,
                    version, TRAFMAT_VERSION, supported.minimum, supported.maximum,
                    version > supported.maximum
                        ? "install a later release"
                        : "use an earlier release, and run `trafmat admin raise-feature-version`");
}

}  // namespace trafmat
