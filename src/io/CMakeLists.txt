rwal_add_library(io PUBLIC rwal_format)
