#include "restart/files/replayed_outputs.h"

#include <fcntl.h>

#include <map>

#include "restart/descriptors/file_location.h"
#include "restart/files/host_paths.h"
#include "restart/files/local_outputs.h"
#include "restart/files/path_changes.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/log/attachment.h"
#include "restart/log/path_lock.h"

namespace tidemark {
namespace {

// By the descriptors through which the program can change them.
using OpenCopies = std::map<int, std::shared_ptr<OutputCopy>>;

// Never destroyed: exit handlers make system calls too.
constinit OpenCopies* open_copies = nullptr;
constinit bool is_repeated = false;
// It exists from copy_renamed_scratch_file() to the repeat_output_change() of the same call.
constinit OutputCopy* scratch_copy = nullptr;

bool repeat_open(const Call& call, const CallRecord& record) {
  const int flags = call.get_open_flags();
  if (call.number != SYS_openat || (flags & O_TMPFILE) == O_TMPFILE) return false;
  const auto location = decode_attachment<FileLocation>(record);
  if (location.host_id == 0) return false;
  std::shared_ptr<OutputCopy> copy = find_output_copy(location.path);
  if ((flags & (O_ACCMODE | O_TRUNC)) == O_RDONLY) {
    // Such a descriptor can change the attributes.
    if (copy) (*open_copies)[static_cast<int>(record.result)] = std::move(copy);
    return false;
  }
  if (location.size == 0) {
    if (!copy) copy = std::make_shared<OutputCopy>();
    // Fortran also opens its inputs for an update, so only a write makes such a file an output.
    if (get_open_access(flags) == PathAccess::update && record.did_path_exist && !copy->is_valid())
      return false;
    run_with_path_lock([&] { copy->reset_contents(location.permissions); });
  } else if (copy && copy->get_size() != location.size) {
    // Another process has changed the file.
    run_with_path_lock([&] { copy->invalidate_contents(); });
  }
  if (!copy || !copy->is_valid()) return false;
  add_local_output(location.path, {.is_on_earlier_host = true, .copy = copy});
  (*open_copies)[static_cast<int>(record.result)] = std::move(copy);
  return true;
}

bool is_attribute_call(const Call& call) {
  return call.number == SYS_chmod || call.number == SYS_fchmod || call.number == SYS_fchmodat ||
         call.number == SYS_utimensat;
}

// Requires is_attribute_call().
void repeat_attribute_call(const Call& call, OutputCopy& copy) {
  const long value = call.arguments[call.number == SYS_chmod || call.number == SYS_fchmod ? 1 : 2];
  if (call.number != SYS_utimensat) return copy.set_permissions(value);
  copy.set_modification_time(value != 0 ? reinterpret_cast<const timespec*>(value)[1]
                                        : timespec{.tv_nsec = UTIME_NOW});
}

bool repeat_rename(const PathChange& rename, std::shared_ptr<OutputCopy> source_copy) {
  if (!source_copy) return rename_local_output(rename.source, rename.target);
  remove_local_outputs(rename.target);
  add_local_output(rename.target, {.is_on_earlier_host = true, .copy = std::move(source_copy)});
  return true;
}

bool repeat_file_call(const Call& call, const CallRecord& record, OutputCopy& copy) {
  if (call.effect == Effect::write) {
    copy.write_contents(call.get_segments(), record.result, record.offset);
  } else if (call.number == SYS_ftruncate) {
    copy.resize_contents(call.arguments[1]);
  } else if (is_attribute_call(call)) {
    repeat_attribute_call(call, copy);
  } else if (call.effect == Effect::resize) {
    copy.invalidate_contents();
  } else {
    return false;
  }
  return true;
}

bool repeat_call(const Call& call, const CallRecord& record) {
  std::shared_ptr<OutputCopy> source_copy(std::exchange(scratch_copy, nullptr));
  const auto entry = open_copies->find(call.get_descriptor());
  std::shared_ptr<OutputCopy> copy = entry != open_copies->end() ? entry->second : nullptr;
  if (call.effect == Effect::close) open_copies->erase(call.get_descriptor());
  if (call.effect == Effect::open || call.effect == Effect::duplicate)
    open_copies->erase(static_cast<int>(record.result));
  if (call.effect == Effect::duplicate && copy)
    (*open_copies)[static_cast<int>(record.result)] = copy;
  if (!is_record_omitted()) return false;
  if (call.effect == Effect::open) return repeat_open(call, record);
  // The paths of the call itself may be relative to a directory that this host lacks.
  if (const std::optional<PathChange> rename = find_logged_rename(call, record))
    return repeat_rename(*rename, std::move(source_copy));
  const bool has_path = *call.get_path() != '\0';
  if (is_attribute_call(call) && has_path) copy = find_output_copy(resolve_call_path(call));
  bool is_known = false;
  if (copy && copy->is_valid()) {
    run_with_path_lock([&] { is_known = repeat_file_call(call, record, *copy); });
  } else if ((call.effect == Effect::write || call.effect == Effect::resize ||
              (is_attribute_call(call) && !has_path)) &&
             is_application_descriptor(call.get_descriptor())) {
    // Another descriptor may have truncated the file, and so have given it a new copy.
    const std::string* const path = get_descriptor_state(call.get_descriptor()).earlier_host_path;
    if (path != nullptr && find_output_copy(*path))
      add_local_output(*path, {.is_on_earlier_host = true});
  }
  return is_known;
}

}  // namespace

void save_output_copies() {
  if (open_copies == nullptr) open_copies = new OpenCopies;
  open_copies->clear();
  const std::vector<std::shared_ptr<OutputCopy>> copies = update_output_copies();
  if (copies.empty()) return;
  for (const int descriptor : list_application_descriptors()) {
    const FileIdentity identity = get_identity(get_descriptor_status(descriptor).status);
    for (const std::shared_ptr<OutputCopy>& copy : copies) {
      if (copy->get_file_identity() == identity) (*open_copies)[descriptor] = copy;
    }
  }
}

void copy_renamed_scratch_file(const Call& call) {
  if (open_copies == nullptr) return;
  const LibraryScope scope;
  const std::string path = resolve_call_path(call);
  // A later store into a mapping would not reach the copy.
  if (may_be_mapped(path)) return;
  scratch_copy = new OutputCopy;
  run_with_path_lock([&] { scratch_copy->read_file(path); });
}

void repeat_output_change(const Call& call, const CallRecord& record) {
  if (open_copies == nullptr) return;
  const LibraryScope scope;
  is_repeated = repeat_call(call, record);
}

bool is_output_change_repeated() {
  return is_recorded_thread && log_state.is_call_replayed && is_repeated;
}

}  // namespace tidemark
