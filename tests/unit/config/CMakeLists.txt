rwal_add_test(config rwal_config)
