#include <sys/socket.h>
#include <unistd.h>
#include <x86intrin.h>

#include <array>
#include <cstdio>
#include <cstdlib>

#include "scenarios.h"

namespace tidemark::test {
namespace {

void pass_barriers(int count) {
  for (int index = 0; index < count; ++index) {
    tdm_wait_barrier();
    pass_kill_point();
  }
}

}  // namespace

void write_timestamp_counter() {
  auto* values = map_elements<uint64_t>("timestamps", tdm_get_worker_count());
  if (tdm_get_barrier_count() == 0) tdm_wait_barrier();
  if (tdm_get_barrier_count() == 1) values[tdm_get_rank()] = __rdtsc();
  pass_barriers(4 - static_cast<int>(tdm_get_barrier_count()));
}

void keep_socket_open() {
  std::array<int, 2> sockets{};
  if (tdm_get_rank() == 1 && (::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) != 0 ||
                              ::write(sockets[0], "x", 1) != 1)) {
    std::abort();
  }
  pass_barriers(20);
}

}  // namespace tidemark::test
