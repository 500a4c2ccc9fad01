pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
pkg_check_modules(lzma REQUIRED IMPORTED_TARGET GLOBAL liblzma)
find_library(BZIP2_LIBRARY bz2 REQUIRED)
trafmat_add_library(capture trafmat_common ${BZIP2_LIBRARY} PkgConfig::isal PkgConfig::lz4
                    PkgConfig::lzma PkgConfig::xxhash PkgConfig::zstd)
