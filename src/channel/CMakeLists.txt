rwal_add_library(channel PUBLIC rwal_protocol)
