#include "restart/calls/local_outputs.h"

#include <fcntl.h>

#include <algorithm>
#include <map>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_location.h"
#include "restart/calls/live_calls.h"
#include "restart/calls/path_changes.h"

namespace tidemark {
namespace {

constexpr size_t kMaxFileCount = size_t{1} << 16;

// FileLocation::host_id by path. Never destroyed: exit handlers make system calls too.
constinit std::map<std::string, uint64_t>* host_ids = nullptr;
constinit bool has_file_on_other_host = false;
// An open() with O_RDWR has not found this file, as in HDF5's probe before it creates one.
constinit std::string* probed_path = nullptr;

[[noreturn]] void report_lost_file(const std::string& path) {
  fail_replay(FixedMessage("the file {} is on a local file system of a failed host", path));
}

// Zero means no such file, in these three functions.
uint64_t find_host_id(const std::string& path) {
  if (host_ids == nullptr) return 0;
  const auto entry = host_ids->find(path);
  return entry != host_ids->end() ? entry->second : 0;
}

void set_host_id(const std::string& path, uint64_t host_id) {
  if (host_ids == nullptr) host_ids = new std::map<std::string, uint64_t>;
  host_ids->erase(path);
  if (host_id != 0 && host_ids->size() < kMaxFileCount) host_ids->emplace(path, host_id);
}

void log_host_id(const std::string& path, uint64_t host_id) {
  if (find_host_id(path) == host_id) return;
  set_host_id(path, host_id);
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

void track_write(int descriptor) {
  DescriptorState& state = get_descriptor_state(descriptor);
  if (!state.is_host_local || std::exchange(state.is_local_output, true) ||
      get_descriptor_status(descriptor).status.st_nlink == 0) {
    return;
  }
  const FileLocation location = locate_file(descriptor);
  // A file that began on an earlier host stays incomplete.
  if (find_host_id(location.path) == 0) log_host_id(location.path, location.host_id);
}

void track_open(const Call& call) {
  const std::string path = resolve_call_path(call);
  const int flags = call.get_open_flags();
  if (!is_lost(path)) return;
  if ((flags & O_TRUNC) != 0) return log_host_id(path, 0);
  if ((flags & O_ACCMODE) == O_RDONLY) report_lost_file(path);
  if ((flags & (O_ACCMODE | O_CREAT)) == O_RDWR && !find_path_status(call)) {
    check_probed_output();
    probed_path = new std::string(path);
  }
}

void track_removal(const Call& call) {
  const std::string path = resolve_call_path(call);
  if (const std::string target = resolve_rename_target(call); !target.empty()) {
    log_host_id(target, find_host_id(path));
  }
  log_host_id(path, 0);
}

}  // namespace

void track_local_outputs(const Call& call) {
  if (call.effect == Effect::write && is_application_descriptor(call.get_descriptor())) {
    track_write(call.get_descriptor());
  } else if (call.number == SYS_openat && has_file_on_other_host) {
    track_open(call);
  } else if (call.effect == Effect::remove_path && host_ids != nullptr) {
    track_removal(call);
  }
  if (!has_file_on_other_host) return;
  if (call.number == SYS_mmap) check_read(static_cast<int>(call.arguments[4]));
  if (call.effect == Effect::read || call.number == SYS_pread64 || call.number == SYS_preadv) {
    check_read(call.get_descriptor());
  }
  if (call.treatment == Treatment::output) check_probed_output();
}

void check_probed_output() {
  if (probed_path != nullptr && is_lost(*probed_path)) report_lost_file(*probed_path);
  delete std::exchange(probed_path, nullptr);
}

void restore_local_outputs() {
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
