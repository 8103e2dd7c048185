tidemark_enable_fortran()
find_package(OpenMP REQUIRED COMPONENTS Fortran)
add_executable(tidemark-example-groundwater groundwater.f90)
target_link_libraries(tidemark-example-groundwater PRIVATE Tidemark::fortran OpenMP::OpenMP_Fortran)
# Without fused operations, every language gives the same bits.
target_compile_options(tidemark-example-groundwater
                       PRIVATE $<$<Fortran_COMPILER_ID:GNU>:-ffp-contract=off>)

pkg_check_modules(EXAMPLE_NETCDF QUIET IMPORTED_TARGET netcdf)
if(EXAMPLE_NETCDF_FOUND)
  add_executable(tidemark-example-aquifer map_file.f90 aquifer.f90)
  target_link_libraries(tidemark-example-aquifer PRIVATE Tidemark::fortran OpenMP::OpenMP_Fortran
                                                         PkgConfig::EXAMPLE_NETCDF)
endif()
