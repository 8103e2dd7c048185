# Defines the target <name>, whose precompiled header other targets reuse if they have the same code
# generation options. ARGN: headers besides the common ones. A header with a static initializer, such
# as <iostream> or Asio's, would add it to each object file of libtidemark.
function(tidemark_add_precompiled_header name)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(${name} PUBLIC tidemark_libraries)
  target_precompile_headers(
    ${name} PRIVATE <algorithm> <array> <atomic> <chrono> <deque> <filesystem> <functional> <map>
    <memory> <mutex> <optional> <set> <span> <string> <thread> <unordered_map> <variant> <vector>
    <fmt/format.h> <fmt/ranges.h> ${ARGN})
endfunction()

# Defines the static library tidemark_<name> from the current directory. ARGN: its dependencies.
function(tidemark_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(tidemark_${name} STATIC ${sources})
  set_target_properties(tidemark_${name} PROPERTIES LINKER_LANGUAGE CXX CXX_VISIBILITY_PRESET hidden)
  target_include_directories(tidemark_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                     ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(tidemark_${name} PUBLIC ${ARGN})
  target_precompile_headers(tidemark_${name} REUSE_FROM tidemark_module_header)
endfunction()

# Adds the directories src/<prefix><name> for the names in ARGN. The files of each may include only
# the directories before it.
function(tidemark_add_ordered_directories prefix)
  set(later_names ${ARGN})
  foreach(name IN LISTS ARGN)
    set(directory ${PROJECT_SOURCE_DIR}/src/${prefix}${name})
    add_subdirectory(${directory})
    list(REMOVE_ITEM later_names ${name})
    list(JOIN later_names "|" pattern)
    file(GLOB_RECURSE sources ${directory}/*.cpp ${directory}/*.h)
    foreach(source IN LISTS sources)
      file(STRINGS ${source} includes REGEX "^#include \"${prefix}(${pattern})/")
      if(includes)
        message(FATAL_ERROR "${source} depends on a higher layer: ${includes}")
      endif()
    endforeach()
  endforeach()
endfunction()

# Adds the subdirectories ARGN of src/<module> as its layers, from the lowest.
function(tidemark_add_layers module)
  tidemark_add_ordered_directories(${module}/ ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_tests from the current directory. ARGN: its dependencies,
# and after LONG_TESTS the patterns, as in --gtest_filter, of the tests that ctest starts first.
# Those after EXCLUSIVE_TESTS saturate a machine, so ctest runs them alone, before all others.
function(tidemark_add_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 ARGUMENT "" "" "LONG_TESTS;EXCLUSIVE_TESTS")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_tests PRIVATE tidemark_test_header GTest::gmock_main
                                              ${ARGUMENT_UNPARSED_ARGUMENTS})
  target_precompile_headers(${name}_tests REUSE_FROM tidemark_test_header)
  list(JOIN ARGUMENT_LONG_TESTS ":" filter)
  list(JOIN ARGUMENT_EXCLUSIVE_TESTS ":" exclusive_filter)
  set(options TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
              PROPERTIES TIMEOUT 600 LABELS ${name})
  gtest_discover_tests(${name}_tests TEST_FILTER "*-${filter}:${exclusive_filter}" ${options})
  if(filter)
    gtest_discover_tests(${name}_tests TEST_FILTER "${filter}" ${options} COST 100)
  endif()
  if(exclusive_filter)
    gtest_discover_tests(${name}_tests TEST_FILTER "${exclusive_filter}" ${options} COST 1000
                         RUN_SERIAL TRUE)
  endif()
endfunction()
