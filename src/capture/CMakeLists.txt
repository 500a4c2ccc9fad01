pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
trafmat_add_library(capture trafmat_common PkgConfig::isal PkgConfig::pcap PkgConfig::xxhash)
