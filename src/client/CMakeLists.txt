rwal_add_library(client PUBLIC rwal_format)
