if(NOT TIDEMARK_HAS_RESTART)
  return()
endif()
add_library(output_guard MODULE interposers.cpp)
set_target_properties(
  output_guard PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden
                          LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/libexec/tidemark)
target_include_directories(output_guard PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(output_guard PRIVATE -fno-exceptions)
# Without symbol versions it also loads in a container that has an older C library.
target_link_options(output_guard PRIVATE -nodefaultlibs LINKER:--no-as-needed)
target_link_libraries(output_guard PRIVATE -l:libdl.so.2)
install(TARGETS output_guard DESTINATION libexec/tidemark)
