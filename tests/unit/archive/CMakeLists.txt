rwal_add_test(archive rwal_archive)
