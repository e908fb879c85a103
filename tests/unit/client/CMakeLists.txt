rwal_add_test(client rwal_client)
