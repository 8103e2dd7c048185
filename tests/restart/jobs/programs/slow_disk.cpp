// Preloaded into nodes. While the file "slow-PID" exists in the working directory, the disk thread
// of that process, which seeks before each write, writes nothing.
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <string>
#include <thread>

extern "C" off_t lseek(int descriptor, off_t offset, int origin) noexcept {
  const std::string path = "slow-" + std::to_string(::getpid());
  while (::syscall(SYS_gettid) != ::getpid() && ::access(path.c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return ::syscall(SYS_lseek, descriptor, offset, origin);
}
