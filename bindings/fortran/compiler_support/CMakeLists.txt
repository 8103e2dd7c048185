# Adds to tidemark_fortran the options with which its users are compiled and linked. Sets
# compile_flags and link_flags to the same, for pkg-config.
option(TIDEMARK_GFORTRAN_PLUGIN "Build the gfortran plugin if GCC's plugin headers are installed" ON)

# A sanitized plugin would not load into the compiler.
set_directory_properties(PROPERTIES LINK_OPTIONS "")
get_directory_property(compile_options COMPILE_OPTIONS)
list(FILTER compile_options EXCLUDE REGEX "^-f.*sanitize")
set_directory_properties(PROPERTIES COMPILE_OPTIONS "${compile_options}")

if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU AND TIDEMARK_GFORTRAN_PLUGIN)
  execute_process(COMMAND ${CMAKE_Fortran_COMPILER} -print-file-name=plugin/include/gcc-plugin.h
                  OUTPUT_VARIABLE plugin_header OUTPUT_STRIP_TRAILING_WHITESPACE)
endif()

if(IS_ABSOLUTE "${plugin_header}")
  enable_language(CXX)
  add_library(tidemark_gfortran MODULE gfortran_plugin.cpp gfortran_section_checks.cpp
                                       gfortran_component_strides.cpp
                                       gfortran_transfer.cpp)
  get_filename_component(plugin_include_directory ${plugin_header} DIRECTORY)
  target_include_directories(tidemark_gfortran SYSTEM PRIVATE ${plugin_include_directory})
  target_compile_options(tidemark_gfortran PRIVATE -fno-rtti)
  set_target_properties(tidemark_gfortran PROPERTIES PREFIX "" CXX_STANDARD 14 CXX_EXTENSIONS ON)
  install(TARGETS tidemark_gfortran DESTINATION ${CMAKE_INSTALL_LIBDIR}/tidemark)
  # Only a custom target precedes the compilation, and not just the link, of its dependents.
  add_custom_target(tidemark_compiler_support DEPENDS tidemark_gfortran)
  add_dependencies(tidemark_fortran tidemark_compiler_support)

  set(plugin_file tidemark/tidemark_gfortran.so)
  string(CONCAT plugin_path $<BUILD_INTERFACE:$<TARGET_FILE:tidemark_gfortran>>
         $<INSTALL_INTERFACE:$<INSTALL_PREFIX>/${CMAKE_INSTALL_LIBDIR}/${plugin_file}>)
  target_compile_options(tidemark_fortran INTERFACE
                         $<$<COMPILE_LANGUAGE:Fortran>:-fplugin=${plugin_path}>)
  set(plugin_flag "-fplugin=\${libdir}/${plugin_file}")
elseif(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  if(TIDEMARK_GFORTRAN_PLUGIN)
    message(WARNING "${CMAKE_Fortran_COMPILER} has no plugin headers, so Fortran programs will be "
                    "slower, and some of their copies of shared arrays will not be detected. "
                    "Install gcc-VERSION-plugin-dev or gcc-plugin-devel, and run CMake again.")
  endif()
  # Link-time optimization needs these too.
  set(link_options --param=sccvn-max-alias-queries-per-access=0 --param=ipa-max-aa-steps=0
                   -fno-split-loops)
  set(options ${link_options})
  if(CMAKE_Fortran_COMPILER_VERSION VERSION_GREATER_EQUAL 10)
    list(APPEND options -fno-inline-arg-packing)
  endif()
  target_sources(tidemark_fortran PRIVATE ${CMAKE_CURRENT_SOURCE_DIR}/gfortran_wrappers.c)
  list(APPEND link_options -Wl,--wrap=_gfortran_internal_pack,--wrap=free)
elseif(CMAKE_Fortran_COMPILER_ID STREQUAL LLVMFlang AND
       CMAKE_Fortran_COMPILER_VERSION VERSION_GREATER_EQUAL 22)
  # pkg-config would drop a repeated -mmlir, which sets the same variables.
  set(options -mllvm=-force-no-alias=false -mllvm=-no-inline-hlfir-copy-in)
  target_sources(tidemark_fortran PRIVATE ${CMAKE_CURRENT_SOURCE_DIR}/flang_wrappers.c)
  set(link_options -Wl,--wrap=_FortranACopyInAssign,--wrap=_FortranACopyOutAssign)
else()
  message(WARNING "Tidemark has no support for ${CMAKE_Fortran_COMPILER_ID} "
                  "${CMAKE_Fortran_COMPILER_VERSION}. A procedure that synchronizes must take "
                  "shared arrays as pointers; see docs/guide/fortran.md.")
endif()

foreach(option IN LISTS options)
  target_compile_options(tidemark_fortran INTERFACE $<$<COMPILE_LANGUAGE:Fortran>:${option}>)
endforeach()
target_link_options(tidemark_fortran INTERFACE ${link_options})

string(JOIN " " flags ${plugin_flag} ${options})
set(compile_flags "${flags}" PARENT_SCOPE)
string(JOIN " " flags ${link_options})
set(link_flags "${flags}" PARENT_SCOPE)
