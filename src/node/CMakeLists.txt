rwal_add_library(node PUBLIC rwal_replica)
