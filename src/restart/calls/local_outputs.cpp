#include "restart/calls/local_outputs.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <map>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_location.h"
#include "restart/calls/live_calls.h"
#include "restart/calls/path_changes.h"
#include "restart/calls/path_lock.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

constexpr size_t kMaxFileCount = size_t{1} << 16;

// FileLocation::host_id by path. Never destroyed: exit handlers make system calls too.
constinit std::atomic<std::map<std::string, uint64_t>*> host_ids = nullptr;
constinit bool has_file_on_other_host = false;
// An open() with O_RDWR has not found this file, as in HDF5's probe before it creates one.
constinit std::string* probed_path = nullptr;
// The last st_dev that was not host-local. statfs() on it would be a request to a server.
constinit std::atomic<dev_t> shared_device = 0;

[[noreturn]] void report_lost_file(const std::string& path) {
  fail_replay(FixedMessage("the file {} is on a local file system of a failed host", path));
}

// Zero means no such file, in these three functions.
uint64_t find_host_id(const std::string& path) {
  const auto* const table = host_ids.load();
  if (table == nullptr) return 0;
  uint64_t host_id = 0;
  run_with_path_lock([&] {
    if (const auto entry = table->find(path); entry != table->end()) host_id = entry->second;
  });
  return host_id;
}

void set_host_id(const std::string& path, uint64_t host_id) {
  run_with_path_lock([&] {
    if (host_ids == nullptr) host_ids = new std::map<std::string, uint64_t>;
    auto& table = *host_ids;
    table.erase(path);
    if (host_id != 0 && table.size() < kMaxFileCount) table.emplace(path, host_id);
  });
}

// Unless `is_recorded`, the rank is unprotected until a checkpoint has the table.
void log_host_id(const std::string& path, uint64_t host_id, bool is_recorded) {
  if (find_host_id(path) == host_id) return;
  set_host_id(path, host_id);
  if (!is_recorded) return;
  const iovec segment{const_cast<char*>(path.data()), path.size()};
  append_record({.number = kLocalOutputNumber,
                 .kind = CallRecordKind::hint,
                 .data_size = path.size(),
                 .checksum = host_id},
                {&segment, 1});
}

bool is_lost(const std::string& path) { return is_on_other_host({.host_id = find_host_id(path)}); }

void check_read(int descriptor) {
  if (const std::string path = read_descriptor_path(descriptor); is_lost(path)) {
    report_lost_file(path);
  }
}

void add_changed_file(int descriptor, bool is_recorded) {
  const struct stat status = get_descriptor_status(descriptor).status;
  if (!S_ISREG(status.st_mode) || status.st_nlink == 0 || status.st_dev == shared_device) return;
  if (!is_on_host_local_file_system(descriptor)) {
    shared_device = status.st_dev;
    return;
  }
  // A file that began on an earlier host stays incomplete.
  if (const std::string path = read_descriptor_path(descriptor); find_host_id(path) == 0) {
    log_host_id(path, locate_file(descriptor).host_id, is_recorded);
  }
}

void track_write(int descriptor, bool is_recorded) {
  if (!is_application_descriptor(descriptor)) return;
  // Only recorded calls maintain the state.
  DescriptorState& state = get_descriptor_state(descriptor);
  if (is_recorded && std::exchange(state.is_local_output, true)) return;
  add_changed_file(descriptor, is_recorded);
}

void track_truncation(const Call& call, bool is_recorded) {
  const auto handle = static_cast<int>(
      call_kernel(SYS_openat, call.get_directory(), call.get_path(), O_PATH | O_CLOEXEC));
  if (handle < 0) return;
  // Otherwise the call fails.
  if (call_kernel(SYS_faccessat, call.get_directory(), call.get_path(), W_OK) == 0) {
    add_changed_file(handle, is_recorded);
  }
  call_kernel(SYS_close, handle);
}

void track_open(const Call& call, bool is_recorded) {
  const std::string path = resolve_call_path(call);
  const int flags = call.get_open_flags();
  if (!is_lost(path)) return;
  if ((flags & O_TRUNC) != 0) return log_host_id(path, 0, is_recorded);
  if ((flags & O_ACCMODE) == O_RDONLY) report_lost_file(path);
  if ((is_recorded || is_recorded_thread) && (flags & (O_ACCMODE | O_CREAT)) == O_RDWR &&
      !find_path_status(call)) {
    check_probed_output();
    probed_path = new std::string(path);
  }
}

std::vector<std::string> list_files_below(const std::string& directory) {
  std::vector<std::string> paths;
  run_with_path_lock([&] {
    const auto& table = *host_ids;
    const std::string prefix = directory + '/';
    for (auto entry = table.lower_bound(prefix);
         entry != table.end() && entry->first.starts_with(prefix); ++entry) {
      paths.push_back(entry->first);
    }
  });
  return paths;
}

void track_removal(const Call& call, bool is_recorded) {
  const std::string path = resolve_call_path(call);
  if (const std::string target = resolve_rename_target(call); !target.empty()) {
    if (target == path) return;
    log_host_id(target, find_host_id(path), is_recorded);
    for (const std::string& file_path : list_files_below(path)) {
      log_host_id(target + file_path.substr(path.size()), find_host_id(file_path), is_recorded);
      log_host_id(file_path, 0, is_recorded);
    }
  }
  log_host_id(path, 0, is_recorded);
}

void track_call(const Call& call, bool is_recorded) {
  if (call.number == SYS_openat && has_file_on_other_host) track_open(call, is_recorded);
  if (call.effect == Effect::write || call.effect == Effect::resize) {
    track_write(call.get_descriptor(), is_recorded);
  } else if (call.number == SYS_truncate || (call.get_open_flags() & O_TRUNC) != 0) {
    track_truncation(call, is_recorded);
  } else if (call.number == SYS_mmap && (call.arguments[2] & PROT_WRITE) != 0 &&
             (call.arguments[3] & MAP_SHARED) != 0) {
    add_changed_file(static_cast<int>(call.arguments[4]), is_recorded);
  } else if (call.effect == Effect::remove_path && host_ids != nullptr) {
    track_removal(call, is_recorded);
  }
  if (!has_file_on_other_host) return;
  if (call.number == SYS_mmap) check_read(static_cast<int>(call.arguments[4]));
  if (call.effect == Effect::read || call.number == SYS_pread64 || call.number == SYS_preadv) {
    check_read(call.get_descriptor());
  }
  if (call.treatment == Treatment::output && (is_recorded || is_recorded_thread)) {
    check_probed_output();
  }
}

}  // namespace

void track_local_outputs(const Call& call) { track_call(call, /*is_recorded=*/true); }

void track_unrecorded_local_outputs(const Call& call) {
  // A signal handler would wait for the interrupted allocation, and a child for an inherited lock.
  if (is_inside_library_heap() || get_real_process_id() != log_state.process_id) return;
  track_call(call, /*is_recorded=*/false);
}

void check_probed_output() {
  if (probed_path != nullptr && is_lost(*probed_path)) report_lost_file(*probed_path);
  delete std::exchange(probed_path, nullptr);
}

void restore_local_outputs() {
  shared_device = 0;
  for (const CallRecord* record : log_state.reader.list_hints(kLocalOutputNumber)) {
    set_host_id({reinterpret_cast<const char*>(record->get_data()), record->data_size},
                record->checksum);
  }
  has_file_on_other_host =
      host_ids != nullptr && std::ranges::any_of(*host_ids, [](const auto& entry) {
        return is_on_other_host({.host_id = entry.second});
      });
}

}  // namespace tidemark
