#!/bin/bash
# Builds the tutorial's solver in a project that gets this repository's HEAD through FetchContent,
# as docs/guide/installation.md describes, and compares it with a serial run. It compiles all of Tidemark,
# so it is not part of ctest.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/../..")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
cp -r "$repository"/examples/{arguments.h,tutorial} .
cat >CMakeLists.txt <<EOF
cmake_minimum_required(VERSION 3.25)
project(Solver CXX)
set(CMAKE_CXX_STANDARD 20)
include(FetchContent)
FetchContent_Declare(Tidemark GIT_REPOSITORY "file://$repository"
                     GIT_TAG $(git -C "$repository" rev-parse HEAD))
FetchContent_MakeAvailable(Tidemark)
add_executable(serial tutorial/serial.cpp)
add_executable(solver tutorial/restartable.cpp)
target_link_libraries(solver PRIVATE Tidemark::tidemark)
EOF
cmake -S . -B build -GNinja --log-level=WARNING
cmake --build build --parallel "${JOBS:-$(nproc)}" | tail -n 20
build/serial 100 50 >expected
build/_deps/tidemark-build/bin/tidemark run --nodes 2 -- build/solver 100 50 | diff expected -
echo passed
