# The jar, with its native library inside. As the top-level project, it builds a library that needs only the C runtime
# and OpenSSL, and installs the jar and its POM into a Maven repository.
cmake_minimum_required(VERSION 3.25)
project(rwal_java LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release)
  endif()
  set(RWAL_SELF_CONTAINED ON CACHE BOOL "")
  add_subdirectory(../.. rwal EXCLUDE_FROM_ALL)
endif()
get_directory_property(version DIRECTORY ../.. DEFINITION PROJECT_VERSION)

find_package(Java 17 REQUIRED COMPONENTS Development)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} javac_path)
cmake_path(SET jni_include_directory NORMALIZE ${javac_path}/../../include)
set(javac ${Java_JAVAC_EXECUTABLE} --release 17 -encoding UTF-8 -Xlint:all,-path -Xdoclint:all,-missing
          $<$<BOOL:${CMAKE_COMPILE_WARNING_AS_ERROR}>:-Werror>)

file(GLOB java_sources CONFIGURE_DEPENDS src/main/java/rwal/*.java)
add_custom_command(OUTPUT classes.stamp BYPRODUCTS include/rwal_Native.h DEPENDS ${java_sources}
  COMMAND ${CMAKE_COMMAND} -E rm -rf classes
  COMMAND ${javac} -d classes -h include ${java_sources}
  COMMAND ${CMAKE_COMMAND} -E touch classes.stamp COMMAND_EXPAND_LISTS)
add_custom_target(rwal_java_classes DEPENDS classes.stamp)

file(GLOB native_sources CONFIGURE_DEPENDS src/main/cpp/*.cpp)
add_library(rwal_jni MODULE ${native_sources})
add_dependencies(rwal_jni rwal_java_classes)
target_compile_features(rwal_jni PRIVATE cxx_std_20)
target_include_directories(rwal_jni SYSTEM PRIVATE
  ${jni_include_directory} ${jni_include_directory}/linux ${CMAKE_CURRENT_BINARY_DIR}/include)
target_link_libraries(rwal_jni PRIVATE rwal_c_api)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/src/main/cpp/exports.map)
target_link_options(rwal_jni PRIVATE LINKER:--version-script=${version_script},--no-undefined,--strip-debug)
# The name has the value of the property os.arch.
string(REPLACE x86_64 amd64 architecture ${CMAKE_SYSTEM_PROCESSOR})
set_target_properties(rwal_jni PROPERTIES OUTPUT_NAME rwal_jni-${architecture} LIBRARY_OUTPUT_DIRECTORY native/rwal
                                          LINK_DEPENDS ${version_script})

add_custom_command(OUTPUT rwal.jar DEPENDS classes.stamp rwal_jni
  COMMAND ${Java_JAR_EXECUTABLE} --create --file rwal.jar -C classes . -C native rwal/$<TARGET_FILE_NAME:rwal_jni>)
add_custom_target(rwal_java ALL DEPENDS rwal.jar)

if(PROJECT_IS_TOP_LEVEL)
  set(artifact_directory rwal/rwal/${version})
  configure_file(rwal.pom.in rwal-${version}.pom @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rwal.jar DESTINATION ${artifact_directory} RENAME rwal-${version}.jar)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rwal-${version}.pom DESTINATION ${artifact_directory})
else()
  file(GLOB test_sources CONFIGURE_DEPENDS src/test/java/*.java examples/*.java)
  add_custom_command(OUTPUT test-classes.stamp DEPENDS ${test_sources} classes.stamp rwal_java_classes
    COMMAND ${CMAKE_COMMAND} -E rm -rf test-classes
    COMMAND ${javac} -d test-classes ${test_sources}
            -cp classes:/usr/share/java/junit-jupiter-api.jar:/usr/share/java/apiguardian-api.jar
    COMMAND ${CMAKE_COMMAND} -E touch test-classes.stamp COMMAND_EXPAND_LISTS)
  add_custom_target(rwal_java_tests ALL DEPENDS test-classes.stamp)
endif()
