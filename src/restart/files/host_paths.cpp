#include "restart/files/host_paths.h"

#include <dlfcn.h>
#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <map>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/lock_uses.h"
#include "restart/descriptors/long_paths.h"
#include "restart/files/interface.h"
#include "restart/files/local_outputs.h"
#include "restart/files/path_changes.h"
#include "restart/files/replayed_outputs.h"
#include "restart/files/scratch_directory.h"
#include "restart/files/subprocess_outputs.h"
#include "restart/paths/path_classifier.h"
#include "restart/paths/revalidation.h"
#include "restart/paths/setup_paths.h"
#include "restart/process/translated_calls.h"
#include "restart/system/library_heap.h"
#include "restart/system/proc_text.h"

namespace tidemark {
namespace {

// Containers on one machine have one boot ID, and different root directories.
struct HostIdentity {
  uint64_t boot_id = 0;
  FileIdentity root_directory;

  bool operator==(const HostIdentity&) const = default;
  uint64_t compute_hash() const {
    return boot_id + (uint64_t{root_directory.device} << 32 ^ root_directory.inode);
  }
};

// It is zero for an absent path.
FileIdentity read_path_identity(const char* path) {
  struct stat status {};
  call_kernel(SYS_lstat, path, &status);
  return get_identity(status);
}

HostIdentity read_host_identity() { return {read_host_id(), read_path_identity("/")}; }

bool contains_host_change(std::span<const std::byte> records) {
  for (CallRecord record; !records.empty(); records = records.subspan(record.get_total_size())) {
    std::memcpy(&record, records.data(), sizeof record);
    if (record.kind == CallRecordKind::discard && record.number == kHostChangeNumber) return true;
  }
  return false;
}

class HostPaths final : public ProcessResource {
 public:
  void record_first_host(FirstHost first_host);
  std::optional<std::string> save_state() override {
    if (log_state.options.has_other_hosts) save_output_copies();
    if (has_common_directories_) digests_.update_copy(!is_on_other_host_);
    return std::nullopt;
  }
  void restore_state(ReplayMode mode) override;

  void record_displaced_start() {
    if (!std::exchange(is_on_other_host_, true)) start_revalidation();
  }
  bool detect_host_change(bool is_change_logged) {
    is_on_other_host_ |= is_change_logged || read_host_identity() != first_identity_;
    // The log does not identify that host.
    if (is_change_logged) shared_volumes_->clear();
    return is_on_other_host_;
  }
  bool is_on_shared_volume(const std::string& path) const {
    return std::ranges::any_of(*shared_volumes_, [&](const auto& volume) {
      return is_within_directory(path, volume.first) &&
             read_path_identity(path.c_str()).device == volume.second.device;
    });
  }
  const HostIdentity& get_first_identity() const { return first_identity_; }
  // It stays true after a return to the first host.
  bool is_on_other_host() const { return is_on_other_host_; }
  // It is false in a child, which the tracer checks, and after the first report.
  bool requires_check() const {
    return is_on_other_host_ && !has_reported_ && get_real_process_id() == log_state.process_id;
  }
  // Whether a rank on its first host records its common paths, which displaced ranks may change.
  bool requires_record() const {
    return !is_on_other_host_ && has_common_directories_ && recorder_.has_table() &&
           get_real_process_id() == log_state.process_id;
  }
  void set_table(PathUseTable* table, Rank rank) {
    digests_.set_present_table(table != nullptr ? &table->get_file_digests() : nullptr);
    recorder_ = {table, rank, &digests_};
  }
  bool take_new_digests() { return !is_on_other_host_ && digests_.take_new_version(); }
  bool is_record_omitted() const {
    return is_on_other_host_ &&
           !log_state.reader.is_from_host(present_identity_.compute_hash(), is_on_checkpoint_host_);
  }
  CommonPathRecorder& get_recorder() { return recorder_; }
  const PathClassifier& get_classifier() const { return *classifier_; }
  const PathClassifier& get_predictor() const { return *predictor_; }
  SubprocessTracer& get_tracer() { return tracer_; }

  std::optional<FixedMessage> check_path(int directory, std::string_view path, PathAccess access,
                                         bool follows_link = true) const {
    return classifier_->check_path(get_real_thread_id(), directory, path, access, follows_link);
  }
  // Precedes a live call of the rank's own process.
  void use_path(int directory, std::string_view path, PathAccess access, bool follows_link = true);
  // Also sends an earlier report that was postponed. `subject` is "it" or "its subprocess".
  void report_violation(const char* subject, const std::optional<FixedMessage>& violation);

 private:
  HostIdentity first_identity_;
  // In an image, it is that of the checkpoint's host.
  HostIdentity present_identity_;
  // Never destroyed: exit handlers make system calls too.
  PathClassifier* classifier_ = nullptr;
  // A classifier without a recorder.
  PathClassifier* predictor_ = nullptr;
  // The common directories that have had one identity on all hosts, which have had one boot ID.
  std::map<std::string, FileIdentity>* shared_volumes_ = nullptr;
  FirstHostDigests digests_;
  CommonPathRecorder recorder_;
  SubprocessTracer tracer_;
  bool has_common_directories_ = false;
  bool is_on_other_host_ = false;
  bool is_on_checkpoint_host_ = true;
  FirstReason reason_;
  std::atomic<bool> has_reported_ = false;
};

constinit HostPaths host_paths;
// It is a separate object, so that its zeros take no space in the library's file.
constinit ChangedPaths changed_paths;
constinit SetupPaths setup_paths;

void HostPaths::record_first_host(FirstHost first_host) {
  first_identity_ = present_identity_ = read_host_identity();
  const bool has_common_directories = !first_host.common_directories.empty();
  shared_volumes_ = new std::map<std::string, FileIdentity>;
  for (const std::string& directory : first_host.common_directories) {
    const FileIdentity identity = read_path_identity(directory.c_str());
    if (identity != FileIdentity{}) shared_volumes_->emplace(directory, identity);
  }
  first_host.is_displaced_start = is_on_other_host_;
  predictor_ = new PathClassifier(first_host, changed_paths);
  classifier_ = new PathClassifier(std::move(first_host), changed_paths, &recorder_);
  has_common_directories_ = has_common_directories;
  if (is_on_other_host_) report_violation("it", setup_paths.check_paths(*classifier_));
}

void HostPaths::restore_state(ReplayMode mode) {
  is_on_other_host_ &= mode == ReplayMode::attached;
  has_reported_ = false;
  tracer_.reset_state();
  const HostIdentity checkpoint_identity = std::exchange(present_identity_, read_host_identity());
  is_on_checkpoint_host_ = present_identity_ == checkpoint_identity;
  if (is_on_other_host_ && !is_on_checkpoint_host_) {
    changed_paths.mark_changes_missing();
    record_uncollected_outputs();
    mark_outputs_on_earlier_host();
  }
  std::erase_if(*shared_volumes_, [this](const auto& volume) {
    return present_identity_.boot_id != first_identity_.boot_id ||
           read_path_identity(volume.first.c_str()) != volume.second;
  });
  for (PathClassifier* const classifier : {classifier_, predictor_})
    classifier->set_scratch_directory(scratch_root != nullptr ? *scratch_root : "");
}

void HostPaths::use_path(int directory, std::string_view path, PathAccess access,
                         bool follows_link) {
  if (is_on_other_host_)
    return report_violation("it", check_path(directory, path, access, follows_link));
  classifier_->record_common_path(get_real_thread_id(), directory, path, access, follows_link);
}

void HostPaths::report_violation(const char* subject,
                                 const std::optional<FixedMessage>& violation) {
  if (violation) {
    reason_.set_reason(FixedMessage("on another host, {} {}", subject, violation->get_text()));
    reason_.wait_for_writer();
  }
  // The report allocates. A handler's call requires a checkpoint, which is preceded by a check.
  if (!reason_.is_set() || is_inside_library_heap()) return;
  const int saved_errno = errno;
  log_state.options.report_unverified_result(reason_.get_text());
  errno = saved_errno;
  has_reported_ = true;
}

std::string_view get_argument_path(const PathArgument& argument, PathBuffer& buffer) {
  if (argument.address == 0) return "";
  return translate_proc_path(reinterpret_cast<const char*>(argument.address), buffer);
}

[[gnu::noinline]] void check_argument(const PathArgument& argument) {
  PathBuffer buffer;
  const std::string_view path = get_argument_path(argument, buffer);
  if (path.empty() && argument.access == PathAccess::status) return;
  host_paths.use_path(argument.directory, path, argument.access, argument.follows_link);
}

void record_host_paths(long number, const SystemCallArguments& arguments) {
  const PathArguments paths(number, arguments);
  for (const PathArgument& argument : paths.get_paths()) check_argument(argument);
}

// For a call whose paths no classifier walks.
[[gnu::noinline]] void revalidate_call_paths(long number, const SystemCallArguments& arguments) {
  if (!is_revalidation_active()) return;
  const PathArguments paths(number, arguments);
  for (const PathArgument& argument : paths.get_paths()) {
    if (argument.address == 0) continue;
    const std::string_view path = reinterpret_cast<const char*>(argument.address);
    if (!path.empty()) revalidate_path(argument.directory, path, argument.follows_link);
  }
}

// A restore may have opened this host's file in place of the earlier host's.
void check_descriptor(int descriptor) {
  if (!is_application_descriptor(descriptor)) return;
  DescriptorState& state = get_descriptor_state(descriptor);
  if (state.is_classified) return;
  const auto flags = static_cast<int>(call_kernel(SYS_fcntl, descriptor, F_GETFL));
  // A checkpoint has the contents of a redirected standard stream.
  const bool is_restored_stream = descriptor < 3 && (flags & (O_ACCMODE | O_APPEND)) == O_WRONLY;
  if (flags >= 0 && !is_restored_stream) {
    host_paths.report_violation("it",
                                host_paths.check_path(descriptor, "", get_open_access(flags)));
  }
  state.is_classified = true;
}

std::string find_installation_prefix() {
  Dl_info library{};
  ::dladdr(reinterpret_cast<void*>(&find_installation_prefix), &library);
  const std::filesystem::path path = resolve_directory(AT_FDCWD, library.dli_fname);
  return path.parent_path().parent_path();
}

}  // namespace

void record_first_host(const std::vector<std::string>& common_directories) {
  FirstHost first_host{.mounts = MountTable(read_proc_file("/proc/self/mountinfo")),
                       .working_directory = resolve_directory(AT_FDCWD, "."),
                       .installation_prefix = find_installation_prefix(),
                       .declared_directories = common_directories,
                       .scratch_directory = scratch_root != nullptr ? *scratch_root : "",
                       .scratch_link = scratch_link != nullptr ? *scratch_link : ""};
  for (const std::string& directory : common_directories) {
    first_host.common_directories.push_back(resolve_directory(AT_FDCWD, directory.c_str()));
  }
  host_paths.record_first_host(std::move(first_host));
}

void set_path_use_table(PathUseTable* table, Rank rank) {
  host_paths.set_table(table, rank);
  set_output_table(table);
  set_lock_use_table(table, rank);
}

bool take_new_digests() { return host_paths.take_new_digests(); }

void record_displaced_call(long number, const SystemCallArguments& arguments) {
  host_paths.record_displaced_start();
  setup_paths.record_call(number, arguments);
}

bool is_common_path(std::string_view path) {
  return host_paths.get_classifier().is_common_path(path);
}

bool is_on_shared_volume(const std::string& path) { return host_paths.is_on_shared_volume(path); }

bool try_claim_common_file(const std::string& path) {
  struct stat status {};
  call_kernel(SYS_lstat, path.c_str(), &status);
  return S_ISREG(status.st_mode) && status.st_nlink == 1 && is_unchanged_since_start(status) &&
         is_common_path(path) &&
         !host_paths.check_path(AT_FDCWD, path, PathAccess::replace, /*follows_link=*/false);
}

void record_displaced_gap() {
  host_paths.record_displaced_start();
  setup_paths.record_gap();
}

std::optional<FixedMessage> check_working_directory() {
  // This check is no use of the directory.
  const CommonPathRecorder recorder = std::exchange(host_paths.get_recorder(), {});
  auto violation = host_paths.check_path(AT_FDCWD, ".", PathAccess::list);
  host_paths.get_recorder() = recorder;
  return violation;
}

std::optional<FixedMessage> predict_violation(const PathArgument& argument) {
  PathBuffer buffer;
  const std::string_view path = get_argument_path(argument, buffer);
  if (path.empty() && argument.access == PathAccess::status) return std::nullopt;
  return host_paths.get_predictor().check_path(get_real_thread_id(), argument.directory, path,
                                               argument.access, argument.follows_link);
}

void check_host_path(const Call& call) {
  check_former_scratch_paths(call.number, call.arguments);
  if (host_paths.requires_record()) return record_host_paths(call.number, call.arguments);
  if (!host_paths.requires_check()) return revalidate_call_paths(call.number, call.arguments);
  check_host_paths(call.number, call.arguments);
  // The C library seeks back in its open streams at the exit.
  const bool is_independent =
      call.effect == Effect::close || (call.number == SYS_lseek && call.arguments[2] <= SEEK_CUR);
  if (call.number == SYS_mmap) {
    check_descriptor(static_cast<int>(call.arguments[4]));
  } else if (!is_independent && *call.get_path() == '\0') {
    check_descriptor(call.get_descriptor());
    if (call.number == SYS_sendfile) check_descriptor(static_cast<int>(call.arguments[1]));
  }
}

void check_host_paths(long number, const SystemCallArguments& arguments) {
  check_former_scratch_paths(number, arguments);
  if (host_paths.requires_record()) return record_host_paths(number, arguments);
  if (!host_paths.requires_check()) return revalidate_call_paths(number, arguments);
  const PathArguments paths(number, arguments);
  if (paths.is_opaque()) {
    host_paths.report_violation(
        "it", FixedMessage("makes system call {}, whose paths are unknown", number));
  }
  // The new program has neither a trap nor a tracer.
  if (number == SYS_execve || number == SYS_execveat) {
    host_paths.report_violation("it", FixedMessage("executes another program in its own process"));
  }
  for (const PathArgument& argument : paths.get_paths()) check_argument(argument);
}

void check_host_mapping(const std::string& path) {
  if (!host_paths.requires_check()) return;
  host_paths.report_violation("it", host_paths.check_path(AT_FDCWD, path, PathAccess::read));
}

uint64_t get_first_host_hash() { return host_paths.get_first_identity().compute_hash(); }

uint64_t read_host_hash() { return read_host_identity().compute_hash(); }

bool is_record_omitted() { return host_paths.is_record_omitted(); }

bool is_call_omitted() {
  return is_record_omitted() &&
         (is_replaying() || (is_recorded_thread && log_state.is_call_replayed));
}

bool record_local_change(const PathEntry& entry, PathAccess access, bool is_irregular) {
  const bool is_omitted = is_call_omitted();
  if (host_paths.requires_check() && !is_omitted &&
      host_paths.get_classifier().is_watched_entry(entry, access)) {
    host_paths.get_recorder().record_write(entry, access);
  }
  if (access == PathAccess::create_directory) {
    changed_paths.record_directory_creation(entry.path, /*is_local=*/!is_omitted);
    return true;
  }
  if (access == PathAccess::replace && !is_omitted) changed_paths.record_replacement(entry.path);
  changed_paths.record_change(entry.path, /*is_local=*/!is_omitted);
  is_irregular |= S_ISDIR(entry.status.st_mode) || S_ISLNK(entry.status.st_mode);
  if (is_irregular) changed_paths.record_irregular_file(entry.path, /*is_local=*/!is_omitted);
  return changed_paths.has_irregular_file(entry.path);
}

SubprocessTracer& get_subprocess_tracer() { return host_paths.get_tracer(); }

void prepare_subprocess_trace() {
  if (!host_paths.requires_check()) {
    if (!host_paths.is_on_other_host() && log_state.options.has_other_hosts &&
        get_real_process_id() == log_state.process_id) {
      host_paths.get_tracer().start_tracer(nullptr);
    }
    return;
  }
  for_each_numeric_entry("/proc/self/fd", [](int descriptor) {
    // The listing's own descriptor may get the number of a later file.
    if (S_ISREG(get_descriptor_status(descriptor).status.st_mode)) check_descriptor(descriptor);
  });
  host_paths.get_tracer().start_tracer(&host_paths.get_classifier());
}

void attach_subprocess() { host_paths.get_tracer().attach_calling_process(); }

void check_subprocess_paths() {
  if (!host_paths.requires_check()) return;
  host_paths.report_violation("its subprocess", host_paths.get_tracer().find_violation());
}

bool detect_host_change(std::span<const std::byte> committed_records,
                        std::span<const std::byte> tail_records) {
  return host_paths.detect_host_change(contains_host_change(committed_records) ||
                                       contains_host_change(tail_records));
}

ProcessResource& get_host_resource() { return host_paths; }

}  // namespace tidemark
