#!/usr/bin/env bash
# Usage: check_tarball.sh TARBALL TOOLCHAIN_PREFIX BUILD_DIRECTORY
#
# Checks the runtime tarball on glibc 2.28 and on the system calls of Linux 4.18. TOOLCHAIN_PREFIX
# is the environment that built it, and BUILD_DIRECTORY has the target imitate_linux_4_18.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/../../..")
tarball=$(realpath "$1") toolchain=$(realpath "$2") build_directory=$(realpath "$3")
old_kernel=$build_directory/bin/imitate_linux_4_18

directory=$(realpath "$(mktemp -d)")
trap 'rm -rf "$directory"' EXIT
source "$repository/tests/system/tarball/old_glibc.sh"
cd "$directory"
prefix=$directory/prefix
manual=$prefix/share/doc/tidemark
export PKG_CONFIG_PATH=$prefix/lib/pkgconfig
mkdir "$prefix"
tar -xf "$tarball" -C "$prefix" --strip-components 1
read -ra flags < <(pkg-config --cflags --libs tidemark)

list_binaries() { find "$prefix" -type f \( -name '*.so*' -o -path '*/bin/*' \); }

# Prints the higher of the symbol version $1_$2 and those of its kind that the other arguments need.
get_highest_version() {
  { echo "$1_$2"; objdump -p "${@:3}" | grep -E '^ +0x' | grep -oE "\b$1_.*"; } | sort -V | tail -n 1
}

check_symbol_versions() {
  mapfile -t binaries < <(list_binaries)
  get_highest_version GLIBC 2.28 "${binaries[@]}" | expect_lines GLIBC_2.28
  objdump -p "${binaries[@]}" | sed -nE '/R(UN)?PATH.*[ :]\//p' | expect_lines
  # A user's program supplies libgcc_s, which may be that of GCC 8.
  get_highest_version GCC 7.0.0 "$prefix/lib/libtidemark.so" | expect_lines GCC_7.0.0
  "$toolchain/bin/patchelf" --print-needed "$prefix/lib/libtidemark.so" |
    sed -E '/^(ld-linux|lib(c|dl|gcc_s|m|pthread|rt)\.so)/d' | expect_lines
}

check_contents() {
  ls "$manual"/{LICENSE,docs/guide/tutorial.md,third-party/{asio,etcd,libcurl,libstdcxx,openssl}/*} \
    "$prefix"/share/tidemark/tidemark-*.whl >/dev/null
}

# 3.4 is past its end of life. A static executable runs on any glibc.
check_etcd_is_maintained_and_static() {
  local etcd=$prefix/libexec/tidemark/etcd
  { echo 3.5.0; "$etcd" --version | sed -n 's/^etcd Version: //p'; } | sort -V | sed '$d' |
    expect_lines 3.5.0
  objdump -p "$etcd" | sed -n '/INTERP\|NEEDED/p' | expect_lines
}

check_examples_build_with_system_compilers() {
  local examples=$manual/examples
  c++ -std=c++20 "$examples/tutorial/serial.cpp" -o serial
  c++ -std=c++20 "$examples/tutorial/restartable.cpp" -o restartable "${flags[@]}"
  gfortran "$prefix/include/tidemark/fortran/tidemark.f90" "$examples/fortran/groundwater.f90" \
    -o groundwater $(pkg-config --libs tidemark)
  for program in restartable groundwater; do
    "$prefix/bin/tidemark" run --nodes 2 --workers 4 -- "./$program" 60 20 |
      expect_lines "$(./serial 60 20)"
  done
}

# RHEL 8 has this release. The Fortran module must work both as source and as compiled.
check_programs_build_with_gcc_8() {
  local tools=$directory/gcc-8/bin/x86_64-conda-linux-gnu module=$prefix/include/tidemark/fortran
  micromamba create --quiet --yes --prefix "$directory/gcc-8" --channel conda-forge \
    gcc_linux-64=8.5 gfortran_linux-64=8.5 sysroot_linux-64=2.28
  "$tools-gcc" -std=gnu99 -pthread "$repository/tests/system/tarball/read_file.c" -o read_file \
    "${flags[@]}"
  cp "$repository/tests/bindings/workers/scenarios.f90" .
  rm -f ./*.mod
  "$tools-gfortran" -fopenmp -I"$module" scenarios.f90 -o with_library -ltidemark_fortran \
    $(pkg-config --libs tidemark)
  "$tools-gfortran" -fopenmp "$module/tidemark.f90" scenarios.f90 -o with_source \
    $(pkg-config --libs tidemark)
  get_highest_version GFORTRAN 8 with_library | expect_lines GFORTRAN_8
  for program in with_library with_source; do
    for scenario in kinds ranks statuses; do
      "$prefix/bin/tidemark" run --nodes 3 -- "./$program" "$scenario" | expect_lines passed
    done
  done
}

# The tarball's own module has no plugin. Debian's gfortran has the headers for one.
check_fortran_arguments_are_current() {
  local compiler=$directory/gcc-8/bin/x86_64-conda-linux-gnu-gfortran
  local matrix=(python3 -B "$repository/tests/bindings/compilers/run_matrix.py" --sample-size 20)
  local PATH=$prefix/bin:$PATH
  mkdir matrix
  (cd matrix && "${matrix[@]}" options gfortran -O3)
  # Usage: check_module_build SUPPORT COMPILER CMAKE_OPTION...
  check_module_build() {
    FC=$2 cmake -S "$prefix/include/tidemark/fortran" -B "module-$1" "${@:3}" >/dev/null
    cmake --build "module-$1" >/dev/null
    cmake --install "module-$1" --prefix "prefix-$1" >/dev/null
    (cd matrix && PKG_CONFIG_PATH=$directory/prefix-$1/lib/pkgconfig "${matrix[@]}" "$1" "$2" -O3)
  }
  check_module_build plugin gfortran
  check_module_build options "$compiler" -DTIDEMARK_GFORTRAN_PLUGIN=OFF
}

# The hosts are loopback addresses of this process, and PATH offers no program.
check_several_hosts_need_only_old_glibc() {
  local network=127.$((200 + ($$ >> 16) % 50)).$((($$ >> 8) % 256)) process_ids=()
  use_old_glibc ./read_file
  use_old_glibc "$prefix/bin/tidemark"
  echo "shared text" >input
  for index in 0 1 2; do
    timeout 240 "$old_kernel" env -i PATH=/absent TIDEMARK_SECRET="tarball-$directory" \
      "$prefix/bin/tidemark" node --hosts "$network.1,$network.2,$network.3" --node-index $index \
      --workers 3 -- ./read_file input >output-$index &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id"; done
  expect_lines "shared text" <output-0
}

# Runs the fault tests of automatic restart on programs of GCC 8 that load glibc 2.28.
check_killed_ranks_continue_on_old_glibc() {
  local tools=$directory/gcc-8/bin/x86_64-conda-linux-gnu jobs=$repository/tests/restart/jobs
  mkdir bin
  ln -s "$prefix/bin/tidemark" "$old_kernel" bin
  "$tools-gcc" -O2 -pthread "$jobs/programs/solver.c" -o bin/restart_solver_c "${flags[@]}"
  "$tools-gcc" -O2 -fopenmp "$jobs/programs/solver.c" -o bin/restart_solver_openmp "${flags[@]}"
  for program in bin/restart_solver_*; do use_old_glibc "$program"; done
  TIDEMARK_BINARY_DIRECTORY=$directory/bin \
    PYTHONPATH=$jobs:$repository/tests/faults:$repository/bench/scripts \
    "$old_kernel" python3 -B -m unittest solver_test -k test_c_survives -k test_old_kernel
}

for name in symbol_versions contents etcd_is_maintained_and_static \
  examples_build_with_system_compilers programs_build_with_gcc_8 fortran_arguments_are_current \
  several_hosts_need_only_old_glibc killed_ranks_continue_on_old_glibc; do
  echo "check_$name"
  "check_$name" </dev/null
done
echo "The tarball passed all checks."
