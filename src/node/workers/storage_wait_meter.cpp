#include "node/workers/storage_wait_meter.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

#include "common/memory_budget.h"
#include "common/pages.h"
#include "common/subprocess.h"

namespace tidemark {
namespace {

constexpr int kPeriodsPerTimeout = 8;
// A wrapper that polls for something reads less than this in a period.
constexpr uint64_t kMinReadBytes = uint64_t{1} << 20;
// NFS, FUSE and the leases of local files block these calls interruptibly. read() and write() are
// omitted, because they wait for pipes in the same way.
constexpr long kFileSystemCalls[] = {
#ifdef SYS_open
    SYS_open,     SYS_creat, SYS_stat,       SYS_lstat, SYS_rename,   SYS_unlink,    SYS_access,
#endif
    SYS_openat,   SYS_statx, SYS_newfstatat, SYS_fstat, SYS_unlinkat, SYS_faccessat, SYS_pread64,
    SYS_pwrite64, SYS_fsync, SYS_fdatasync,  SYS_close, SYS_truncate, SYS_ftruncate, SYS_execve};

struct StorageActivity {
  uint64_t read_bytes = 0;
  bool is_blocked = false;
};

// The system call in which the initial thread sleeps is visible only with ptrace access. Without
// that, any sleep may be in a file system.
bool is_in_file_system_call(pid_t process_id) {
  std::string word;
  if (!(std::ifstream(fmt::format("/proc/{}/syscall", process_id)) >> word)) return true;
  return std::ranges::any_of(kFileSystemCalls,
                             [&](long number) { return word == std::to_string(number); });
}

StorageActivity read_activity(pid_t process_id) {
  // The fields of proc_pid_stat(5) between the state and the count of major faults.
  constexpr int kSkippedFieldCount = 8;
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  char state = 0;
  fields >> state;
  for (int index = 0; index < kSkippedFieldCount; ++index) fields >> text;
  uint64_t major_fault_count = 0;
  fields >> major_fault_count;
  StorageActivity activity{major_fault_count * kPageSize,
                           state == 'D' || (state == 'S' && is_in_file_system_call(process_id))};
  // The counters of the whole process would include its reaped children, and threads that poll.
  std::ifstream counters(fmt::format("/proc/{0}/task/{0}/io", process_id));
  for (uint64_t value = 0; counters >> text >> value;) {
    if (text == "rchar:" || text == "read_bytes:") activity.read_bytes += value;
  }
  return activity;
}

}  // namespace

StorageWaitMeter::StorageWaitMeter(pid_t process_id, Duration start_timeout,
                                   Duration unavailable_timeout)
    : process_id_(process_id),
      period_(start_timeout / kPeriodsPerTimeout),
      unavailable_timeout_(unavailable_timeout) {}

StorageWaitMeter::Duration StorageWaitMeter::advance_time(Duration tick) {
  period_time_ += tick;
  if (period_time_ < period_) return {};
  const Duration period_time = std::exchange(period_time_, {});
  std::map<pid_t, uint64_t> previous_read_bytes = std::exchange(read_bytes_, {});
  bool has_read = false;
  bool is_blocked = false;
  for (const pid_t process_id : list_process_tree_ids(process_id_)) {
    const StorageActivity activity = read_activity(process_id);
    read_bytes_[process_id] = activity.read_bytes;
    has_read |=
        subtract_saturating(activity.read_bytes, previous_read_bytes[process_id]) >= kMinReadBytes;
    is_blocked |= activity.is_blocked;
  }
  if (has_read) {
    blocked_time_ = {};
    return period_time;
  }
  if (!is_blocked || blocked_time_ >= unavailable_timeout_) return {};
  blocked_time_ += period_time;
  return period_time;
}

}  // namespace tidemark
