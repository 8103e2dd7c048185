#pragma once

#include <csignal>
#include <cstdint>

namespace tidemark::test {

#ifdef __x86_64__
// Returns a value that no replay reproduces. Nothing traps RDTSC while SIGSEGV is blocked.
inline uint64_t read_unlogged_timestamp() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGSEGV);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const uint64_t count = __builtin_ia32_rdtsc();
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return count;
}
#endif

}  // namespace tidemark::test
