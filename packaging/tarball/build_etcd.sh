#!/usr/bin/env bash
# Usage: build_etcd.sh OUTPUT_DIRECTORY
#
# Builds a static etcd from the Go sources in Debian, and writes `etcd` and `licenses/`.
# conda-forge's etcd is past its end of life, and Debian's executable needs glibc 2.34.
# The packages come from this machine's Debian mirror, and are unpacked, not installed.
set -euo pipefail

output_directory=$(realpath -m "${1:?expected an output directory}")
# The Debian release that has the current patch release of a maintained etcd.
suite=forky

source /etc/os-release
if [ "$ID" != debian ]; then
  echo "Building etcd needs Debian, not $ID. Set ETCD_DIRECTORY; see docs/guide/installation.md." >&2
  exit 1
fi
unpack_packages=$(dirname "$(realpath "$0")")/../../cmake/unpack-debian-packages.sh

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
mkdir -p result/licenses
"$unpack_packages" $suite root 'golang-*.deb' golang-etcd-server-dev golang-go \
  >result/licenses/VERSIONS

GOENV=off GOFLAGS='' GOROOT=$directory/root/usr/lib/go GOPATH=$directory/root/usr/share/gocode \
  GOCACHE=$directory/go-cache GO111MODULE=off CGO_ENABLED=0 \
  root/usr/lib/go/bin/go build -trimpath -ldflags=-s -o result/etcd go.etcd.io/etcd/server

for file in root/usr/share/doc/*/copyright; do
  cp "$file" "result/licenses/$(basename "$(dirname "$file")")"
done
mkdir -p "$output_directory"
cp -r result/licenses result/etcd "$output_directory"
