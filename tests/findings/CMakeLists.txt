tidemark_add_python_tests(findings states)

# The scripts compile their programs against an installation. This target only gives clang-tidy their
# compile commands.
file(GLOB programs CONFIGURE_DEPENDS */*.c */*.cpp)
add_library(finding_programs OBJECT EXCLUDE_FROM_ALL ${programs})
target_include_directories(finding_programs PRIVATE support)
target_compile_definitions(finding_programs PRIVATE _GNU_SOURCE=)
target_link_libraries(finding_programs PRIVATE tidemark)
