#!/usr/bin/env bash
# Usage: unpack-debian-packages.sh SUITE OUTPUT_DIRECTORY PATTERN PACKAGE...
#
# Downloads the packages of another Debian release, with their dependencies, from this machine's
# Debian mirror. Those whose file names match PATTERN are unpacked into OUTPUT_DIRECTORY, and their
# versions are printed. Nothing is installed.
set -euo pipefail
shopt -s extglob

suite=${1:?expected a Debian suite}
output_directory=$(realpath -m "${2:?expected an output directory}")
pattern=${3:?expected a file name pattern}

source /etc/os-release
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
  "Release: $VERSION_CODENAME" | sed -n 1p)

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
mkdir -p lists/partial archives/partial "$output_directory"
touch status
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" >sources.list

# The private state directory leaves the machine's own package lists unchanged.
run_apt() {
  apt-get -qq -o Dir::Etc::SourceList="$directory/sources.list" -o Dir::Etc::SourceParts=- \
    -o Dir::State="$directory" -o Dir::State::status="$directory/status" \
    -o Dir::Cache="$directory" -o APT::Sandbox::User="$(id -un)" "$@" >&2
}
run_apt update --error-on=any
run_apt install --download-only --no-install-recommends "${@:4}"
printf '%s\0' archives/$pattern | xargs -0 -P 4 -I {} dpkg-deb --extract {} "$output_directory"
for file in archives/$pattern; do dpkg-deb --show "$file"; done
