include("${CMAKE_CURRENT_LIST_DIR}/TidemarkTargets.cmake")
# A module for another compiler takes precedence if CMAKE_PREFIX_PATH names its prefix first.
find_package(TidemarkFortran QUIET CONFIG HINTS "${CMAKE_CURRENT_LIST_DIR}/../TidemarkFortran")
