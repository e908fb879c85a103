rwal_add_library(client PUBLIC rwal_format PRIVATE rwal_config $<TARGET_NAME_IF_EXISTS:rwal_net>)
