#include "node/wrappers/output_filters.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace tidemark {

OutputFilters::OutputFilters(const std::set<pid_t>& source_ids, CommandMark mark,
                             std::set<std::string> node_pipes)
    : source_ids_(source_ids), mark_(std::move(mark)), node_pipes_(std::move(node_pipes)) {
  for (const pid_t process_id : source_ids) add_output_pipes(list_descriptors(process_id));
  if (!pipes_.empty()) update_filters();
}

void OutputFilters::add_output_pipes(const std::vector<OpenDescriptor>& descriptors) {
  for (const OpenDescriptor& descriptor : descriptors) {
    if (descriptor.is_pipe() && descriptor.is_writable() && (descriptor.flags & O_CLOEXEC) == 0 &&
        !node_pipes_.contains(descriptor.target)) {
      pipes_.insert(descriptor.target);
    }
  }
}

std::vector<ProcessInfo> OutputFilters::update_filters() {
  std::erase_if(filters_, [](const auto& entry) { return !entry.second.is_running(); });
  struct Candidate {
    ProcessInfo process;
    std::vector<OpenDescriptor> descriptors;
  };
  std::vector<Candidate> candidates;
  for (ProcessInfo& process : list_marked_processes(mark_)) {
    const pid_t process_id = process.process_id;
    if (process.state != 'Z' && process_id != ::getpid() && !source_ids_.contains(process_id))
      candidates.push_back({std::move(process), list_descriptors(process_id)});
  }
  const auto has_pipe_end = [this](const Candidate& candidate, bool is_write_end) {
    return std::ranges::any_of(candidate.descriptors, [&](const OpenDescriptor& descriptor) {
      return descriptor.is_writable() == is_write_end && pipes_.contains(descriptor.target);
    });
  };
  const auto is_filter = [&](const Candidate& candidate) {
    return filters_.contains(candidate.process.process_id) ||
           filters_.contains(candidate.process.parent_id) ||
           has_pipe_end(candidate, /*is_write_end=*/false);
  };
  for (auto filter = candidates.begin();
       (filter = std::ranges::find_if(candidates, is_filter)) != candidates.end();) {
    filters_.emplace(filter->process.process_id, filter->process);
    add_output_pipes(filter->descriptors);
    candidates.erase(filter);
  }
  std::vector<ProcessInfo> writers;
  for (const Candidate& candidate : candidates) {
    if (has_pipe_end(candidate, /*is_write_end=*/true)) writers.push_back(candidate.process);
  }
  return writers;
}

std::string OutputFilters::finish_filters() {
  if (filters_.empty()) return {};
  source_ids_.clear();
  for (const ProcessInfo& writer : update_filters()) {
    if (writer.is_running()) ::kill(writer.process_id, SIGKILL);
  }
  return filters_.empty() ? "" : filters_.begin()->second.name;
}

}  // namespace tidemark
