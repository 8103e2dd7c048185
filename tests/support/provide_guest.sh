#!/usr/bin/env bash
# Usage: provide_guest.sh DIRECTORY [KERNEL_PACKAGE]
#
# Unpacks a Debian kernel, BusyBox and the NFS server into DIRECTORY, unless they are there, and prints
# that directory. The findings that boot a guest take it from GUEST_PACKAGE_DIRECTORY.
set -euo pipefail

directory=$(realpath -m "${1:?expected a directory}")
if [ ! -s "$directory/VERSIONS" ]; then
  source /etc/os-release
  versions=$("$(dirname "$0")/../../cmake/unpack-debian-packages.sh" "$VERSION_CODENAME" "$directory" \
    '@(linux-image|busybox|nfs|rpcbind|keyutils|libnfsidmap|libevent|libwrap)*.deb' \
    "${2:-linux-image-amd64}" busybox-static nfs-kernel-server)
  "$directory/bin/busybox" depmod -b "$directory" "$(basename "$directory"/lib/modules/*)"
  echo "$versions" >"$directory/VERSIONS"
fi
echo "$directory"
