#!/usr/bin/env bash
# Usage: run_with_glibc.sh GLIBC_DIRECTORY COMMAND [ARGUMENT...]
#
# Runs the command in a private mount namespace, in which every program loads the glibc of
# GLIBC_DIRECTORY; see provide_glibc.sh.
set -euo pipefail

((EUID == 0)) || user_option=--map-root-user
exec unshare ${user_option:-} --mount sh -ec '
  libraries=/usr/lib/x86_64-linux-gnu
  mount -t overlay -o "lowerdir=$1:$libraries" overlay $libraries
  getconf GNU_LIBC_VERSION
  shift
  exec "$@"' sh "$(realpath "${1:?expected a glibc directory}")" "${@:2}"
