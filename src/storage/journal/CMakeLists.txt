rwal_add_library(journal PUBLIC rwal_storage)
