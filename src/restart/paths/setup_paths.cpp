#include "restart/paths/setup_paths.h"

#include <fcntl.h>

namespace tidemark {

void SetupPaths::record_call(long number, const SystemCallArguments& arguments) {
  const PathArguments paths(number, arguments);
  // check_paths() resolves each path from the final working directory.
  has_gap_ |= paths.is_opaque() || number == SYS_chdir || number == SYS_fchdir;
  for (const PathArgument& argument : paths.get_paths()) {
    const std::string_view path =
        argument.address == 0 ? "" : reinterpret_cast<const char*>(argument.address);
    // The call that opened the descriptor is recorded.
    if (path.empty()) continue;
    has_gap_ |= (argument.directory != AT_FDCWD && !path.starts_with('/')) ||
                size_ + path.size() + 3 > entries_.size();
    if (has_gap_) return;
    entries_[size_++] = static_cast<char>(argument.access);
    entries_[size_++] = static_cast<char>(argument.follows_link);
    size_ += path.copy(&entries_[size_], path.size()) + 1;
  }
}

std::optional<FixedMessage> SetupPaths::check_paths(const PathClassifier& classifier) const {
  for (size_t offset = 0; offset < size_;) {
    const std::string_view path = &entries_[offset + 2];
    auto access = static_cast<PathAccess>(entries_[offset]);
    struct stat status {};
    call_kernel(SYS_stat, &entries_[offset + 2], &status);
    if (access == PathAccess::read && S_ISDIR(status.st_mode)) access = PathAccess::list;
    if (auto violation = classifier.check_path(get_real_thread_id(), AT_FDCWD, path, access,
                                               entries_[offset + 1] != 0)) {
      return violation;
    }
    offset += path.size() + 3;
  }
  if (!has_gap_) return std::nullopt;
  return FixedMessage("starts again, and may use paths before tdm_init_worker that are unknown");
}

}  // namespace tidemark
