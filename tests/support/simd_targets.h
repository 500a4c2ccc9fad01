#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstdint>

namespace trafmat {

// Runs each test on one SIMD target.
class SimdTargetTest : public testing::TestWithParam<std::int64_t> {
 protected:
  SimdTargetTest() { hwy::SetSupportedTargetsForTest(GetParam()); }
  ~SimdTargetTest() override { hwy::SetSupportedTargetsForTest(0); }
};

}  // namespace trafmat

// Instantiates `suite`, a SimdTargetTest, for every target that the processor supports.
#define INSTANTIATE_FOR_SIMD_TARGETS(suite)                                        \
  INSTANTIATE_TEST_SUITE_P(SimdTargets, suite,                                     \
                           testing::ValuesIn(hwy::SupportedAndGeneratedTargets()), \
                           [](const auto& parameter) { return hwy::TargetName(parameter.param); })
