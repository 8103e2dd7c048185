# The installed tree is relocatable: every file finds the others by a relative path.
include(CMakePackageConfigHelpers)

file(RELATIVE_PATH library_from_binary ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
set_property(TARGET tidemark-doctor-worker APPEND PROPERTY INSTALL_RPATH
             $ORIGIN/${library_from_binary})
install(TARGETS tidemark_cli tidemark-doctor-worker)
if(TARGET tidemark-flood)
  set_property(TARGET tidemark-flood APPEND PROPERTY INSTALL_RPATH $ORIGIN/${library_from_binary})
  install(TARGETS tidemark-flood COMPONENT flood)
endif()
set(restrict_header $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
string(APPEND restrict_header $<INSTALL_INTERFACE:$<INSTALL_PREFIX>/${CMAKE_INSTALL_INCLUDEDIR}>
       /tidemark/restrict.h)
foreach(language C CXX)
  target_compile_options(tidemark INTERFACE
    $<$<COMPILE_LANG_AND_ID:${language},Clang,IntelLLVM>:-include${restrict_header}>)
endforeach()
install(TARGETS tidemark EXPORT TidemarkTargets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
if(TARGET tidemark_decoder)
  install(TARGETS tidemark_decoder DESTINATION ${CMAKE_INSTALL_LIBDIR}/tidemark)
endif()
install(DIRECTORY include/tidemark TYPE INCLUDE)

# The manual and the examples keep the repository's layout, because they link to each other.
set(manual_directory ${CMAKE_INSTALL_DATADIR}/doc/tidemark)
install(FILES CHANGELOG.md CONTRIBUTING.md LICENSE README.md DESTINATION ${manual_directory})
install(FILES bench/README.md DESTINATION ${manual_directory}/bench)
install(DIRECTORY docs examples journal DESTINATION ${manual_directory}
        PATTERN CMakeLists.txt EXCLUDE PATTERN tests EXCLUDE PATTERN __pycache__ EXCLUDE)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Tidemark)
install(EXPORT TidemarkTargets NAMESPACE Tidemark:: DESTINATION ${package_directory})
install(FILES cmake/TidemarkConfig.cmake DESTINATION ${package_directory})
write_basic_package_version_file(TidemarkConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/TidemarkConfigVersion.cmake DESTINATION ${package_directory})

file(RELATIVE_PATH include_from_library ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/tidemark.pc.in tidemark.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/tidemark.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(PROJECT_IS_TOP_LEVEL)
  include(${CMAKE_CURRENT_LIST_DIR}/Package.cmake)
else()
  # A parent project uses the same name as after find_package().
  add_library(Tidemark::tidemark ALIAS tidemark)
endif()
