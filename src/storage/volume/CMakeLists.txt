rwal_add_library(volume PUBLIC rwal_journal)
