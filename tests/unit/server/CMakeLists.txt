rwal_add_test(server rwal_server)
