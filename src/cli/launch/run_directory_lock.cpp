#include "cli/launch/run_directory_lock.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <thread>

#include "snapshot/directory_lock.h"

namespace tidemark {
namespace {

constexpr int kPollIntervalMs = 100;
constexpr std::chrono::seconds kReleaseTimeout{3};
constexpr std::chrono::seconds kHolderExitTimeout{1};
// The holder sends one of the first two bytes, and possibly the third later.
constexpr char kLocked = 'L';
constexpr char kInUse = 'U';
constexpr char kSuperseded = 'S';

bool wait_until_readable(const FileDescriptor& socket, int timeout_ms) {
  pollfd request{.fd = socket.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, timeout_ms)) == 1;
}

// Holds the lock until the parent closes `socket`.
void hold_lock(const std::filesystem::path& path, const FileDescriptor& socket) try {
  DirectoryLock lock(path / ".launcher", /*job_id=*/0);
  DirectoryLock::Result result{};
  // The holder of a launcher that has just been killed needs a moment to exit.
  const auto deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  while ((result = lock.try_lock_exclusive()) != DirectoryLock::Result::locked) {
    if (result == DirectoryLock::Result::in_use && std::chrono::steady_clock::now() > deadline)
      break;
    if (wait_until_readable(socket, kPollIntervalMs)) return;
  }
  // A reader of the job's output must not wait for this process.
  const FileDescriptor null_device(::open("/dev/null", O_RDWR));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    ::dup2(null_device.get(), descriptor);
  const bool is_locked = result == DirectoryLock::Result::locked;
  ::send(socket.get(), is_locked ? &kLocked : &kInUse, 1, MSG_NOSIGNAL);
  while (is_locked && !wait_until_readable(socket, kPollIntervalMs)) {
    if (!lock.get_lease()->is_superseded) continue;
    ::send(socket.get(), &kSuperseded, 1, MSG_NOSIGNAL);
    return;
  }
} catch (const std::exception& error) {
  // The job does not need the directory for its result, so a full one does not prevent it.
  spdlog::warn("--run-directory {} is not locked against launchers on other hosts: {}",
               path.string(), error.what());
}

}  // namespace

RunDirectoryLock::RunDirectoryLock(const std::string& path)
    : description_("--run-directory " + path) {
  if (path.empty()) return;
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) throw std::system_error(error, description_);
  directory_ = FileDescriptor(
      check_system_call(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC), description_));
  const std::string conflict = description_ + " is in use by another job";
  if (::flock(directory_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw std::runtime_error(conflict);

  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                    "socketpair");
  holder_socket_ = FileDescriptor(sockets[0]);
  FileDescriptor parent_socket(sockets[1]);
  holder_id_ = check_system_call(::fork(), "fork");
  if (holder_id_ == 0) {
    holder_socket_ = {};
    directory_ = {};
    ::prctl(PR_SET_NAME, "tdm-run-lock");
    hold_lock(path, parent_socket);
    ::_exit(0);
  }
  parent_socket = {};
  char answer = 0;
  TEMP_FAILURE_RETRY(::recv(holder_socket_.get(), &answer, 1, 0));
  if (answer != kInUse) return;
  ::waitpid(holder_id_, nullptr, 0);
  throw std::runtime_error(conflict);
}

RunDirectoryLock::~RunDirectoryLock() {
  if (holder_id_ == 0) return;
  ::shutdown(holder_socket_.get(), SHUT_WR);
  const auto deadline = std::chrono::steady_clock::now() + kHolderExitTimeout;
  while (::waitpid(holder_id_, nullptr, WNOHANG) == 0 &&
         std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void RunDirectoryLock::check_ownership() const {
  char answer = 0;
  if (holder_id_ != 0 && ::recv(holder_socket_.get(), &answer, 1, MSG_DONTWAIT) == 1)
    throw std::runtime_error("another job has taken over " + description_);
}

}  // namespace tidemark
