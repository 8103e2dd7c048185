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
  echo "Building etcd needs Debian, not $ID. Set ETCD_DIRECTORY; see docs/installation.md." >&2
  exit 1
fi
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
  "Release: $VERSION_CODENAME" | sed -n 1p)

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
mkdir -p lists/partial archives/partial root result/licenses
touch status
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" >sources.list

# The private state directory leaves the machine's own package lists unchanged.
run_apt() {
  apt-get -qq -o Dir::Etc::SourceList="$directory/sources.list" -o Dir::Etc::SourceParts=- \
    -o Dir::State="$directory" -o Dir::State::status="$directory/status" \
    -o Dir::Cache="$directory" -o APT::Sandbox::User="$(id -un)" "$@"
}
run_apt update --error-on=any
run_apt install --download-only --no-install-recommends golang-etcd-server-dev golang-go
printf '%s\0' archives/golang-*.deb | xargs -0 -P 4 -I {} dpkg-deb --extract {} root

GOENV=off GOFLAGS='' GOROOT=$directory/root/usr/lib/go GOPATH=$directory/root/usr/share/gocode \
  GOCACHE=$directory/go-cache GO111MODULE=off CGO_ENABLED=0 \
  root/usr/lib/go/bin/go build -trimpath -ldflags=-s -o result/etcd go.etcd.io/etcd/server

for file in root/usr/share/doc/*/copyright; do
  cp "$file" "result/licenses/$(basename "$(dirname "$file")")"
done
for file in archives/golang-*.deb; do dpkg-deb --show "$file"; done >result/licenses/VERSIONS
mkdir -p "$output_directory"
cp -r result/licenses result/etcd "$output_directory"
