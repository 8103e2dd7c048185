// Implements the functions of interface.h for PhaseOutputs.
#include "common/file_systems.h"
#include "interpose/system_calls.h"
#include "restart/descriptors/file_location.h"
#include "restart/files/host_paths.h"
#include "restart/files/interface.h"
#include "restart/files/local_outputs.h"
#include "restart/log/path_lock.h"
#include "restart/paths/path_classifier.h"
#include "restart/process/interface.h"
#include "restart/system/library_heap.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// Each change of the table replicates all of it.
constexpr size_t kMaxOutputCount = 64;
// No path equals this key, so its outputs can never be replaced.
constexpr const char* kFurtherOutputsKey = "in one of over 64 files";

class PhaseTracker {
 public:
  void add_path(std::string_view path, bool is_replaced) {
    candidates_[std::string(path)] |= is_replaced;
  }
  // The setup may have forked, and its child continue as the rank.
  void start_rank(PhaseOutputs outputs) {
    outputs_ = std::move(outputs);
    process_id_ = get_real_process_id();
    is_report_due_ = !outputs_.empty();
    // A successor repeats what the setup's finished subprocesses have done.
    std::ignore = get_traced_changes().take_changes(has_child_process, [](auto&&...) {});
  }
  // Whether the node has to learn `outputs_` from this process although they are unchanged.
  bool take_due_report() { return std::exchange(is_report_due_, false); }
  bool has_candidates() const { return !candidates_.empty(); }
  void update_outputs();
  const PhaseOutputs& get_outputs() const { return outputs_; }
  uint64_t get_host_hash() const { return host_hash_; }
  bool is_own_process() const { return get_real_process_id() == process_id_; }

 private:
  void add_output(const std::string& path, bool is_replaced);
  void add_subprocess_paths();

  const uint64_t host_hash_ = read_host_hash();
  int process_id_ = get_real_process_id();
  // The paths that the program may have changed, and whether it has discarded their earlier files.
  std::map<std::string, bool> candidates_;
  PhaseOutputs outputs_;
  bool is_report_due_ = false;
};

// Never destroyed: exit handlers write files too.
constinit PhaseTracker* tracker = nullptr;
// It spares each commit the lock.
constinit std::atomic<bool> has_candidates = false;

bool has_entries(const std::string& directory) {
  bool has_entry = false;
  for_each_entry(directory.c_str(),
                 [&](std::string_view name) { has_entry |= name != "." && name != ".."; });
  return has_entry;
}

void PhaseTracker::add_output(const std::string& path, bool is_replaced) {
  if (outputs_.size() >= kMaxOutputCount && !outputs_.contains(path)) {
    outputs_.emplace(kFurtherOutputsKey, host_hash_);
  } else if (is_replaced) {
    outputs_[path] = host_hash_;
  } else {
    outputs_.emplace(path, host_hash_);
  }
}

void PhaseTracker::add_subprocess_paths() {
  const auto add_entry = [this](const PathEntry& entry, PathAccess access) {
    if (is_host_local_file_system(read_file_system_type(entry)) &&
        !is_disposable_path(std::string(entry.path))) {
      add_path(entry.path, access == PathAccess::replace || entry.status.st_mode == 0);
    }
  };
  TracedChanges& changes = get_traced_changes();
  const bool is_complete = changes.take_changes(has_child_process, add_entry) &&
                           changes.take_finished_changes(add_entry);
  const SubprocessTracer& tracer = get_subprocess_tracer();
  if (!is_complete || tracer.find_violation() || tracer.has_untraced_subprocess())
    outputs_.emplace(kUnknownOutputPath, host_hash_);
}

void PhaseTracker::update_outputs() {
  add_subprocess_paths();
  std::erase_if(candidates_, [this](const auto& candidate) {
    const auto& [path, is_replaced] = candidate;
    struct stat status {};
    if (call_kernel(SYS_lstat, path.c_str(), &status) != 0) {
      if (!is_replaced) return true;
      outputs_.erase(path);
      // '0' is the character after '/'.
      outputs_.erase(outputs_.lower_bound(path + '/'), outputs_.lower_bound(path + '0'));
      return true;
    }
    // A renamed directory stands for the outputs in it.
    const mode_t mode = status.st_mode;
    if (!S_ISREG(mode) && !S_ISLNK(mode) && !(S_ISDIR(mode) && has_entries(path))) return true;
    // Fortran also opens its inputs for an update, and may write to such a file at any later time.
    if (!is_replaced && (status.st_size == 0 || is_unchanged_since_start(status))) return false;
    add_output(path, is_replaced);
    return true;
  });
}

void track_path(int directory, const char* path, SetupPathUse use) {
  const bool is_entry = use == SetupPathUse::directory_entry;
  if ((use != SetupPathUse::file && use != SetupPathUse::new_file && !is_entry) || *path == '\0' ||
      !tracker->is_own_process() || is_inside_library_heap()) {
    return;
  }
  PathWalk walk(get_real_thread_id(), directory, path, /*follows_link=*/!is_entry);
  while (const PathEntry* const entry = walk.find_next_entry()) {
    if (!entry->is_target || !is_host_local_file_system(read_file_system_type(*entry))) continue;
    run_with_path_lock([&] {
      if (is_disposable_path(std::string(entry->path))) return;
      tracker->add_path(entry->path, /*is_replaced=*/use != SetupPathUse::file);
      has_candidates = true;
    });
  }
}

}  // namespace

void begin_phase_tracking() {
  tracker = new PhaseTracker;
  set_path_observer(track_path);
}

void continue_phase_tracking(PhaseOutputs earlier_outputs) {
  if (tracker == nullptr) return;
  run_with_path_lock([&] { tracker->start_rank(std::move(earlier_outputs)); });
  has_candidates = true;
  set_path_observer(track_path);
}

std::optional<PhaseOutputs> take_changed_phase_outputs() {
  std::optional<PhaseOutputs> outputs;
  if (tracker == nullptr || (!has_candidates && !get_subprocess_tracer().has_started() &&
                             get_traced_changes().is_empty())) {
    return outputs;
  }
  run_with_path_lock([&] {
    const PhaseOutputs earlier_outputs = tracker->get_outputs();
    tracker->update_outputs();
    has_candidates = tracker->has_candidates();
    if (tracker->take_due_report() || tracker->get_outputs() != earlier_outputs)
      outputs = tracker->get_outputs();
  });
  return outputs;
}

SampleOutput select_phase_output(const PhaseOutputs& outputs) {
  SampleOutput sample;
  for (const auto& [path, host_hash] : outputs) {
    const bool is_on_earlier_host = host_hash != tracker->get_host_hash();
    if (sample.path.empty() || is_on_earlier_host) sample = {path, is_on_earlier_host};
    if (is_on_earlier_host) break;
  }
  return sample;
}

std::optional<std::string> find_lost_phase_outputs() {
  std::optional<std::string> reason;
  if (tracker == nullptr || !tracker->is_own_process()) return reason;
  run_with_path_lock([&] {
    tracker->update_outputs();
    const char* first_path = nullptr;
    size_t lost_count = 0;
    for (const auto& [path, host_hash] : tracker->get_outputs()) {
      if (host_hash != tracker->get_host_hash() && lost_count++ == 0) first_path = path.c_str();
    }
    if (lost_count != 0) reason = describe_lost_outputs(first_path, lost_count).get_text();
  });
  return reason;
}

}  // namespace tidemark
