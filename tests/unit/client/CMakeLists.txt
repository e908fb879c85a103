rwal_add_test(client rwal_client rwal_net)
