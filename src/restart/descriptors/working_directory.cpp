#include "restart/descriptors/working_directory.h"

#include <atomic>
#include <climits>

#include "restart/descriptors/file_location.h"
#include "restart/descriptors/recreated_files.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/log/log_state.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

class WorkingDirectory final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void restore_state(ReplayMode mode) override;
  void record_change() { has_changed_ = true; }

 private:
  const FileLocation* location_ = nullptr;
  // Whether the program has changed the directory since `location_` was read.
  std::atomic<bool> has_changed_ = true;
};

constinit WorkingDirectory working_directory;

std::optional<std::string> WorkingDirectory::save_state() {
  std::string path(PATH_MAX, '\0');
  // In a detached mount, the kernel's path lacks the mount point, so the earlier location stays.
  if (call_kernel(SYS_getcwd, path.data(), path.size()) > 0 && !path.starts_with('/')) {
    if (has_changed_) return "its working directory is on a detached file system";
  } else {
    has_changed_ = false;
    delete std::exchange(location_, new FileLocation(locate_working_directory()));
  }
  if (location_->path.empty()) return "the path of its working directory is too long";
  return std::nullopt;
}

void WorkingDirectory::restore_state(ReplayMode mode) {
  // A trial does not rebuild the scratch directory.
  if (mode == ReplayMode::detached ||
      (mode == ReplayMode::trial &&
       (is_scratch_path(location_->path) || is_restored_path(location_->path))))
    return;
  enter_working_directory(*location_, !log_state.reader.changes_directory());
}

}  // namespace

void record_directory_change() { working_directory.record_change(); }

ProcessResource& get_working_directory_resource() { return working_directory; }

}  // namespace tidemark
