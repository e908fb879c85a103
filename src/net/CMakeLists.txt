find_package(OpenSSL 3 REQUIRED)
rwal_add_library(net PUBLIC rwal_channel rwal_pki OpenSSL::SSL)
# Its <linux/tcp.h> conflicts with <netinet/tcp.h>.
set_source_files_properties(segment_counts.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
