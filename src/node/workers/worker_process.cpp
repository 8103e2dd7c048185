#include "node/workers/worker_process.h"

#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>
#include <string>
#include <vector>

#include "common/progress.h"
#include "restart/system/disk_calls.h"

namespace tidemark {
namespace {

// Each exit passes through the state of a blocked one, for a moment.
constexpr std::chrono::seconds kBlockedProgramTimeout{2};

SubprocessOptions add_channel(SubprocessOptions options, const NodeChannel& channel) {
  options.environment.insert(options.environment.begin(), channel.get_environment_entry());
  // Valgrind otherwise resumes an access after a page fault with outdated registers, or at
  // the call that precedes it.
  const char* valgrind_options = std::getenv("VALGRIND_OPTS");
  options.environment.push_back(
      std::string("VALGRIND_OPTS=--px-default=allregs-at-each-insn --vex-guest-chase=no ") +
      (valgrind_options == nullptr ? "" : valgrind_options));
  for (const int descriptor : channel.get_inherited_descriptors()) {
    options.descriptors[descriptor] = descriptor;
  }
  return options;
}

// Returns the status of a process whose threads have all exited, except for its disk thread, which
// is being killed.
std::optional<int> read_blocked_exit_status(pid_t process_id) try {
  // Indices of the fields of proc_pid_stat(5) that follow the name.
  constexpr size_t kStateIndex = 0;
  constexpr size_t kPendingSignalsIndex = 28;
  constexpr size_t kExitCodeIndex = 49;
  const auto read_fields = [](const std::filesystem::path& directory) {
    std::string text;
    std::getline(std::ifstream(directory / "stat"), text, '\0');
    std::istringstream fields(text.substr(text.rfind(')') + 1));
    return std::vector<std::string>(std::istream_iterator<std::string>(fields), {});
  };
  const std::filesystem::path process = "/proc/" + std::to_string(process_id);
  if (read_fields(process).at(kStateIndex) != "Z") return std::nullopt;
  bool has_disk_thread = false;
  for (const auto& entry : std::filesystem::directory_iterator(process / "task")) {
    const std::filesystem::path& thread = entry.path();
    if (thread.filename() == process.filename()) continue;
    std::string name;
    std::getline(std::ifstream(thread / "comm"), name);
    const auto pending_signals = std::stoul(read_fields(thread).at(kPendingSignalsIndex));
    if (name != kDiskThreadName || (pending_signals & (1U << (SIGKILL - 1))) == 0)
      return std::nullopt;
    // This throws without ptrace access, in which case the exit code would read as 0.
    has_disk_thread = !std::filesystem::read_symlink(thread / "exe").empty();
  }
  if (!has_disk_thread) return std::nullopt;
  return std::stoi(read_fields(process).at(kExitCodeIndex));
} catch (const std::exception&) {
  // An entry of /proc can vanish or be inaccessible. The status then comes from waitpid().
  return std::nullopt;
}

}  // namespace

WorkerProcess::WorkerProcess(asio::io_context& io_context, SubprocessOptions options,
                             const NodeChannel& channel, ExitHandler on_exit)
    : on_exit_(std::move(on_exit)),
      child_signals_(io_context, {SIGCHLD}, [this](int) { report_exit(); }),
      process_(add_channel(std::move(options), channel)) {
  // One handler may start hundreds of processes, and each start waits for its execve().
  record_progress();
}

void WorkerProcess::detect_blocked_exit() {
  if (has_exited()) return;
  if (const std::optional<int> wait_status = read_blocked_exit_status(get_process_id()))
    abandon_process(*wait_status);
}

void WorkerProcess::detect_blocked_program(pid_t program_id) {
  if (has_exited() || read_blocked_exit_status(program_id) != 0) return;
  const auto now = std::chrono::steady_clock::now();
  if (!blocked_program_time_) blocked_program_time_ = now;
  if (now - *blocked_program_time_ < kBlockedProgramTimeout) return;
  signal_process_trees({get_process_id()}, SIGKILL);
  abandon_process(0);
}

void WorkerProcess::abandon_process(int wait_status) {
  process_.abandon_process(wait_status);
  // The handler runs later, because it may destroy this object.
  ::kill(::getpid(), SIGCHLD);
}

void WorkerProcess::report_exit() {
  const std::optional<int> wait_status = process_.poll_status();
  if (wait_status && on_exit_) std::exchange(on_exit_, {})(*wait_status);
}

}  // namespace tidemark
