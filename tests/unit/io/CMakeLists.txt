rwal_add_test(io rwal_io rwal_test_support)
