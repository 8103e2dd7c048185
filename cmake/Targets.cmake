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

# Adds the subdirectories ARGN of src/<module>. Each is one target, and may include only the layers
# before it.
function(tidemark_add_layers module)
  set(higher_layers ${ARGN})
  foreach(layer IN LISTS ARGN)
    add_subdirectory(${layer})
    list(REMOVE_ITEM higher_layers ${layer})
    list(JOIN higher_layers "|" pattern)
    get_target_property(sources tidemark_${module}_${layer} SOURCES)
    foreach(source IN LISTS sources)
      file(STRINGS ${source} includes REGEX "^#include \"${module}/(${pattern})/")
      if(includes)
        message(FATAL_ERROR "${source} depends on a higher layer: ${includes}")
      endif()
    endforeach()
  endforeach()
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
