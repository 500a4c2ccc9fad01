trafmat_add_library(matrix trafmat_common PkgConfig::highway PkgConfig::xxhash)
# The kernels keep vectors in structs, which the sizeless SVE types do not allow.
target_compile_definitions(
  trafmat_matrix PUBLIC "HWY_DISABLED_TARGETS=(HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128)")
