#include "restart/files/host_dependency.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cstdio>
#include <map>
#include <memory>
#include <mutex>

#include "interpose/system_calls.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/files/host_paths.h"
#include "restart/files/interface.h"
#include "restart/files/local_outputs.h"
#include "restart/files/replayed_outputs.h"
#include "restart/files/subprocess_outputs.h"
#include "restart/files/used_paths.h"
#include "restart/paths/path_classifier.h"
#include "restart/process/program_filters.h"
#include "restart/system/library_heap.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constinit FirstReason dependency;
constinit FirstReason directory_warning;
// That of a wrapper's children, which execve() has preserved.
constinit long initial_child_fault_count = 0;
constinit std::atomic<long> setup_process_id = 0;

// It grows with each child that the process has waited for.
long get_child_fault_count() {
  rusage usage{};
  call_kernel(SYS_getrusage, RUSAGE_CHILDREN, &usage);
  return usage.ru_minflt;
}

bool has_written_bytes() {
  bool has_written = true;
  for_each_line("/proc/self/io", [&](std::string_view line) { has_written &= line != "wchar: 0"; });
  return has_written;
}

// Devices and pipes store nothing, and a checkpoint has the scratch directory.
bool is_stored_entry(const PathEntry& entry) {
  const mode_t mode = entry.status.st_mode;
  return (mode == 0 || S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode)) &&
         !is_scratch_path(entry.path);
}

bool is_host_local_entry(const PathEntry& entry) {
  return is_stored_entry(entry) && is_host_local_file_system(read_file_system_type(entry));
}

// What a call does to the table of local_outputs.h.
enum class OutputChange : uint8_t { none, addition, removal, attributes };

// `is_first` tells the source of a rename or link from its target.
OutputChange get_output_change(const Call& call, PathAccess access, bool is_first) {
  // Fortran also opens its inputs for an update, so only a write makes such a file an output.
  if ((access != PathAccess::replace && access != PathAccess::change) ||
      is_output_change_repeated()) {
    return OutputChange::none;
  }
  if (call.effect == Effect::remove_path) {
    const bool is_exchange =
        call.number == SYS_renameat2 && (call.arguments[4] & RENAME_EXCHANGE) != 0;
    return is_first && !is_exchange ? OutputChange::removal : OutputChange::addition;
  }
  const bool is_output = call.effect == Effect::open || call.effect == Effect::create_path ||
                         call.number == SYS_truncate;
  return is_output ? OutputChange::addition : OutputChange::attributes;
}

// See record_local_change() for `is_irregular` and the result.
bool track_change(int directory, const char* path, PathAccess access, bool follows_link,
                  OutputChange output_change, bool is_irregular = false) {
  PathWalk walk(get_real_thread_id(), directory, path, follows_link);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    if (!entry->is_target || !is_stored_entry(*entry)) continue;
    const long type = read_file_system_type(*entry);
    if (is_shared_file_system(type)) continue;
    if (output_change == OutputChange::removal) remove_local_outputs(entry->path);
    // A copy would lack the new attributes.
    if (output_change == OutputChange::addition ||
        (output_change == OutputChange::attributes && is_call_omitted() &&
         find_output_copy(entry->path)))
      add_local_output(entry->path, {is_host_local_file_system(type), is_call_omitted()});
    if (!is_host_local_file_system(type)) continue;
    dependency.set_reason(FixedMessage("it may have changed {} on this host's disk",
                                       *path != '\0' ? path : entry->path));
    if (access == PathAccess::create_unnamed) continue;
    // Only a write changes a file that has existed before such an open().
    if (access != PathAccess::update || entry->status.st_size == 0) {
      is_irregular = record_local_change(*entry, access, is_irregular);
    }
  }
  if (walk.has_failed()) {
    dependency.set_reason(FixedMessage("it may have changed {} on this host's disk", path));
  }
  return is_irregular;
}

// The files that the setup has opened for writing. No trap sees its writes.
class SetupFiles {
 public:
  // A file that the call has created or truncated is an output even if it stays empty.
  void add_file(int directory, const char* path, bool is_new) {
    PathWalk walk(get_real_thread_id(), directory, path, /*follows_link=*/true);
    while (const PathEntry* const entry = walk.find_next_entry()) {
      if (!entry->is_target || !is_host_local_entry(*entry)) continue;
      // A signal handler or a child must not wait for the mutex.
      const std::unique_lock lock(mutex_, std::try_to_lock);
      if (!lock || is_inside_library_heap()) {
        record_local_change(*entry, PathAccess::change);
        add_local_output(entry->path, {});
        return;
      }
      if (statuses_ == nullptr) statuses_ = new std::map<std::string, struct stat>;
      struct stat& status = statuses_->emplace(entry->path, entry->status).first->second;
      if (is_new) status = {};
    }
  }

  // Returns whether the setup has opened any.
  bool track_changed_files() {
    const std::scoped_lock lock(mutex_);
    const std::unique_ptr<std::map<std::string, struct stat>> statuses(
        std::exchange(statuses_, nullptr));
    if (statuses == nullptr) return false;
    for (const auto& [path, first_status] : *statuses) {
      struct stat status {};
      call_kernel(SYS_stat, path.c_str(), &status);
      if (status.st_size != first_status.st_size ||
          get_change_time_ns(status) != get_change_time_ns(first_status)) {
        track_change(AT_FDCWD, path.c_str(), PathAccess::change, /*follows_link=*/true,
                     OutputChange::addition);
      }
    }
    return true;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, struct stat>* statuses_ = nullptr;
};

constinit SetupFiles setup_files;

// A wrapper may run programs that load the library and never become the rank.
[[gnu::destructor]] void report_helper_outputs() {
  if (is_in_setup() && has_command_tracer())
    return_command_changes(setup_files.track_changed_files());
}

void track_setup_path(int directory, const char* path, SetupPathUse use) {
  if (use == SetupPathUse::input) {
    // A child may have inherited the mutex of the paths locked.
    if (is_in_setup()) add_used_path(directory, path, FileUse::input);
    return;
  }
  if (use != SetupPathUse::new_directory) add_used_path(directory, path, FileUse::output);
  if (use == SetupPathUse::file || use == SetupPathUse::new_file) {
    track_change(directory, path, PathAccess::update, /*follows_link=*/true, OutputChange::none);
    return setup_files.add_file(directory, path, use == SetupPathUse::new_file);
  }
  track_change(
      directory, path,
      use == SetupPathUse::new_directory ? PathAccess::create_directory : PathAccess::change,
      /*follows_link=*/use == SetupPathUse::attributes,
      use == SetupPathUse::directory_entry ? OutputChange::addition : OutputChange::none);
}

// A rank that has read a path in no class is likely to read it again after a move.
[[gnu::noinline]] void track_read(const PathArgument& argument) {
  if (!log_state.options.has_other_hosts || dependency.is_set()) return;
  if (const std::optional<FixedMessage> violation = predict_violation(argument))
    dependency.set_reason(FixedMessage("it {}", violation->get_text()));
}

// A check walks the whole path, so a program that polls some files pays for it only once each.
void track_new_read(const PathArgument& argument) {
  static constinit std::array<std::atomic<size_t>, 64> checked_hashes{};
  if (argument.address == 0) return;
  const std::string_view path = reinterpret_cast<const char*>(argument.address);
  const size_t hash = std::hash<std::string_view>()(path) + argument.directory;
  if (checked_hashes[hash % checked_hashes.size()].exchange(hash) != hash) track_read(argument);
}

void track_write(int descriptor) {
  if (!is_application_descriptor(descriptor)) return;
  DescriptorState& state = get_descriptor_state(descriptor);
  // A checkpoint has the contents of a redirected standard stream.
  if (descriptor < 3 || std::exchange(state.has_tracked_write, true)) return;
  if (is_output_change_repeated() && state.earlier_host_path != nullptr) return;
  if (state.earlier_host_path != nullptr && is_call_omitted())
    return add_local_output(*state.earlier_host_path, {.is_on_earlier_host = true});
  track_change(descriptor, "", PathAccess::change, /*follows_link=*/false,
               is_output_change_repeated() ? OutputChange::none : OutputChange::addition);
}

}  // namespace

void begin_setup_tracking(bool has_earlier_code) {
  if (has_earlier_code && has_written_bytes()) {
    dependency.set_reason(
        FixedMessage("it may have written to this host's disk before it imported tidemark"));
  }
  if (!has_earlier_code) initial_child_fault_count = get_child_fault_count();
  // The tracer is no subprocess of the program.
  const long fault_count = get_child_fault_count();
  take_command_changes();
  initial_child_fault_count += get_child_fault_count() - fault_count;
  setup_process_id = get_real_process_id();
  set_path_observer(track_setup_path);
  redirect_filter_functions();
}

void end_setup_tracking() {
  set_path_observer(nullptr);
  setup_process_id = 0;
  get_subprocess_tracer().detach_calling_thread();
  setup_files.track_changed_files();
  if (get_child_fault_count() != initial_child_fault_count) add_subprocess_dependency();
  end_command_trace();
}

bool is_in_setup() { return setup_process_id != 0 && get_real_process_id() == setup_process_id; }

void track_upcoming_removal(const Call& call) {
  if (call.effect != Effect::remove_path || !log_state.options.has_other_hosts ||
      log_state.is_detached || (is_recorded_thread && is_replaying())) {
    return;
  }
  const PathArguments arguments(call.number, call.arguments);
  if (arguments.get_paths().empty()) return;
  const PathArgument& source = arguments.get_paths().front();
  struct stat status {};
  // The call also validates the address. The result of an earlier job is no output of this one.
  if (source.address == 0 ||
      call_kernel(SYS_newfstatat, source.directory, source.address, &status, AT_SYMLINK_NOFOLLOW) !=
          0 ||
      !S_ISREG(status.st_mode) || is_unchanged_since_start(status)) {
    return;
  }
  PathWalk walk(get_real_thread_id(), source.directory,
                reinterpret_cast<const char*>(source.address), /*follows_link=*/false);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    if (entry->is_target && is_host_local_entry(*entry)) add_removed_file(entry->path);
  }
}

void track_host_dependency(const Call& call) {
  if (log_state.is_detached) return;
  // The child may be older than the call filter.
  if (call.number == SYS_wait4 || call.number == SYS_waitid) return add_subprocess_dependency();
  // Only the initial thread's calls reset the other fields.
  if (call.effect == Effect::close && is_application_descriptor(call.get_descriptor()))
    get_descriptor_state(call.get_descriptor()).has_tracked_write = false;
  if (const int descriptor = find_written_descriptor(call.number, call.arguments); descriptor >= 0)
    return track_write(descriptor);
  if (call.number == SYS_mmap && (call.arguments[3] & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED &&
      (call_kernel(SYS_fcntl, call.arguments[4], F_GETFL) & O_ACCMODE) == O_RDWR) {
    return track_write(static_cast<int>(call.arguments[4]));
  }
  const PathArguments arguments(call.number, call.arguments);
  if (arguments.get_paths().empty() || get_real_process_id() != log_state.process_id) return;
  // A replay on another host creates no link there. The source of a rename passes this to its
  // target.
  bool is_irregular = call.number == SYS_symlink || call.number == SYS_symlinkat;
  for (const PathArgument& argument : arguments.get_paths()) {
    // The source of a link can change through its new name.
    if (!may_change_path(argument.access) && call.effect != Effect::create_path) {
      track_new_read(argument);
      continue;
    }
    const char* const path =
        argument.address == 0 ? "" : reinterpret_cast<const char*>(argument.address);
    const bool is_first = &argument == arguments.get_paths().data();
    is_irregular = track_change(argument.directory, path, argument.access, argument.follows_link,
                                get_output_change(call, argument.access, is_first), is_irregular);
  }
}

void track_saved_mapping(const char* path) {
  track_read({.directory = AT_FDCWD,
              .address = reinterpret_cast<uintptr_t>(path),
              .access = PathAccess::read});
}

void add_subprocess_dependency() {
  dependency.set_reason(FixedMessage("its subprocess may have written to this host's disk"));
}

void add_initial_dependency() {
  collect_subprocess_outputs();
  remove_absent_local_outputs();
  const std::optional<FixedMessage> violation = check_working_directory();
  if (!violation) return;
  directory_warning.set_reason(*violation);
  dependency.set_reason(FixedMessage("it {}", violation->get_text()));
}

std::optional<std::string> find_directory_warning() { return directory_warning.get_reason(); }

std::optional<std::string> find_host_dependency() {
  if (!log_state.options.has_other_hosts || dependency.is_set()) return dependency.get_reason();
  for (const int descriptor : list_application_descriptors()) {
    if (descriptor < 3) continue;
    const struct stat status = get_descriptor_status(descriptor).status;
    if (S_ISREG(status.st_mode) && status.st_nlink != 0)
      track_read({.directory = descriptor, .access = PathAccess::read});
  }
  return dependency.get_reason();
}

}  // namespace tidemark
