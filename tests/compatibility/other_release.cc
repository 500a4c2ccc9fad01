// Makes trafmat_other_release: the product with the supported feature versions of
// TRAFMAT_TEST_FEATURE_VERSIONS, such as "4 5".
#include <cstdlib>
#include <sstream>

#include "common/check.h"
#include "rpc/feature_version.h"

namespace trafmat {

FeatureVersionRange get_supported_feature_versions() {
  const char* text = std::getenv("TRAFMAT_TEST_FEATURE_VERSIONS");
  FeatureVersionRange range;
  std::istringstream(text == nullptr ? "" : text) >> range.minimum >> range.maximum;
  TRAFMAT_CHECK(range.is_known(), "TRAFMAT_TEST_FEATURE_VERSIONS must be \"MINIMUM MAXIMUM\"");
  return range;
}

}  // namespace trafmat
