find_library(AIO_LIBRARY aio REQUIRED)
rwal_add_library(io PUBLIC rwal_format PRIVATE ${AIO_LIBRARY})
