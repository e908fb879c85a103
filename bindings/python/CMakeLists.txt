# Builds librwal for the wheel, and installs it beside the libraries that a plain Linux system lacks.
cmake_minimum_required(VERSION 3.25)
project(rwal_python LANGUAGES CXX)

add_subdirectory(../.. rwal EXCLUDE_FROM_ALL)
set_target_properties(rwal_shared PROPERTIES INSTALL_RPATH $ORIGIN EXCLUDE_FROM_ALL OFF)
install(TARGETS rwal_shared
  RUNTIME_DEPENDENCIES PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|gcc_s|stdc\\+\\+|ssl|crypto)\\."
  LIBRARY DESTINATION . NAMELINK_SKIP)
