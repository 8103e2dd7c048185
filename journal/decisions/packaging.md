# Packaging for clusters

## The problem

University clusters run RHEL or Rocky 8 and 9, without root. The tarball from Debian 12's toolchain
required `GLIBCXX_3.4.30`, Debian's libcurl and GDAL, and an etcd that such clusters do not have.

## Decisions

| Decision | Alternative, and why not |
|---|---|
| Build with conda-forge's GCC 14 and glibc 2.28 sysroot | A Rocky 8 container needs a container engine. A static glibc cannot load the site's name service modules |
| `libtidemark` contains libstdc++, hidden by its version script, and uses the system's `libgcc_s` | A bundled `libstdc++.so.6` loses against the older one that the user's program has already loaded. Thread cancellation unwinds the I/O wrappers with the system's unwinder |
| Third-party libraries are in `lib/tidemark/`, found through `DT_RPATH` | In `lib/`, users' programs would load our OpenSSL. `DT_RUNPATH` yields to the `LD_LIBRARY_PATH` of environment modules |
| The libraries get the prefix `/etc` | By default OpenSSL would read its configuration from the build directory, which any user might create on another machine |
| etcd is in `libexec/tidemark/` | In `bin/` it would hide the site's, and nodes that ssh starts do not have `bin/` in `PATH` anyway |
| The flood application is a second tarball | It has 71 MB, and the runtime has 47 MB |

These alternatives were rejected by reasoning, and not built.

## What broke

- fmt 12 moved `fmt::join`. glibc 2.28 lacks `mallinfo2`, `gettid` and the names of three `madvise`
  values. GCC 11 lacks `make_shared_for_overwrite`. Clang and aarch64 needed no further change.
- The first guess was that any gfortran could compile the module. RHEL 8's gfortran 8 has no
  `SELECT RANK`. It did link to the compiled module, but passed rank 0 for every null pointer, and
  the module needed a symbol of `GFORTRAN_10`. `tdm_map_array` now has a procedure per type and rank:
  one include file, typed by each module's `IMPLICIT` statement, so that no preprocessor is needed.
- The bundled libcurl looks for CA certificates in `/etc/ssl/cacert.pem`, which none of the target
  distributions has. The etcd client now names the system's file.

## etcd

| Source | Result |
|---|---|
| conda-forge | 3.4.16 at most, which is past its end of life. The conda recipe still depends on it |
| Debian's executables: 3.4.23 in Debian 12, 3.5.16 in 13, 3.5.30 in 14 | All need glibc 2.34 |
| One of those with a bundled glibc | Not built. The host's preloaded libraries would meet a foreign loader |
| A static build from Debian 14's Go source packages | Chosen: 2.5 CPU-minutes. The 56 `etcd` tests pass with it. Debian 14 is not released, so its packages still change |

## The trial

An ordinary user unpacked both tarballs in a chroot that held only glibc 2.28, BusyBox and the
runtime libraries of gfortran, under the seccomp filter. Three nodes ran on loopback hosts with the
bundled etcd, and one was killed. The Fortran example, compiled by gfortran 8.5, printed the serial
checksum. `tidemark-flood` read NetCDF, drew its map, and matched its serial run bit for bit.
