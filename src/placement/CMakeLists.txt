rwal_add_library(placement PUBLIC rwal_config)
