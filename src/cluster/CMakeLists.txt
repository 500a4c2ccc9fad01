trafmat_add_library(cluster trafmat_rpc trafmat_protocol absl::random_random absl::strings)
