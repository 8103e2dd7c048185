// Finds out what a wrapper will do after its program, by running copies of it whose system calls
// have no effect. It parses no shell code.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/wrappers/command_processes.h"

namespace tidemark {

// A process between a node and the program of a rank.
struct Ancestor {
  ProcessInfo process;
  // The program, or the next ancestor towards it.
  pid_t child_id = 0;
  // A second child that is an accepted `tee`, or 0.
  pid_t tee_id = 0;
};

struct ProbeResult {
  // See WrapperState::omitted_work.
  std::string omitted_work;
  // The name of an ancestor that reports a kill of the program in the rank's output or in a file,
  // or "". Such a message is an effect only if that ancestor outlives the program.
  std::string reporting_ancestor;
};

// `ancestors` begins with the program's parent. `error_pipe` is the OpenDescriptor::target of the
// node's pipe for the standard error. No work is omitted if each ancestor
// - exits with status 0 and without any effect, after its children have exited with that status;
// - has no other effect than a message after its child has failed, or after its own SIGTERM.
// Returns nothing if an ancestor is not waiting for a child at present. It takes a few
// milliseconds, and must run on the thread that waits for the node's children.
std::optional<ProbeResult> probe_ancestors(const std::vector<Ancestor>& ancestors,
                                           const std::string& error_pipe);

}  // namespace tidemark
