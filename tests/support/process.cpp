#include "support/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "common/posix.h"

namespace tidemark::test {
namespace {

std::string get_last_bytes(const std::string& text) {
  constexpr size_t kMaxSize = 16384;
  return text.size() <= kMaxSize ? text : "[...]" + text.substr(text.size() - kMaxSize);
}

std::string describe_output(const std::string& output, const std::string& error_output) {
  return fmt::format("\nstdout:\n{}\nstderr:\n{}", get_last_bytes(output),
                     get_last_bytes(error_output));
}

// Removes a job's warning about the affinity mask that it has inherited from the test run.
std::string remove_affinity_warning(std::string text) {
  cpu_set_t mask{};
  ::sched_getaffinity(0, sizeof mask, &mask);
  const size_t index = text.find(fmt::format("workers, but may use only {} of", CPU_COUNT(&mask)));
  if (index == std::string::npos) return text;
  const size_t start = text.rfind('\n', index) + 1;
  return text.erase(start, text.find('\n', index) + 1 - start);
}

}  // namespace

void wait_until(const std::function<bool()>& condition, const std::string& description) {
  const auto deadline = std::chrono::steady_clock::now() + kDeadline;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error("timeout while waiting for " + description);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  return contents.str();
}

void write_file(const std::filesystem::path& path, const std::string& contents) {
  if (!(std::ofstream(path, std::ios::binary) << contents << std::flush)) {
    throw std::runtime_error("cannot write " + path.string());
  }
}

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "tidemark-test-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) check_system_call(-1, "creating " + path);
  path_ = std::filesystem::canonical(path);
  std::filesystem::create_directory(get_scratch_path());
}

TemporaryDirectory::~TemporaryDirectory() {
  for (pid_t process_id : find_processes()) ::kill(process_id, SIGKILL);
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

std::vector<pid_t> TemporaryDirectory::find_processes() const {
  std::vector<pid_t> process_ids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t process_id = 0;
    std::error_code ignored_error;
    if (std::istringstream(entry.path().filename()) >> process_id &&
        std::filesystem::read_symlink(entry.path() / "cwd", ignored_error) == path_) {
      process_ids.push_back(process_id);
    }
  }
  return process_ids;
}

std::ostream& operator<<(std::ostream& stream, const ProcessResult& result) {
  return stream << "exit status " << result.exit_status
                << describe_output(result.output, result.error_output);
}

Process::Process(const TemporaryDirectory& directory, const std::vector<std::string>& command,
                 const std::vector<std::string>& environment) {
  static std::atomic<unsigned> process_count = 0;
  const std::string prefix = directory.get_path() / fmt::format("process-{}", process_count++);
  output_path_ = prefix + ".stdout";
  error_path_ = prefix + ".stderr";

  std::vector<std::string> words = {
      "env", "--default-signal", "--chdir=" + directory.get_path().string(),
      "HOME=" + directory.get_path().string(), "TMPDIR=" + directory.get_scratch_path().string()};
  words.insert(words.end(), environment.begin(), environment.end());
  words.insert(words.end(), command.begin(), command.end());
  std::vector<char*> arguments;
  arguments.reserve(words.size() + 1);
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND;
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output_path_.c_str(), kFlags, 0600);
  ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, error_path_.c_str(), kFlags, 0600);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const int error =
      ::posix_spawnp(&process_id_, "env", &actions, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "starting env");
}

Process::~Process() {
  if (has_exited()) return;
  ::kill(-process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

void Process::send_signal(int signal_number) {
  if (!has_exited()) ::kill(process_id_, signal_number);
}

bool Process::has_exited() {
  int status = 0;
  if (!exit_status_ && ::waitpid(process_id_, &status, WNOHANG) == process_id_) {
    exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return exit_status_.has_value();
}

void Process::wait_for_condition(const std::function<bool()>& condition,
                                 const std::string& description) {
  try {
    wait_until(
        [&] {
          const bool had_exited = has_exited();
          if (condition()) return true;
          if (!had_exited) return false;
          throw std::runtime_error(fmt::format("exit status {} while waiting for {}",
                                               exit_status_.value_or(0), description));
        },
        description);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(error.what() + describe_output(read_output(), read_error_output()));
  }
}

void Process::wait_for_output(const std::string& text) {
  wait_for_condition(
      [&] { return (read_output() + read_error_output()).find(text) != std::string::npos; },
      "the output '" + text + "'");
}

ProcessResult Process::wait_for_exit() {
  wait_for_condition([this] { return has_exited(); }, "the exit of the process");
  return {exit_status_.value_or(0), read_output(), remove_affinity_warning(read_error_output())};
}

}  // namespace tidemark::test
