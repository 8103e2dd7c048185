#!/usr/bin/env bash
# Usage: provide_openblas.sh DIRECTORY
#
# Unpacks this release's OpenBLAS into DIRECTORY, unless it is there, and prints the directory of its
# libraries. An installed OpenBLAS would replace the BLAS of every program on the machine.
set -euo pipefail

directory=$(realpath -m "${1:?expected a directory}")
if [ ! -s "$directory/VERSIONS" ]; then
  source /etc/os-release
  versions=$("$(dirname "$0")/../../cmake/unpack-debian-packages.sh" "$VERSION_CODENAME" \
    "$directory" 'libopenblas*.deb' libopenblas-pthread-dev)
  echo "$versions" >"$directory/VERSIONS"
fi
echo "$directory/usr/lib/x86_64-linux-gnu/openblas-pthread"
