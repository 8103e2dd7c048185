// Usage: restart_setup_program OPERATION. Before tdm_init_worker, rank 1 waits for the file
// "begin", performs OPERATION, and waits for the file "continue". Its name tells which file it
// awaits. With SKIP_WAITS in the environment it waits for neither. INPUT_PATH replaces "input".
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>
#include <thread>

#include "restart/system/raw_system_call.h"

namespace {

void wait_for_file(const char* name) {
  if (std::getenv("SKIP_WAITS") != nullptr) return;
  ::prctl(PR_SET_NAME, name);
  while (::access(name, F_OK) != 0) ::usleep(2000);
}

bool read_input() {
  std::string word;
  const char* const path = std::getenv("INPUT_PATH");
  std::ifstream(path != nullptr ? path : "input") >> word;
  return word == "terrain";
}

bool block_signal() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGUSR1);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  ::sigprocmask(SIG_BLOCK, nullptr, &signals);
  return ::sigismember(&signals, SIGUSR1) == 1;
}

// Fortran's runtime does the same.
bool install_backtrace_handlers() {
  for (const int signal : {SIGSEGV, SIGSYS}) std::signal(signal, std::_Exit);
  return std::signal(SIGSYS, std::_Exit) == std::_Exit;
}

bool start_child() {
  const pid_t child_id = ::fork();
  if (child_id == 0) std::_Exit(0);
  return ::waitpid(child_id, nullptr, 0) == child_id;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::map<std::string, bool (*)()> operations{
      {"read_input", read_input},
      {"block_signal", block_signal},
      {"backtrace_handlers", install_backtrace_handlers},
      {"buffered_output", [] { return std::puts("banner") >= 0; }},
      {"flushed_output", [] { return std::puts("banner") >= 0 && std::fflush(stdout) == 0; }},
      {"append", [] { return (std::ofstream("log", std::ios::app) << "started\n").good(); }},
      {"inline_call", [] { return tidemark::call_kernel(SYS_mkdirat, AT_FDCWD, "d", 0700), true; }},
      {"open_pipe", [] { return ::close(::open("pipe", O_RDONLY | O_NONBLOCK)) == 0; }},
      {"signal_handler", [] { return std::signal(SIGUSR1, std::_Exit) != SIG_ERR; }},
      {"thread", [] { return std::thread([] {}).join(), true; }},
      {"child", start_child}};
  if (std::string(std::getenv("TIDEMARK_RANK")) == "1") {
    wait_for_file("begin");
    if (!operations.at(arguments[1])()) return 3;
    wait_for_file("continue");
  }
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) std::printf("restart count %d\n", tdm_get_restart_count());
  return tdm_finalize_worker();
}
