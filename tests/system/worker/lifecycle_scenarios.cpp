// Programs that exercise a job's start, output and end.
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>
#include <utility>

#include "scenario.h"

namespace tidemark::test {
namespace {

void wait_at_barrier(const Arguments&) { tdm_wait_barrier(); }

volatile std::sig_atomic_t is_finalization_requested = 0;

// "exit_0" and "exit_1" take some time to write rank-R.closed, and exit with that status.
// "finalize" requests a finalization in the middle of a step, and "finalize_at_once" makes it
// without a delay. The others are "ignore" and "default".
void handle_sigterm(const std::string& reaction) {
  static const std::string path = fmt::format("rank-{}.closed", get_rank());
  static const int exit_status = reaction == "exit_1" ? 1 : 0;
  if (reaction == "ignore") std::signal(SIGTERM, SIG_IGN);
  if (reaction.starts_with("finalize")) {
    std::signal(SIGTERM, [](int) { is_finalization_requested = 1; });
  }
  if (!reaction.starts_with("exit")) return;
  std::signal(SIGTERM, [](int) {
    ::usleep(100'000);
    std::ignore = ::write(::creat(path.c_str(), 0600), "closed", 6);
    ::_exit(exit_status);
  });
}

// Restartable. Writes rank-R.pid, and runs steps until the file "stop" exists. Arguments: a number
// that tags this job's data, and optionally a reaction for handle_sigterm().
void run_until_stopped(const Arguments& arguments) {
  struct Slot {
    uint64_t value;
    bool is_last_step;
  };
  const uint64_t tag = std::stoull(arguments.at(0));
  if (arguments.size() > 1) handle_sigterm(arguments[1]);
  int recorded_restart_count = -1;
  const std::array slots = {map_array<Slot>("even", get_worker_count()),
                            map_array<Slot>("odd", get_worker_count())};
  for (uint64_t step = tdm_get_barrier_count();; ++step) {
    if (const int count = tdm_get_restart_count();
        count != std::exchange(recorded_restart_count, count)) {
      // After an automatic restart, getpid() returns the identifier of the first process.
      std::ofstream(fmt::format("rank-{}.pid", get_rank()))
          << std::filesystem::read_symlink("/proc/self").string();
    }
    const Slot* previous = slots.at((step + 1) % 2);
    for (unsigned rank = 0; rank < get_worker_count(); ++rank) {
      check_equal(previous[rank].value, step * tag, "value", rank);
    }
    if (previous[0].is_last_step) return;
    if (get_rank() == 0 && step % 20 == 3) {
      fmt::print("job {} is running\n", tag);
      std::fflush(stdout);
    }
    if (is_finalization_requested != 0) {
      if (arguments[1] == "finalize") std::this_thread::sleep_for(std::chrono::seconds(1));
      return;
    }
    slots.at(step % 2)[get_rank()] = {(step + 1) * tag, std::filesystem::exists("stop")};
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    tdm_wait_barrier();
  }
}

// Arguments: rank, exit status.
void exit_while_others_wait(const Arguments& arguments) {
  tdm_wait_barrier();
  if (get_rank() == std::stoul(arguments.at(0))) std::exit(std::stoi(arguments.at(1)));
  tdm_wait_barrier();
}

// Arguments: rank, exit status.
void exit_after_finalization(const Arguments& arguments) {
  const bool is_selected = get_rank() == std::stoul(arguments.at(0));
  tdm_finalize_worker();
  std::exit(is_selected ? std::stoi(arguments.at(1)) : 0);
}

// Argument: rank.
void abort_while_others_wait(const Arguments& arguments) {
  if (get_rank() == std::stoul(arguments.at(0))) std::abort();
  tdm_wait_barrier();
}

// The runtime library of gfortran ends its backtrace like this.
void raise_with_default_action(int signal) {
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// Restartable. The argument names how the first process of rank 1 ends. A second one would succeed.
void end_process_once(const Arguments& arguments) {
  if (get_rank() != 1 || tdm_get_restart_count() != 0) return;
  const std::string& method = arguments.at(0);
  if (method == "exit") std::exit(3);
  if (method == "_exit") ::_exit(0);
  if (method == "quick_exit") std::quick_exit(1);
  if (method == "abort") std::abort();
  if (method == "segfault") *const_cast<volatile char*>("read-only") = 0;
  if (method == "handler") {
    check_equal(std::signal(SIGFPE, raise_with_default_action) == SIG_DFL, true, "is_default", 0);
    std::raise(SIGFPE);
  }
  if (method.ends_with("after_finalization")) tdm_finalize_worker();
  if (method == "_exit_after_finalization") ::_exit(0);
  // The exit of a child process must not count as that of the worker.
  if (::fork() == 0) ::_exit(1);
  ::wait(nullptr);
  std::raise(SIGKILL);
}

// Argument: "exit" or "sleep", which one worker does instead of initializing.
void skip_initialization(const Arguments& arguments) {
  if (!std::filesystem::create_directory("claimed")) return;
  if (arguments.at(0) == "sleep") ::pause();
  std::exit(0);
}

void map_with_other_size(const Arguments&) {
  if (get_rank() == 0) map_array<char>("grid", 12288);
  tdm_wait_barrier();
  if (get_rank() == get_worker_count() - 1) map_array<char>("grid", 20480);
  tdm_wait_barrier();
}

void print_arguments(const Arguments& arguments) {
  if (get_rank() == get_worker_count() - 1) {
    std::ofstream("arguments") << fmt::format("<{}>", fmt::join(arguments, "><"));
  }
}

void print_environment(const Arguments&) {
  for (char** entry = environ; *entry != nullptr; ++entry) fmt::print("{}\n", *entry);
}

// Arguments: line count, line size. Writes each line in two parts to each stream.
void print_lines(const Arguments& arguments) {
  const std::string line(std::stoul(arguments.at(1)), static_cast<char>('a' + get_rank()));
  for (unsigned index = 0; index < std::stoul(arguments.at(0)); ++index) {
    for (std::FILE* stream : {stdout, stderr}) {
      for (const char* part : {line.c_str(), "\n"}) {
        std::fputs(part, stream);
        std::fflush(stream);
      }
    }
  }
}

// It is too long for the node to print it before the end of its line.
void print_line_part(const Arguments&) {
  fmt::print("{}", std::string(5000, 'x'));
  std::fflush(stdout);
}

// Follows print_line_part(), so each rank's only line spans its first checkpoint. The line ends
// once the file "stop" exists, and rank 0 creates "ready" before.
void complete_line_when_stopped(const Arguments& arguments) {
  print_line_part(arguments);
  tdm_wait_barrier();
  if (get_rank() == 0) std::filesystem::create_directory("ready");
  while (!std::filesystem::exists("stop")) ::usleep(10'000);
  fmt::print(" of rank {}\n", get_rank());
  std::fflush(stdout);
}

}  // namespace

Scenarios get_lifecycle_scenarios() {
  return {{"wait_at_barrier", {wait_at_barrier}},
          {"run_until_stopped", {run_until_stopped, TDM_RESTARTABLE}},
          {"exit_while_others_wait", {exit_while_others_wait}},
          {"exit_after_finalization", {exit_after_finalization}},
          {"abort_while_others_wait", {abort_while_others_wait}},
          {"end_process_once", {end_process_once, TDM_RESTARTABLE}},
          {"skip_initialization", {wait_at_barrier, 0, skip_initialization}},
          {"map_with_other_size", {map_with_other_size}},
          {"print_arguments", {print_arguments}},
          {"print_environment", {print_environment}},
          {"print_across_checkpoint", {complete_line_when_stopped, 0, print_line_part}},
          {"print_lines", {print_lines}}};
}

}  // namespace tidemark::test
