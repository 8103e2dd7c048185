# The third-party libraries of the runtime tarball.
channels:
  - conda-forge
dependencies:
  - asio=1.36
  - cereal=1.3
  - cli11=2
  - fmt=12
  - jemalloc=5
  - libcapstone=5
  - libcurl=8
  - libhwy=1
  - nlohmann_json=3
  - openssl=3
  - protobuf-c=1
  - spdlog>=1.16,<2
  - xxhash=0.8
