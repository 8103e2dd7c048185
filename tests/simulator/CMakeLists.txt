find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(tidemark_simulator STATIC ${sources})
target_include_directories(tidemark_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tidemark_simulator PUBLIC tidemark_stencil_service tidemark_membership
                                                Threads::Threads)

add_executable(tidemark-simulate main.cpp)
target_link_libraries(tidemark-simulate PRIVATE tidemark_simulator CLI11::CLI11)

add_subdirectory(scaling)
