#!/usr/bin/env bash
# Usage: build.sh runtime|flood BUILD_DIRECTORY OUTPUT_DIRECTORY
#
# Builds the portable tarball of one install component. It needs micromamba.
# CMAKE_BUILD_PARALLEL_LEVEL limits the number of compilers. ETCD_DIRECTORY has a static `etcd` and
# its `licenses/`; by default, build_etcd.sh builds them.
set -euo pipefail

component=${1:?expected a component: runtime or flood}
build_directory=$(realpath -m "${2:?expected a build directory}")
output_directory=$(realpath -m "${3:?expected an output directory}")
recipe_directory=$(dirname "$(realpath "$0")")
environments=$build_directory/environments

# Creates the environment of $1.yml, unless it exists. Further arguments are options of micromamba.
create_environment() {
  local specification=$recipe_directory/$1.yml prefix=$environments/$1
  cmp -s "$specification" "$prefix/specification.yml" && return
  rm -rf "$prefix"
  CONDA_OVERRIDE_GLIBC=2.28 micromamba create --quiet --yes --prefix "$prefix" \
    --file "$specification" "${@:2}"
  cp "$specification" "$prefix/specification.yml"
}

etcd_directory=${ETCD_DIRECTORY:-$build_directory/etcd}
if [[ $component = runtime && -z ${ETCD_DIRECTORY:-} &&
  $recipe_directory/build_etcd.sh -nt $etcd_directory/etcd ]]; then
  "$recipe_directory/build_etcd.sh" "$etcd_directory"
fi

create_environment toolchain
# OpenSSL and other libraries read configuration files under the prefix that is written into them.
# That must not be the build directory, which any user might create on another machine.
for name in runtime "$component"; do
  create_environment "$name" --relocate-prefix /etc
  # The build still needs the real prefix in the pkg-config files.
  sed -i -E "s#(=|-[IL])/etc\b#\1$environments/$name#g" "$environments/$name"/*/pkgconfig/*.pc
done

export PATH=$environments/toolchain/bin:$PATH
export CC=x86_64-conda-linux-gnu-gcc CXX=x86_64-conda-linux-gnu-g++ FC=x86_64-conda-linux-gnu-gfortran
# libtidemark contains its C++ runtime, because a user's program loads that of an older compiler.
# A plugin would load only into the very release of gfortran that builds the tarball.
cmake -S "$recipe_directory/../.." -B "$build_directory/cmake" -G Ninja --log-level=WARNING \
  -DCMAKE_PREFIX_PATH="$environments/runtime;$environments/$component" -DCMAKE_INSTALL_LIBDIR=lib \
  -DCMAKE_SHARED_LINKER_FLAGS=-static-libstdc++ -DTIDEMARK_GFORTRAN_PLUGIN=OFF \
  -DTIDEMARK_BUILD_TESTS=OFF -DTIDEMARK_BUILD_BENCHMARKS=OFF -DTIDEMARK_BUILD_EXAMPLES=OFF \
  -DTIDEMARK_BUILD_WHEEL=ON -DTIDEMARK_WHEEL_PYTHON="$environments/toolchain/bin/python" \
  -DTIDEMARK_WITH_GDAL="$([ "$component" = flood ] && echo ON || echo OFF)"
cmake --build "$build_directory/cmake" -- -k 0

prefix=$build_directory/$component
rm -rf "$prefix"
cmake --install "$build_directory/cmake" --component "$component" --strip --prefix "$prefix" >/dev/null
python "$recipe_directory/bundle_dependencies.py" "$component" "$environments/$component" "$prefix"
if [ "$component" = runtime ]; then
  install -D -t "$prefix/libexec/tidemark" "$etcd_directory/etcd"
  cp -r "$etcd_directory/licenses" "$prefix/share/doc/tidemark/third-party/etcd"
fi

# Both tarballs unpack into the same directory.
version=$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$build_directory/cmake/CMakeCache.txt")
name=$([ "$component" = flood ] && echo tidemark-flood || echo tidemark)
tarball=$output_directory/$name-$version-linux-x86_64.tar.gz
mkdir -p "$output_directory"
tar --create --gzip --file "$tarball" --directory "$build_directory" --owner=0 --group=0 \
  --mode=go=u-w --transform "s,^$component,tidemark-$version-linux-x86_64,S" "$component"
echo "Wrote $tarball"
