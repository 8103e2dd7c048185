tidemark_add_module(restart_image tidemark_restart_system ${CMAKE_DL_LIBS})
