rwal_add_library(storage PUBLIC rwal_io)
