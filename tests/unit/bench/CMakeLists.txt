rwal_add_test(bench rwal_bench)
