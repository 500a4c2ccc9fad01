trafmat_add_library(capture trafmat_common PkgConfig::pcap ZLIB::ZLIB)
