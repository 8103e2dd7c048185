#include "restart/files/local_outputs.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "restart/files/host_paths.h"
#include "restart/files/interface.h"
#include "restart/files/output_uses.h"
#include "restart/files/used_paths.h"
#include "restart/log/path_lock.h"
#include "restart/paths/path_classifier.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

using LocalOutputs = std::map<std::string, LocalOutput>;

// Never destroyed: exit handlers write files too.
constinit LocalOutputs* local_outputs = nullptr;
// The path of an output that a signal handler could not add, because it had interrupted an
// allocation.
constinit FirstReason postponed_path;
constinit PathUseTable* output_table = nullptr;
// A file that this rank has changed after another one had created it from a copy.
constinit FirstReason replaced_copy_path;
// See add_unknown_outputs().
constinit FirstReason unknown_outputs;
constinit std::atomic<bool> are_unknown_outputs_on_earlier_host = false;
// An output has come to be on an earlier host since the last check_local_outputs().
constinit std::atomic<bool> is_check_due = false;

// What take_local_output_report() knows. A restore resets it.
struct ReportState {
  OutputUses uses;
  // The outputs that have been added since the last report, unless this is the first.
  std::set<std::string> new_paths;
  std::optional<SampleOutput> sample;
};

// It exists whenever `local_outputs` does.
constinit ReportState* report_state = nullptr;
constinit std::atomic<bool> is_report_due = false;

template <class Function>
void access_local_outputs(Function&& function) {
  // A child may have inherited the mutex locked. The ID is 0 before the call filter.
  const bool is_child = log_state.process_id != 0 && get_real_process_id() != log_state.process_id;
  if (is_child || is_inside_library_heap()) return;
  run_with_path_lock([&] {
    if (local_outputs == nullptr) {
      local_outputs = new LocalOutputs;
      report_state = new ReportState;
    }
    function(*local_outputs);
  });
}

// It differs from the keys of all paths, which are absolute.
PathUseTable::Entry get_creation_entry(std::string_view path) {
  return {compute_path_key(fmt::format("copy of {}", path), PathAspect::contents)};
}

// Another rank of this node, which may outlive this one, must not replace the file unnoticed.
bool create_output(const std::string& path, const OutputCopy& copy) {
  if (output_table == nullptr || !output_table->insert_entry(get_creation_entry(path)))
    return false;
  if (copy.create_file(path)) return true;
  // This host still has the file that the rank has replaced on the earlier one.
  return try_claim_common_file(path) && call_kernel(SYS_unlink, path.c_str()) == 0 &&
         copy.create_file(path);
}

// Whether the file is on the own disk of one host, as far as the rank knows.
bool is_confined_to_host(const std::string& path, const LocalOutput& output) {
  return (output.is_host_local || !is_common_path(path)) &&
         !(output.is_on_earlier_host && is_on_shared_volume(path));
}

bool is_empty_file(const std::string& path, const LocalOutput& output) {
  if (output.is_on_earlier_host)
    return output.copy && output.copy->is_valid() && output.copy->get_size() == 0;
  struct stat status {};
  return call_kernel(SYS_lstat, path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
         status.st_size == 0;
}

SampleOutput select_sample(const LocalOutputs& outputs) {
  SampleOutput sample;
  if (unknown_outputs.is_set()) sample = {kUnknownOutputPath, are_unknown_outputs_on_earlier_host};
  for (const auto& [path, output] : outputs) {
    // Only a restored process has outputs on an earlier host.
    if (sample.is_on_earlier_host || (!sample.path.empty() && !log_state.is_restored)) break;
    if ((sample.path.empty() || output.is_on_earlier_host) && is_confined_to_host(path, output))
      sample = {path, output.is_on_earlier_host};
  }
  return sample;
}

}  // namespace

// Libraries keep what they can compute again below `.cache`, as the XDG specification says.
bool is_disposable_path(const std::string& path) {
  return is_exempt_path(path) || is_transient_path(path) ||
         path.find("/.cache/") != std::string::npos ||
         path.find("/__pycache__/") != std::string::npos;
}

FixedMessage describe_lost_outputs(const char* first_path, size_t lost_count) {
  return FixedMessage(
      "it continues on another host, and its output {:.400}{} is only on the earlier host's "
      "disk, or lost with it (write outputs to a shared file system, and scratch files to "
      "$TMPDIR)",
      first_path, lost_count > 1 ? fmt::format(", like {} more,", lost_count - 1) : "");
}

void set_output_table(PathUseTable* table) {
  output_table = table;
  // Only a restored process has a sample here, and its other threads are still suspended.
  if (report_state != nullptr && report_state->sample) *report_state = {};
  is_report_due = true;
}

void add_local_output(std::string_view path, LocalOutput output) {
  if (is_inside_library_heap()) postponed_path.set_reason(FixedMessage("{}", path));
  access_local_outputs([&](LocalOutputs& outputs) {
    std::string key(path);
    if (is_disposable_path(key)) return;
    if (output.is_on_earlier_host) {
      is_check_due = true;
    } else if (output_table != nullptr && output_table->has_entry(get_creation_entry(path))) {
      replaced_copy_path.set_reason(FixedMessage("{:.400}", path));
    }
    if (report_state->sample) report_state->new_paths.insert(key);
    is_report_due = true;
    LocalOutput& entry = outputs[std::move(key)];
    if (entry.copy && entry.copy != output.copy) entry.copy->invalidate_contents();
    entry = std::move(output);
  });
}

void add_unknown_outputs(std::string_view reason, bool is_on_earlier_host) {
  unknown_outputs.set_reason(FixedMessage("{:.400}", reason));
  is_report_due = true;
  if (is_on_earlier_host) are_unknown_outputs_on_earlier_host = is_check_due = true;
}

bool has_local_output(std::string_view path) {
  bool is_found = false;
  access_local_outputs(
      [&](const LocalOutputs& outputs) { is_found = outputs.contains(std::string(path)); });
  return is_found;
}

void remove_local_outputs(std::string_view path) {
  access_local_outputs([&](LocalOutputs& outputs) {
    const std::string key(path);
    is_report_due = true;
    report_state->new_paths.erase(key);
    outputs.erase(key);
    // '0' is the character after '/'.
    outputs.erase(outputs.lower_bound(key + '/'), outputs.lower_bound(key + '0'));
  });
}

void add_removed_file(std::string_view path) {
  access_local_outputs([&](const LocalOutputs& outputs) {
    const std::string key(path);
    // The rank has reported its own output already, unless that is empty.
    const auto entry = outputs.find(key);
    if ((entry != outputs.end() && !is_empty_file(key, entry->second)) || is_disposable_path(key))
      return;
    report_state->uses.add_written_path(key);
    is_report_due = true;
  });
}

bool rename_local_output(const std::string& source, const std::string& target) {
  std::shared_ptr<OutputCopy> copy = find_output_copy(source);
  if (!copy) return false;
  remove_local_outputs(source);
  // A descriptor may still refer to the file that the call has replaced.
  remove_local_outputs(target);
  add_local_output(target, {.is_on_earlier_host = true, .copy = std::move(copy)});
  return true;
}

std::shared_ptr<OutputCopy> find_output_copy(std::string_view path) {
  std::shared_ptr<OutputCopy> copy;
  access_local_outputs([&](const LocalOutputs& outputs) {
    if (const auto entry = outputs.find(std::string(path)); entry != outputs.end())
      copy = entry->second.copy;
  });
  return copy;
}

std::vector<std::string> list_local_outputs() {
  std::vector<std::string> paths;
  access_local_outputs([&](const LocalOutputs& outputs) {
    for (const auto& [path, output] : outputs) paths.push_back(path);
  });
  return paths;
}

std::vector<std::shared_ptr<OutputCopy>> update_output_copies() {
  constexpr size_t kMaxFailureCount = 16;
  std::vector<std::shared_ptr<OutputCopy>> copies;
  access_local_outputs([&](LocalOutputs& outputs) {
    // One output without a copy makes a restart elsewhere unverified, so a few end the attempts.
    size_t failure_count = 0;
    for (auto& [path, output] : outputs) {
      if (output.is_on_earlier_host || !output.is_host_local) continue;
      if (!output.copy && failure_count >= kMaxFailureCount) continue;
      if (!output.copy) output.copy = std::make_shared<OutputCopy>();
      output.copy->read_file(path);
      if (output.copy->is_valid()) {
        copies.push_back(output.copy);
      } else {
        output.copy.reset();
        ++failure_count;
      }
    }
  });
  return copies;
}

void remove_absent_local_outputs() {
  access_local_outputs([](LocalOutputs& outputs) {
    std::erase_if(outputs, [](const auto& output) {
      struct stat status {};
      return is_disposable_path(output.first) ||
             call_kernel(SYS_lstat, output.first.c_str(), &status) == -ENOENT;
    });
  });
}

void mark_outputs_on_earlier_host() {
  if (postponed_path.is_set()) add_local_output(postponed_path.get_text(), {});
  access_local_outputs([](LocalOutputs& outputs) {
    for (auto& [path, output] : outputs) output.is_on_earlier_host = true;
  });
  if (unknown_outputs.is_set()) are_unknown_outputs_on_earlier_host = true;
  is_check_due = true;
}

void check_local_outputs(bool is_exiting) {
  if (log_state.is_detached) return;
  if (replaced_copy_path.is_set()) {
    const FixedMessage reason("it changes {}, where a rank from another host has stored its output",
                              replaced_copy_path.get_text());
    replaced_copy_path.clear_reason();
    log_state.options.report_unverified_result(reason.get_text());
  }
  if (!log_state.is_restored) return;
  // The remaining records may remove an output.
  if (!is_exiting && (is_replaying() || !is_check_due.exchange(false))) return;
  std::optional<FixedMessage> reason;
  access_local_outputs([&](const LocalOutputs& outputs) {
    const char* first_path = nullptr;
    size_t lost_count = 0;
    bool is_final = is_exiting;
    for (const auto& [path, output] : outputs) {
      if (!output.is_on_earlier_host || !is_confined_to_host(path, output)) continue;
      if (output.copy && output.copy->is_valid()) {
        report_state->uses.add_carried_path(path);
        is_report_due = true;
        if (!is_exiting || create_output(path, *output.copy)) continue;
      }
      is_final = is_final || !is_common_path(path);
      if (lost_count++ == 0) first_path = path.c_str();
    }
    if (lost_count == 0 || !is_final) return;
    reason = describe_lost_outputs(first_path, lost_count);
  });
  if (!reason && are_unknown_outputs_on_earlier_host) {
    reason = FixedMessage(
        "it continues on another host, and may have left outputs on the earlier host's disk, "
        "because its subprocess {}",
        unknown_outputs.get_text());
  }
  if (reason) log_state.options.report_unverified_result(reason->get_text());
}

std::optional<LocalOutputReport> take_local_output_report() {
  std::optional<LocalOutputReport> report;
  if (output_table == nullptr || !log_state.options.has_other_hosts || !is_report_due)
    return report;
  access_local_outputs([&](const LocalOutputs& outputs) {
    is_report_due = false;
    const auto add_output = [](const LocalOutputs::value_type& entry) {
      if (is_confined_to_host(entry.first, entry.second))
        report_state->uses.add_written_path(entry.first);
    };
    if (!report_state->sample) {
      // The setups of a host's ranks may all have truncated one lock file.
      for (const auto& entry : outputs) {
        if (!is_empty_file(entry.first, entry.second)) add_output(entry);
      }
    }
    for (const std::string& path : std::exchange(report_state->new_paths, {})) {
      if (const auto entry = outputs.find(path); entry != outputs.end()) add_output(*entry);
    }
    LocalOutputReport next{select_sample(outputs), report_state->uses.take_new_uses()};
    if (std::exchange(report_state->sample, next.sample) != next.sample || !next.uses.empty())
      report = std::move(next);
  });
  return report;
}

}  // namespace tidemark
