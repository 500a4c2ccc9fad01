trafmat_add_library(client trafmat_control trafmat_rpc Boost::url)
