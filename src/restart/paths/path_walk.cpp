#include "restart/paths/path_walk.h"

#include <fcntl.h>

#include <array>
#include <atomic>
#include <climits>

#include "restart/log/log_state.h"
#include "restart/paths/revalidation.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

struct PathWalk::Workspace {
  std::atomic<bool> is_used = false;
  std::array<char, PATH_MAX> resolved_path{};
  std::array<char, PATH_MAX> link_target{};
  std::array<char, size_t{2} * PATH_MAX> names{};
};

namespace {

// The limit of Linux.
constexpr int kMaxLinkCount = 40;
constexpr std::string_view kDeletedSuffix = " (deleted)";

// A thread may have a small stack, and a signal handler cannot allocate.
constinit std::array<PathWalk::Workspace, 32> workspaces;

PathWalk::Workspace& acquire_workspace() {
  while (true) {
    for (PathWalk::Workspace& workspace : workspaces) {
      if (!workspace.is_used.exchange(true)) return workspace;
    }
    call_kernel(SYS_sched_yield);
  }
}

// Returns an empty target after an error.
std::string_view read_link(const char* path, std::array<char, PATH_MAX>& buffer) {
  const long size = call_kernel(SYS_readlinkat, AT_FDCWD, path, buffer.data(), buffer.size());
  return {buffer.data(), static_cast<size_t>(size > 0 && size < std::ssize(buffer) ? size : 0)};
}

}  // namespace

PathWalk::PathWalk(int process_id, int directory, std::string_view path, bool follows_link)
    : workspace_(acquire_workspace()),
      process_id_(process_id),
      follows_link_(follows_link),
      names_index_(workspace_.names.size()) {
  if (!path.starts_with('/')) read_origin(directory);
  if (state_ == State::finished) return;
  entry_.is_origin = true;
  entry_.existing_size = size_;
  read_status();
  // The call does not reach a named file.
  if (path.empty() && entry_.status.st_mode == 0) state_ = State::finished;
  prepend_names(path);
}

PathWalk::~PathWalk() { workspace_.is_used = false; }

void PathWalk::read_origin(int directory) {
  const FixedMessage link = directory == AT_FDCWD
                                ? FixedMessage("/proc/{}/cwd", process_id_)
                                : FixedMessage("/proc/{}/fd/{}", process_id_, directory);
  const std::string_view origin = read_link(link.get_text(), workspace_.resolved_path);
  // The kernel refuses a descriptor that is not open.
  has_failed_ =
      origin.empty() && (directory == AT_FDCWD ||
                         call_kernel(SYS_faccessat, AT_FDCWD, link.get_text(), F_OK) != -ENOENT);
  if (!origin.starts_with('/')) state_ = State::finished;
  size_ = origin == "/" ? 0 : origin.size();
}

const PathEntry* PathWalk::find_next_entry() {
  if (state_ == State::at_link) expand_link();
  if (state_ == State::at_parent) remove_last_name();
  while (state_ != State::finished) {
    std::string_view names(workspace_.names.data() + names_index_, workspace_.names.end());
    names.remove_prefix(std::min(names.find_first_not_of('/'), names.size()));
    if (names.empty()) return yield_entry(State::finished);
    const std::string_view name = names.substr(0, names.find('/'));
    names_index_ = workspace_.names.size() - (names.size() - name.size());
    if (name == ".") continue;
    if (name == "..") return yield_entry(State::at_parent);
    append_name(name);
    if (!has_failed_ && S_ISLNK(entry_.status.st_mode) && (follows_link_ || name != names)) {
      return yield_entry(State::at_link);
    }
  }
  return nullptr;
}

const PathEntry* PathWalk::yield_entry(State state) {
  state_ = state;
  entry_.is_target = state == State::finished;
  return &entry_;
}

void PathWalk::append_name(std::string_view name) {
  if (size_ + name.size() + 1 >= workspace_.resolved_path.size()) return fail_walk();
  workspace_.resolved_path[size_++] = '/';
  size_ += name.copy(&workspace_.resolved_path[size_], name.size());
  entry_.is_origin = false;
  read_status();
}

void PathWalk::remove_last_name() {
  state_ = State::walking;
  size_ = entry_.path.rfind('/');
  entry_.existing_size = std::min(entry_.existing_size, size_);
  read_status();
}

void PathWalk::read_status() {
  workspace_.resolved_path[size_] = '\0';
  entry_.path = size_ == 0 ? "/" : std::string_view(workspace_.resolved_path.data(), size_);
  entry_.status = read_revalidated_status(entry_.path.data());
  if (entry_.status.st_mode != 0 && !S_ISLNK(entry_.status.st_mode)) entry_.existing_size = size_;
}

void PathWalk::expand_link() {
  const bool is_own_directory = entry_.path == "/proc/self" || entry_.path == "/proc/thread-self";
  const FixedMessage own_directory("{}", process_id_);
  const std::string_view target = is_own_directory
                                      ? own_directory.get_text()
                                      : read_link(entry_.path.data(), workspace_.link_target);
  // The kernel fails in a loop of links, each of which the walk has yielded.
  if (++link_count_ > kMaxLinkCount ||
      (entry_.path.starts_with("/proc/") && target.ends_with(kDeletedSuffix))) {
    state_ = State::finished;
    return;
  }
  if (target.empty()) return fail_walk();
  if (target.starts_with('/')) entry_.path = "/";
  remove_last_name();
  prepend_names(target);
}

void PathWalk::prepend_names(std::string_view names) {
  if (names.size() > names_index_) return fail_walk();
  names_index_ -= names.size();
  names.copy(workspace_.names.data() + names_index_, names.size());
}

void PathWalk::fail_walk() {
  has_failed_ = true;
  state_ = State::finished;
}

}  // namespace tidemark
