# rattler-build build --recipe packaging/conda --channel conda-forge --output-dir out/conda
context:
  version: 0.2.0

recipe:
  name: tidemark
  version: ${{ version }}

source:
  path: ../..

outputs:
  - package:
      name: tidemark
    build:
      script:
        - cmake -B build -G Ninja $CMAKE_ARGS -DTIDEMARK_BUILD_TESTS=OFF
          -DTIDEMARK_BUILD_BENCHMARKS=OFF -DTIDEMARK_BUILD_EXAMPLES=OFF -DTIDEMARK_WITH_GDAL=OFF
          -DTIDEMARK_GFORTRAN_PLUGIN=OFF
        - cmake --build build --parallel $CPU_COUNT
        - cmake --install build --component runtime --strip
        # Nodes that ssh starts have no activated environment, and so no etcd in PATH.
        - mkdir -p $PREFIX/libexec/tidemark
        - ln -s ../../bin/etcd $PREFIX/libexec/tidemark/etcd
    requirements:
      build:
        - ${{ compiler('c') }}
        - ${{ compiler('cxx') }}
        - ${{ compiler('fortran') }}
        - ${{ stdlib('c') }}
        - cmake >=3.25
        - ninja
        - pkg-config
        - protobuf-c
      host: [asio, cereal, cli11, fmt, jemalloc, libcapstone, libcurl, libhwy, nlohmann_json,
             openssl, protobuf-c, spdlog >=1.16, xxhash]
      run:
        - etcd >=3.4.10,<3.8
      # Only the headers and static libraries of these packages are used.
      ignore_run_exports:
        from_package: [fmt, libcapstone, libhwy, spdlog, xxhash]
    tests:
      - files:
          source: [tests/system/consumer/sum.c]
        requirements:
          run:
            - ${{ compiler('c') }}
            - ${{ stdlib('c') }}
            - pkg-config
        script:
          - $CC tests/system/consumer/sum.c -o sum $(pkg-config --cflags --libs tidemark)
          - test "$(tidemark run --nodes 2 --workers 4 -- ./sum </dev/null)" = "sum 10"
    about:
      summary: Distributed shared memory that survives the loss of a machine

  - package:
      name: tidemark-python
    build:
      noarch: python
      script: $PYTHON -m pip install --no-deps --no-build-isolation ./bindings/python
    requirements:
      host: [python >=3.9, pip, setuptools]
      run:
        - python >=3.9
        - numpy >=1.21
        - tidemark ==${{ version }}
    tests:
      - python:
          imports: [tidemark]
    about:
      summary: NumPy arrays in Tidemark's shared memory

  - package:
      name: tidemark-flood
    build:
      script:
        - cmake -B build -G Ninja $CMAKE_ARGS -DTIDEMARK_BUILD_TESTS=OFF
          -DTIDEMARK_BUILD_BENCHMARKS=OFF -DTIDEMARK_BUILD_EXAMPLES=OFF -DTIDEMARK_GFORTRAN_PLUGIN=OFF
        - cmake --build build --parallel $CPU_COUNT --target tidemark-flood
        - cmake --install build --component flood --strip
        - mkdir -p $PREFIX/libexec
        - mv $PREFIX/bin/tidemark-flood $PREFIX/libexec
        - cp packaging/conda/tidemark-flood $PREFIX/bin
    requirements:
      build:
        - ${{ compiler('c') }}
        - ${{ compiler('cxx') }}
        - ${{ stdlib('c') }}
        - cmake >=3.25
        - ninja
        - pkg-config
        - protobuf-c
      # The pkg-config file of cairo requires those of the packages after it.
      host: [asio, cereal, cli11, fmt, jemalloc, libcapstone, libcurl, libhwy, nlohmann_json,
             openssl, protobuf-c, spdlog >=1.16, xxhash, libgdal-core, libgdal-netcdf, sqlite >=3.40,
             cairo, expat, freetype, glib, xorg-xorgproto, zlib]
      run:
        - ${{ pin_subpackage('tidemark', exact=True) }}
        - libgdal-netcdf
        # Older releases overwrite the library of libsqlite.
        - sqlite >=3.40
      ignore_run_exports:
        from_package: [expat, fmt, freetype, glib, jemalloc, libcapstone, libcurl, libhwy,
                       openssl, protobuf-c, spdlog, sqlite, xxhash, zlib]
    tests:
      - script: [tidemark-flood --help]
    about:
      summary: The coastal flood solver of Tidemark

about:
  license: MIT
  license_file: LICENSE
