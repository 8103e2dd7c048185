// `tidemark output`, which prints the streams that the nodes have stored in a run directory.
#pragma once

#include <string>

namespace tidemark {

struct OutputOptions {
  std::string run_directory;
  // Prints the output of each job as it arrives, until the standard input ends. It omits what an
  // earlier command with this option has printed. Otherwise it prints that of the latest job.
  bool is_following = false;
};

// Returns the process's exit status. Throws std::exception if output is missing or not written.
int print_output(const OutputOptions& options);

}  // namespace tidemark
