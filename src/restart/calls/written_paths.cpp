#include "restart/calls/written_paths.h"

#include <fcntl.h>

#include <climits>
#include <mutex>
#include <set>

#include "restart/calls/descriptor_table.h"

namespace tidemark {
namespace {

constexpr size_t kMaxPathCount = size_t{1} << 16;

constinit std::mutex paths_mutex;
// Never destroyed: exit handlers write files too.
constinit std::set<std::string>* written_paths = nullptr;

// With signals blocked, no handler waits for its own thread, and no image has the mutex locked.
template <class Function>
void access_paths(Function&& function) {
  const unsigned long signals = ~to_signal_bit(SIGSYS);
  unsigned long old_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &old_signals, sizeof signals);
  {
    const LibraryScope scope;
    const std::scoped_lock lock(paths_mutex);
    if (written_paths == nullptr) written_paths = new std::set<std::string>;
    function(*written_paths);
  }
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &old_signals, nullptr, sizeof old_signals);
}

std::string to_absolute_path(int directory, const char* path) {
  if (path[0] == '/') return path;
  if (directory != AT_FDCWD)
    return fmt::format("{}/{}", get_descriptor_path(directory).get_text(), path);
  std::string working_directory(PATH_MAX, '\0');
  call_kernel(SYS_getcwd, working_directory.data(), working_directory.size());
  return fmt::format("{}/{}", working_directory.c_str(), path);
}

}  // namespace

void add_written_path(int directory, const char* path) {
  // A child may have inherited the mutex locked.
  if (get_real_process_id() != log_state.process_id) return;
  access_paths([&](std::set<std::string>& paths) {
    if (paths.size() < kMaxPathCount) paths.insert(to_absolute_path(directory, path));
  });
}

void track_written_path(const Call& call) {
  if ((call.get_open_flags() & O_ACCMODE) != O_RDONLY) {
    add_written_path(call.get_directory(), call.get_path());
  } else if (call.number == SYS_rename || call.number == SYS_link) {
    add_written_path(AT_FDCWD, reinterpret_cast<const char*>(call.arguments[1]));
  } else if (call.number == SYS_renameat || call.number == SYS_renameat2 ||
             call.number == SYS_linkat) {
    add_written_path(static_cast<int>(call.arguments[2]),
                     reinterpret_cast<const char*>(call.arguments[3]));
  }
}

std::vector<std::string> get_written_paths() {
  std::vector<std::string> result;
  access_paths(
      [&](const std::set<std::string>& paths) { result.assign(paths.begin(), paths.end()); });
  return result;
}

}  // namespace tidemark
