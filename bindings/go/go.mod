module rwal.example/rwal

go 1.19
