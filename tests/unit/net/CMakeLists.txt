rwal_add_test(net rwal_net)
