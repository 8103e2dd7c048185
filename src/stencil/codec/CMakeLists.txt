find_package(hwy CONFIG REQUIRED)
tidemark_add_module(stencil_codec tidemark_diff)
target_link_libraries(tidemark_stencil_codec PRIVATE -Wl,--as-needed hwy::hwy)
