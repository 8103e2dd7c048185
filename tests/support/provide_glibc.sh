#!/usr/bin/env bash
# Usage: provide_glibc.sh DIRECTORY
#
# Unpacks glibc 2.41 of Debian 13 into DIRECTORY, unless it is there. Prints the directory of its
# libc.so.6 and loader, which is the value of GLIBC_DIRECTORY for the tests.
set -euo pipefail

directory=$(realpath -m "${1:?expected a directory}")
if [ ! -s "$directory/VERSIONS" ]; then
  versions=$("$(dirname "$0")/../../cmake/unpack-debian-packages.sh" trixie "$directory" \
    'libc6_*.deb' libc6)
  echo "$versions" >"$directory/VERSIONS"
fi
echo "$directory/usr/lib/x86_64-linux-gnu"
