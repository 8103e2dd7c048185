#include "restart/files/scratch_claim.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>

#include "restart/descriptors/descriptor_table.h"
#include "restart/log/log_state.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// For 5 s. The nodes of the previous job may be exiting.
constexpr int kMaxAttemptCount = 250;
constexpr timespec kRetryInterval{0, 20'000'000};

// The target of the symbolic link `owner`.
std::string format_owner() {
  const PresentJob& job = get_present_job();
  return fmt::format("{:016x}-{:016x}", job.job_id, job.snapshot_directory_id);
}

std::string read_owner(const std::string& parent) {
  std::array<char, 64> text{};
  call_kernel(SYS_readlink, (parent + "/owner").c_str(), text.data(), text.size() - 1);
  return text.data();
}

void write_owner(const std::string& parent) {
  call_kernel(SYS_symlink, format_owner().c_str(), (parent + "/owner").c_str());
}

// The present job has superseded any other one with the same snapshot directory.
bool can_share_with(std::string_view owner) {
  const PresentJob& job = get_present_job();
  return owner.starts_with(fmt::format("{:016x}-", job.job_id)) ||
         (job.snapshot_directory_id != 0 &&
          owner.ends_with(fmt::format("-{:016x}", job.snapshot_directory_id)));
}

bool is_linked(long directory) {
  struct stat status {};
  return call_kernel(SYS_fstat, directory, &status) == 0 && status.st_nlink != 0;
}

bool try_claim_directory(long directory, const std::string& parent) {
  // The name of the directory has the fingerprint of the job that has created it.
  const std::string_view name = std::string_view(parent).substr(parent.rfind('/'));
  const bool is_unused = call_kernel(SYS_flock, directory, LOCK_EX | LOCK_NB) == 0;
  if (is_unused && is_linked(directory) && read_owner(parent) != format_owner()) {
    call_kernel(SYS_unlink, (parent + "/owner").c_str());
    write_owner(parent);
  }
  if (call_kernel(SYS_flock, directory, LOCK_SH) == -EINTR || !is_linked(directory)) return false;
  if (get_present_job().scratch_root.ends_with(name)) record_scratch_owner(parent);
  const std::string owner = read_owner(parent);
  // A full disk takes no owner.
  return owner.empty() ? is_unused || get_present_job().scratch_root.ends_with(name)
                       : can_share_with(owner);
}

}  // namespace

// mkdir() and symlink() block on a frozen file system, even if the name exists.
bool create_own_directory(const std::string& path) {
  struct stat status {};
  if (call_kernel(SYS_lstat, path.c_str(), &status) == -ENOENT) {
    // The first host may have had another TMPDIR.
    const std::string parent = path.substr(0, path.rfind('/'));
    if (!parent.empty()) create_own_directory(parent);
    call_kernel(SYS_mkdir, path.c_str(), S_IRWXU);
    call_kernel(SYS_lstat, path.c_str(), &status);
  }
  return S_ISDIR(status.st_mode) && status.st_uid == call_kernel(SYS_geteuid);
}

void record_scratch_owner(const std::string& parent) {
  if (get_present_job().snapshot_directory_id != 0 && read_owner(parent).empty())
    write_owner(parent);
}

bool claim_scratch_parent(const std::string& parent) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (!create_own_directory(parent)) return false;
    const long directory = call_kernel(SYS_open, parent.c_str(), O_DIRECTORY | O_CLOEXEC);
    const bool is_claimed = directory >= 0 && try_claim_directory(directory, parent);
    // The node locks its own directory, which it could not otherwise remove before its ranks exit.
    if (is_claimed && parent != get_present_job().scratch_root)
      call_kernel(SYS_fcntl, directory, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor);
    call_kernel(SYS_close, directory);
    if (is_claimed) return true;
    log_state.options.report_progress();
    call_kernel(SYS_nanosleep, &kRetryInterval, nullptr);
  }
  fail_replay(FixedMessage(
      "another job from the same snapshot uses its TMPDIR in {}; end that job, or use other hosts",
      parent));
}

}  // namespace tidemark
