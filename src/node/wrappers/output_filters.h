#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "node/wrappers/command_processes.h"

namespace tidemark {

// The processes that read the output of a rank's command from pipes, directly or through each
// other. A shell does not wait for those of a process substitution, such as `exec > >(FILTER)`.
// The functions search /proc, and so must not run on an event loop.
class OutputFilters {
 public:
  OutputFilters() = default;
  // `source_ids` are the program and its ancestors. Only processes with `mark` can be filters.
  // `node_pipes` has the OpenDescriptor::target of each pipe that the node has open.
  OutputFilters(const std::set<pid_t>& source_ids, CommandMark mark,
                std::set<std::string> node_pipes);

  bool is_empty() const { return filters_.empty(); }
  bool contains_process(pid_t process_id) const { return filters_.contains(process_id); }
  // For a command that has exited. It kills the background commands that keep the input of a
  // filter open. Returns the name of a filter that is still running, or "".
  std::string finish_filters();

 private:
  void add_output_pipes(const std::vector<OpenDescriptor>& descriptors);
  // Adds the readers of `pipes_` and the children of filters, with their pipes. Returns the other
  // processes that can write to one of those.
  std::vector<ProcessInfo> update_filters();

  std::set<pid_t> source_ids_;
  CommandMark mark_;
  std::set<std::string> node_pipes_;
  std::set<std::string> pipes_;
  // A process stays a filter after it has closed its input.
  std::map<pid_t, ProcessInfo> filters_;
};

}  // namespace tidemark
