// A restored program keeps the file names of its first start, while its wrapper script runs again
// and may choose others, such as result.$$. See journal/automatic-restart.md.
#pragma once

#include <string>
#include <vector>

namespace tidemark {

// The absolute paths that a process was started with: its working directory, its standard output
// and error, and its arguments. For NAME=VALUE that is the value.
using Invocation = std::vector<std::string>;

// Call it before main().
Invocation describe_invocation(char** arguments);

// Gives each of `written_paths` that is named after an element of `first` a hard link that is
// named after the same element of `current`. It replaces only an empty file that `current` names
// itself, as mktemp and a redirection leave it. Returns a message for each link that failed.
std::vector<std::string> link_outputs(const std::vector<std::string>& written_paths,
                                      Invocation first, Invocation current);

}  // namespace tidemark
