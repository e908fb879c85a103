find_package(Boost 1.81 REQUIRED)
rwal_add_library(format PUBLIC rwal_base Boost::headers)
