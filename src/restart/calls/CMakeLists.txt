tidemark_add_module(restart_calls tidemark_restart_image tidemark_interpose)
if(TIDEMARK_HAS_RESTART)
  set_source_files_properties(unsupported.cpp PROPERTIES HEADER_FILE_ONLY ON)
else()
  # The reader is fuzzed under the sanitizers.
  set_property(TARGET tidemark_restart_calls PROPERTY SOURCES ${CMAKE_CURRENT_SOURCE_DIR}/unsupported.cpp
                                                      ${CMAKE_CURRENT_SOURCE_DIR}/record_reader.cpp)
endif()
# The clock wrappers call the originals through the library's own PLT; see redirect_functions().
target_compile_options(tidemark_restart_calls PRIVATE -fplt)
