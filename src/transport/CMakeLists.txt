# Asio, spdlog and xxHash are used as headers, so the binaries need no shared library for them.
find_package(OpenSSL 1.1.1 REQUIRED)
tidemark_add_module(transport tidemark_common Threads::Threads OpenSSL::SSL)
# Asio 1.22 otherwise selects its allocator by include order, so one file frees with `delete` what
# another got from aligned_alloc().
target_compile_definitions(tidemark_transport PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
if(TIDEMARK_SANITIZERS MATCHES thread)
  # ThreadSanitizer ignores Asio's fences. Its mutexes order the same accesses.
  target_compile_options(tidemark_transport PUBLIC -Wno-tsan)
endif()
