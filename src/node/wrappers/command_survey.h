// Classifies the processes and the standard streams around a program that waits in
// tdm_init_worker.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "node/wrappers/output_filters.h"
#include "node/wrappers/tee_file.h"
#include "node/wrappers/wrapper_probe.h"

namespace tidemark {

struct CommandDescription {
  // The job's command.
  std::vector<std::string> words;
  std::vector<std::string> restore_prefix;
  CommandMark mark;
  // The node's child, and the process that has connected to its channel.
  pid_t command_id = 0;
  pid_t program_id = 0;
  // The OpenDescriptor::target of the node's pipes for the command's standard output and error.
  std::string output_pipe;
  std::string error_pipe;
};

struct CommandSurvey {
  // See WrapperState. The ancestors have not been probed.
  std::string omitted_work;
  bool is_job_executable = false;
  bool has_input_pipe = false;
  // That pipe is not empty.
  bool has_unread_input = false;
  // Empty if there is omitted work.
  std::vector<Ancestor> ancestors;
  std::shared_ptr<TeeFile> tee;
  OutputFilters filters;
};

// Returns whether the process runs the file that the first word of `command` names. Equal arguments
// do not show that, because a script can pass its own on with `exec -a`.
bool is_job_executable(pid_t process_id, const std::vector<std::string>& command);

// Waits a few seconds at most for the command's other processes to block, because a shell starts
// the members of a pipeline concurrently. It must not run on an event loop.
CommandSurvey survey_command(const CommandDescription& command);

}  // namespace tidemark
