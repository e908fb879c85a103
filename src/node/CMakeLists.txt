rwal_add_library(node PUBLIC rwal_placement rwal_replica)
