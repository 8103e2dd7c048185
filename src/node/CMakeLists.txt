find_package(nlohmann_json REQUIRED)
tidemark_add_module(node tidemark_channel tidemark_diagnosis tidemark_membership tidemark_snapshot
                    tidemark_stencil_service tidemark_restart_image tidemark_stdio
                    nlohmann_json::nlohmann_json)

pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
if(TIDEMARK_SANITIZERS)
  # A sanitizer replaces the allocator itself.
  target_compile_definitions(tidemark_node PUBLIC TIDEMARK_SANITIZER_HEAP)
else()
  target_link_libraries(tidemark_node PUBLIC PkgConfig::jemalloc)
endif()
