# Compiles the headers of all modules together. Two types of the same name are then an error, whereas
# the linker would silently mix their inline functions.
file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h)
list(FILTER headers EXCLUDE REGEX "-inl\\.h$")
list(TRANSFORM headers REPLACE "(.+)" "#include \"\\1\"")
list(JOIN headers "\n" includes)
file(CONFIGURE OUTPUT all_headers.cpp CONTENT "@includes@\n" @ONLY)
add_library(all_headers OBJECT ${CMAKE_CURRENT_BINARY_DIR}/all_headers.cpp)
target_link_libraries(all_headers PRIVATE tidemark_cli_commands tidemark_worker)
target_compile_options(all_headers PRIVATE -O0 -Wno-unused-function)
