// Preloaded into nodes. While the file "slow-PID" exists in the working directory, the disk thread
// of that process, which seeks before each write, writes nothing. While "full-PID" exists, its
// writes fail.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <string>
#include <thread>

namespace {

bool has_fault(const std::string& name) {
  const std::string path = name + "-" + std::to_string(::getpid());
  return ::syscall(SYS_gettid) != ::getpid() && ::access(path.c_str(), F_OK) == 0;
}

}  // namespace

extern "C" off_t lseek(int descriptor, off_t offset, int origin) noexcept {
  while (has_fault("slow")) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  if (has_fault("full")) {
    errno = ENOSPC;
    return -1;
  }
  return ::syscall(SYS_lseek, descriptor, offset, origin);
}
