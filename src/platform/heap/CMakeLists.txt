rwal_add_library(heap PUBLIC rwal_base)
set_source_files_properties(memory_copy.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)

# Batches are allocated and freed by different threads. glibc's per-thread arenas then hold three times the
# live memory (journal/memory.md). Sanitizers bring their own allocator.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  pkg_check_modules(TCMALLOC REQUIRED IMPORTED_TARGET libtcmalloc_minimal)
  target_link_libraries(rwal_heap PRIVATE PkgConfig::TCMALLOC)
  target_compile_definitions(rwal_heap PRIVATE RWAL_HAS_TCMALLOC)
endif()
