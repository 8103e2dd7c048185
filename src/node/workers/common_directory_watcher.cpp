#include "node/workers/common_directory_watcher.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <cstring>

#include "common/file_systems.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kEntryEvents = IN_CREATE | IN_DELETE | IN_MOVE;
constexpr uint32_t kWatchedEvents =
    kEntryEvents | IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE | IN_DELETE_SELF | IN_MOVE_SELF;
constexpr const char* kAnyPathDescription = "one of too many paths in a --common-directory";

// It is zero for an absent path.
struct stat read_status(const fs::path& path) {
  struct stat status {};
  ::lstat(path.c_str(), &status);
  return status;
}

}  // namespace

CommonDirectoryWatcher::CommonDirectoryWatcher(const std::vector<std::string>& directories,
                                               Mapping table, uint64_t observer)
    : mapping_(std::move(table)),
      observer_(observer),
      inotify_(directories.empty() ? -1 : ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {
  ::clock_gettime(CLOCK_REALTIME, &start_time_);
  for (const std::string& directory : directories)
    watch_tree(fs::weakly_canonical(directory), false);
}

void CommonDirectoryWatcher::watch_tree(const fs::path& directory, bool is_new) {
  struct statfs file_system {};
  if (is_bytecode_cache(directory.native()) || (::statfs(directory.c_str(), &file_system) == 0 &&
                                                !is_host_local_file_system(file_system.f_type))) {
    return;
  }
  const int watch = ::inotify_add_watch(inotify_.get(), directory.c_str(),
                                        kWatchedEvents | IN_ONLYDIR | IN_DONT_FOLLOW);
  if (watch < 0) {
    if ((errno == ENOSPC || inotify_.get() < 0) && !std::exchange(has_warned_, true)) {
      spdlog::warn(
          "{} cannot be watched, so its use after a restart on another host is unverified (raise "
          "fs.inotify.max_user_watches and fs.inotify.max_user_instances)",
          directory.native());
    }
    return record_key(compute_path_key(directory.native(), PathAspect::contents),
                      directory.native() + " (which cannot be watched)");
  }
  directories_[watch].insert(directory);
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    std::error_code type_error;
    const bool is_directory = !entry->is_symlink(type_error) && entry->is_directory(type_error);
    if (is_new) {
      record_creation(entry->path(), is_directory);
    } else if (is_directory) {
      watch_tree(entry->path(), false);
    }
  }
  if (error) record_change(directory, PathAspect::contents);
}

std::vector<PathUse> CommonDirectoryWatcher::take_new_uses() {
  if (inotify_.get() >= 0) read_events();
  if (const uint64_t version = table_.get_version();
      std::exchange(table_version_, version) != version) {
    is_slot_taken_.resize(PathUseTable::kSlotCount);
    table_.for_each_entry([&](size_t index, PathUseTable::Entry entry) {
      if (entry.kind == PathUseKind::change || is_slot_taken_[index]) return;
      is_slot_taken_[index] = true;
      const auto state = initial_states_.find(entry.key);
      new_uses_.push_back({entry.key, entry.kind, entry.rank,
                           state != initial_states_.end() ? state->second.observer : observer_});
    });
  }
  table_.take_queued_entries([&](PathUseTable::Entry entry) {
    new_uses_.push_back({entry.key, entry.kind, entry.rank, observer_});
  });
  return std::exchange(new_uses_, {});
}

void CommonDirectoryWatcher::set_directory_hashes(const std::map<std::string, uint64_t>& hashes) {
  for (const auto& [path, hash] : hashes) {
    const PathKey key = compute_initial_state_key(path);
    initial_states_[key] = {key, PathUseKind::initial_state, Rank{}, hash, path};
  }
}

void CommonDirectoryWatcher::record_initial_states() {
  for (const auto& [key, state] : initial_states_) new_uses_.push_back(state);
}

void CommonDirectoryWatcher::read_events() {
  alignas(inotify_event) std::array<char, 16384> buffer;
  for (ssize_t size = 0; (size = ::read(inotify_.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
      handle_event(event);
      offset += static_cast<ssize_t>(sizeof event + event.len);
    }
  }
}

void CommonDirectoryWatcher::handle_event(const inotify_event& event) {
  if ((event.mask & IN_Q_OVERFLOW) != 0) return record_key(kAnyPathKey, kAnyPathDescription);
  const std::set<fs::path> directories = directories_[event.wd];
  if ((event.mask & IN_IGNORED) != 0) directories_.erase(event.wd);
  for (const fs::path& directory : directories)
    record_event(event.len == 0 ? directory : directory / event.name, event.mask);
}

void CommonDirectoryWatcher::record_event(const fs::path& path, uint32_t mask) {
  if ((mask & IN_CREATE) != 0) return record_creation(path, (mask & IN_ISDIR) != 0);
  // A store through a mapping has no event of its own, and Fortran opens its inputs for writing.
  if (mask == IN_CLOSE_WRITE) {
    const timespec change_time = read_status(path).st_ctim;
    if (std::tie(change_time.tv_sec, change_time.tv_nsec) <
        std::tie(start_time_.tv_sec, start_time_.tv_nsec)) {
      return;
    }
  }
  if (is_bytecode_cache(path.native())) return;
  if ((mask & kEntryEvents) != 0) record_change(path.parent_path(), PathAspect::entries);
  if ((mask & IN_ISDIR) != 0) record_change(path, PathAspect::type);
  record_file_change(path);
}

// A new directory does not differ from one that another host has.
void CommonDirectoryWatcher::record_creation(const fs::path& path, bool is_directory) {
  if (is_bytecode_cache(path.native())) return;
  record_change(path.parent_path(), PathAspect::entries);
  if (!is_directory) return record_file_change(path);
  record_change(path, PathAspect::type);
  watch_tree(path, true);
}

void CommonDirectoryWatcher::record_file_change(const fs::path& path) {
  record_change(path, PathAspect::contents);
  const struct stat status = read_status(path);
  if (S_ISLNK(status.st_mode)) record_change(path, PathAspect::type);
  if (S_ISREG(status.st_mode) && status.st_nlink > 1)
    record_key(kLinkedFileKey, "a file that may be a hard link to " + path.native());
}

void CommonDirectoryWatcher::record_change(const fs::path& path, PathAspect aspect) {
  record_key(compute_path_key(path.native(), aspect), path.native());
}

void CommonDirectoryWatcher::record_key(PathKey key, std::string description) {
  if (table_.has_entry({key})) return;
  if (!table_.insert_entry({key})) return record_key(kAnyPathKey, kAnyPathDescription);
  new_uses_.push_back({key, PathUseKind::change, Rank{}, observer_, std::move(description)});
}

}  // namespace tidemark
