tidemark_add_module(restart_system tidemark_common Threads::Threads ${CMAKE_DL_LIBS})
# Sanitizers own the address ranges and the signals that images need.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64" AND NOT TIDEMARK_SANITIZERS)
  set(TIDEMARK_HAS_RESTART ON CACHE INTERNAL "")
else()
  set(TIDEMARK_HAS_RESTART OFF CACHE INTERNAL "")
endif()
target_compile_definitions(tidemark_restart_system
                           PUBLIC TIDEMARK_HAS_RESTART=$<BOOL:${TIDEMARK_HAS_RESTART}>)
