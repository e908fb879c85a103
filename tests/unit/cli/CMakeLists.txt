rwal_add_test(cli rwal_cli_support)
