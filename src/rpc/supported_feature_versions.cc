#include "rpc/feature_version.h"

namespace trafmat {

// Keep it alone in this file: tests/compatibility/other_release.cc replaces it at link time.
FeatureVersionRange get_supported_feature_versions() { return {.minimum = 4, .maximum = 5}; }

}  // namespace trafmat
