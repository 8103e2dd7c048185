#include "restart/process/setup_state.h"

#include <linux/kcmp.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include "restart/log/allow_list.h"
#include "restart/log/call_table.h"
#include "restart/log/unrestorable_state.h"
#include "restart/process/translated_calls.h"
#include "restart/system/proc_text.h"

namespace tidemark {
namespace {

constexpr int kGetMemoryDenyWriteExecute = 66;

using FileIdentity = std::pair<dev_t, ino_t>;

// `task` is a directory of /proc.
std::optional<FileIdentity> identify_entry(std::string_view task, std::string_view name) {
  struct stat status {};
  if (call_kernel(SYS_stat, FixedMessage("{}/{}", task, name).get_text(), &status) != 0)
    return std::nullopt;
  return FileIdentity{status.st_dev, status.st_ino};
}

// Empty if `task` has ended.
std::string read_status_line(std::string_view task, std::string_view key) {
  const std::string status = read_proc_file(FixedMessage("{}/status", task).get_text());
  for (std::string_view text = status; !text.empty();) {
    const std::string_view line = take_word(text, "\n");
    if (line.starts_with(key)) return std::string(line);
  }
  return {};
}

bool has_same_entry(std::string_view task, std::string_view name) {
  return identify_entry(task, name) == identify_entry("/proc/self", name);
}

bool has_other_entry(std::string_view task, std::string_view name) {
  const std::optional<FileIdentity> identity = identify_entry(task, name);
  return identity && identity != identify_entry("/proc/self", name);
}

bool has_other_status(std::string_view task, std::string_view key) {
  const std::string line = read_status_line(task, key);
  return !line.empty() && line != read_status_line("/proc/self", key);
}

// A container's namespaces, with their capabilities and root, belong to the wrapper.
const char* find_task_difference(std::string_view task) {
  for (const char* key : {"Uid:", "Gid:", "Groups:"}) {
    if (has_other_status(task, key)) return "other user or group IDs";
  }
  if (!has_same_entry(task, "ns/user") || !has_same_entry(task, "ns/mnt")) return nullptr;
  if (has_other_status(task, "CapEff:")) return "other capabilities";
  return has_other_entry(task, "root") ? "another root directory" : nullptr;
}

const char* find_thread_difference(int thread_id) {
  const FixedMessage task("/proc/self/task/{}", thread_id);
  for (const int resource : {KCMP_FILES, KCMP_FS}) {
    // A thread that is exiting has released both, and its root directory.
    if (call_kernel(SYS_kcmp, get_real_process_id(), thread_id, resource) > 0 &&
        identify_entry(task.get_text(), "root") && identify_entry(task.get_text(), "fd/0")) {
      return "its own descriptors or working directory";
    }
  }
  for (const char* name : {"ns/net", "ns/uts", "ns/ipc", "ns/cgroup"}) {
    if (has_other_entry(task.get_text(), name)) return "its own namespace";
  }
  return find_task_difference(task.get_text());
}

const char* find_process_attribute() {
  int timestamp_mode = PR_TSC_ENABLE;
  call_kernel(SYS_prctl, PR_GET_TSC, &timestamp_mode);
  if (timestamp_mode != PR_TSC_ENABLE) return "PR_SET_TSC";
  if (call_kernel(SYS_prctl, kGetMemoryDenyWriteExecute) > 0) return "PR_SET_MDWE";
  return nullptr;
}

// F_NOTIFY and F_SETLEASE set the owner too.
const char* find_descriptor_attribute(int descriptor) {
  struct stat status {};
  // Any other descriptor prevents checkpoints by itself, or becomes a placeholder.
  if (descriptor >= kFirstLibraryDescriptor || call_kernel(SYS_fstat, descriptor, &status) != 0 ||
      (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode))) {
    return nullptr;
  }
  if (call_kernel(SYS_fcntl, descriptor, F_GETOWN) > 0) return "F_SETOWN, F_SETLEASE or F_NOTIFY";
  const long seals = call_kernel(SYS_fcntl, descriptor, F_GET_SEALS);
  constexpr long kContentSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE;
  return seals > 0 && (seals & kContentSeals) != 0 ? "F_ADD_SEALS" : nullptr;
}

void record_setting(const char* name) {
  if (name == nullptr) return;
  unrestorable_state.record_reason(
      FixedMessage("the program has used {}, which no restart restores", name));
}

}  // namespace

void record_setup_call(long number, const SystemCallArguments& arguments) {
  if (log_state.process_id != 0 || find_call_description(number) != nullptr ||
      find_state_rule(number, arguments) != StateRule::unrestorable) {
    return;
  }
  unrestorable_state.record_reason(describe_unrestorable_call(number, arguments));
}

void inspect_setup_state(int node_process_id) {
  record_host_name();
  const FixedMessage node("/proc/{}", node_process_id);
  if (const char* difference = find_task_difference(node.get_text())) {
    unrestorable_state.record_reason(FixedMessage("the program has {} than its node", difference));
  }
  for_each_numeric_entry("/proc/self/task", [](int thread_id) {
    if (thread_id == get_real_process_id()) return;
    if (const char* difference = find_thread_difference(thread_id))
      unrestorable_state.record_reason(FixedMessage("a thread of the program has {}", difference));
  });
  record_setting(find_process_attribute());
  for_each_numeric_entry("/proc/self/fd", [](int descriptor) {
    record_setting(find_descriptor_attribute(descriptor));
  });
}

}  // namespace tidemark
