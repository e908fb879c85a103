find_package(OpenSSL REQUIRED)
foreach(directory store format read upload audit)
  add_subdirectory(${directory})
endforeach()
