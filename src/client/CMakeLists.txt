rwal_add_library(client PUBLIC rwal_format PRIVATE rwal_config rwal_net)
