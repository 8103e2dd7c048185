tidemark_add_module(restart_image tidemark_restart_system ${CMAKE_DL_LIBS})
if(TIDEMARK_HAS_RESTART)
  set(unused_sources unsupported_platform.cpp)
else()
  set(unused_sources kernel_state.cpp memory_saver.cpp process_image.cpp processor_features.cpp
                     restorer.cpp thread_state.cpp thread_suspension.cpp vdso.cpp)
endif()
set_source_files_properties(${unused_sources} PROPERTIES HEADER_FILE_ONLY ON)
