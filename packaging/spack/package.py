"""The Spack recipe. It is untested: Spack has never run it. See docs/guide/installation.md."""

from spack.package import depends_on, license, variant, version
from spack_repo.builtin.build_systems.cmake import CMakePackage


class Tidemark(CMakePackage):
    """Distributed shared memory that survives the loss of a machine."""

    # There is no public download. `spack dev-build` uses the checkout in the working directory.
    url = "file://tidemark-0.2.0.tar.gz"
    manual_download = True

    license("MIT")
    version("0.2.0")

    variant("flood", default=False, description="Build tidemark-flood")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type="build")
    depends_on("asio@1.22:")
    depends_on("capstone@4:")
    depends_on("cereal@1.3:")
    depends_on("cli11@2.1:")
    depends_on("curl@7.88: +nghttp2 tls=openssl")
    depends_on("fmt@9:")
    depends_on("highway@1.0.3:")
    depends_on("gmp", type="build")
    depends_on("jemalloc@5.3:")
    depends_on("nlohmann-json@3.11:")
    depends_on("protobuf-c@1.4:")
    depends_on("protobuf", type="build")
    depends_on("openssl@3:")
    depends_on("spdlog@1.10:")
    depends_on("xxhash@0.8.1:")
    depends_on("etcd@3.4.10:3.7", type="run")
    depends_on("cairo +fc +ft +png", when="+flood")
    depends_on("gdal@3.6: +netcdf", when="+flood")

    def cmake_args(self) -> list[str]:
        return [
            self.define("TIDEMARK_BUILD_TESTS", False),
            self.define("TIDEMARK_BUILD_BENCHMARKS", False),
            self.define("TIDEMARK_BUILD_EXAMPLES", False),
            self.define_from_variant("TIDEMARK_WITH_GDAL", "flood"),
        ]
