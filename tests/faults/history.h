// What a worker of the fault tests does outside the system: it appends its operations to a file
// and stops at the breakpoints that a test sets. Files are in the working directory.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <climits>
#include <csignal>
#include <string>
#include <thread>

#include "restart/system/raw_system_call.h"

namespace tidemark::faults {

// One JSON object per line, each in one write(), so a killed process loses no completed record.
// One thread uses an object.
class History {
 public:
  History()
      : file_(::open(fmt::format("history-{}-{}.jsonl", get_time_us(), ::getpid()).c_str(),
                     O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0644)) {}
  History(const History&) = delete;
  ~History() { ::close(file_); }

  // `format` gives the members that follow "event" and "time_us".
  template <class... Values>
  void record_event(const char* event, fmt::format_string<Values...> format,
                    Values&&... values) const {
    const std::string line =
        fmt::format("{{\"event\":\"{}\",\"time_us\":{},{}}}\n", event, get_time_us(),
                    fmt::format(format, std::forward<Values>(values)...));
    if (::write(file_, line.data(), line.size()) != std::ssize(line)) {
      throw std::system_error(errno, std::generic_category(), "cannot write the history");
    }
  }

  // `wrong_count` of `read_count` values that were read back differ from the expected ones.
  void record_comparison(const char* name, uint64_t step, size_t read_count,
                         size_t wrong_count) const {
    record_event("comparison", R"("name":"{}","step":{},"read_count":{},"wrong_count":{})", name,
                 step, read_count, wrong_count);
  }

 private:
  static int64_t get_time_us() {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  }

  int file_;
};

// An audit or a rebuild runs beside the worker, in a process of the trial program.
inline bool is_detached_replay() {
  std::array<char, PATH_MAX> path{};
  call_kernel(SYS_readlinkat, AT_FDCWD, "/proc/self/exe", path.data(), path.size() - 1);
  return std::string_view(path.data()).ends_with("tidemark-doctor-worker");
}

// Renames the file NAME.breakpoint, if it exists, to NAME.reached. If the file holds a number, the
// worker continues, and its node is killed that many microseconds later. Otherwise the worker
// waits until NAME.reached is removed. The system calls bypass the input log, because a replay must
// not stop at the breakpoint again.
inline void pass_breakpoint(const std::string& name) {
  const std::string reached_path = name + ".reached";
  const std::string breakpoint_path = name + ".breakpoint";
  if (is_detached_replay() || call_kernel(SYS_renameat, AT_FDCWD, breakpoint_path.c_str(), AT_FDCWD,
                                          reached_path.c_str()) != 0)
    return;
  std::array<char, 32> delay_text{};
  const long file = call_kernel(SYS_openat, AT_FDCWD, reached_path.c_str(), O_RDONLY);
  const bool has_delay = call_kernel(SYS_read, file, delay_text.data(), delay_text.size() - 1) > 0;
  call_kernel(SYS_close, file);
  if (has_delay) {
    std::thread([delay = std::chrono::microseconds(std::stol(delay_text.data()))] {
      std::this_thread::sleep_for(delay);
      call_kernel(SYS_kill, 0, SIGKILL);
    }).detach();
    return;
  }
  while (call_kernel(SYS_faccessat, AT_FDCWD, reached_path.c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace tidemark::faults
