find_package(fmt REQUIRED)
tidemark_add_module(common fmt::fmt-header-only)
# These header-only libraries have no CMake package on some distributions.
find_path(ASIO_INCLUDE_DIR asio.hpp REQUIRED)
find_path(CEREAL_INCLUDE_DIR cereal/cereal.hpp REQUIRED)
find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)
target_include_directories(tidemark_common SYSTEM PUBLIC ${ASIO_INCLUDE_DIR} ${CEREAL_INCLUDE_DIR}
                                                         ${XXHASH_INCLUDE_DIR})
# Asio 1.22 otherwise picks its allocator by include order.
target_compile_definitions(tidemark_common PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
