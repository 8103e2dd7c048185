// A restored program keeps the file names of its first start, while its wrapper script runs again
// and may choose others, such as result.$$. See journal/automatic-restart.md.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace tidemark {

// The absolute paths that a process was started with: its working directory, its standard output
// and error, and its arguments. For NAME=VALUE that is the value.
using Invocation = std::vector<std::string>;

// Call it before main().
Invocation describe_invocation(char** arguments);

// The values of environment variables as absolute paths, by name. Numbers and Tidemark's own
// variables are omitted.
using PathVariables = std::map<std::string, std::string>;
PathVariables describe_path_variables(char** environment);

// Gives each of `written_paths` that is named after an element of `first` a hard link that is
// named after the same element of `current`. It replaces only a file that `current` names
// itself and that the written file begins with, as mktemp or a header leaves it. Returns a message
// for each link that failed.
std::vector<std::string> link_outputs(const std::vector<std::string>& written_paths,
                                      Invocation first, Invocation current);

}  // namespace tidemark
