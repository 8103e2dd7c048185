# Sourced after setting `toolchain`, the environment that built the tarball, and `directory`, which
# contains the unpacked tarball.
old_libraries=$toolchain/x86_64-conda-linux-gnu/sysroot/lib64
old_loader=$old_libraries/ld-linux-x86-64.so.2

# Compares standard input with the arguments, which are the expected lines.
expect_lines() { diff --label expected --label actual -u <(for line; do echo "$line"; done) -; }

# Makes an executable load glibc 2.28, and checks that it loads no library of this machine.
use_old_glibc() {
  # Patches a copy: writing fails with ETXTBSY while a process of the last job is still exiting.
  "$toolchain/bin/patchelf" --set-interpreter "$old_loader" --output "$1.patched" "$1"
  "$toolchain/bin/patchelf" --force-rpath --add-rpath "$old_libraries" "$1.patched"
  chmod --reference="$1" "$1.patched"
  mv "$1.patched" "$1"
  "$old_loader" --list "$1" | sed "\|$directory/|d; \|$toolchain/|d; /linux-vdso/d" | expect_lines
}
