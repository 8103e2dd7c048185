#!/usr/bin/env bash
# Usage: unpack_for_old_glibc.sh TARBALL TOOLCHAIN_PREFIX OUTPUT_DIRECTORY
#
# Unpacks the runtime tarball, and makes its command load the glibc 2.28 of TOOLCHAIN_PREFIX.
set -euo pipefail

mkdir "$3"
toolchain=$(realpath "$2") directory=$(realpath "$3")
source "$(dirname "$0")/old_glibc.sh"
tar -xf "$1" -C "$directory" --strip-components 1
use_old_glibc "$directory/bin/tidemark"
