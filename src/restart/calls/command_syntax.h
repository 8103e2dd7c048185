// Finds the files that a subprocess removes, replaces or reads, as far as its arguments show that.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark {

struct PathPattern {
  std::string text;
  // `text` is a pattern for fnmatch().
  bool has_wildcard = false;
  // It also matches the paths below a directory.
  bool is_recursive = false;
};

// The patterns are absolute, and have no symbolic links.
struct CommandOperands {
  // Of each `rm -f` that has certainly run.
  std::vector<PathPattern> removed_paths;
  // The targets of `>`.
  std::vector<PathPattern> truncated_paths;
  // Each one is an input, unless the command has written it.
  std::vector<PathPattern> possible_inputs;
};

bool matches_any_pattern(std::span<const PathPattern> patterns, const std::string& path);

// Replaces each $NAME and ${NAME} outside single quotes by that environment variable, if it exists
// and `argument` has no earlier use of the name, such as an assignment.
std::string expand_variables(std::string_view argument);

// Adds the operands of the `arguments` of an execve() in `directory`. `has_succeeded` means that
// the exit status is known to be 0. Returns false if the command only creates directories.
bool add_command_operands(std::string directory, std::span<const std::string_view> arguments,
                          bool has_succeeded, CommandOperands& operands);

}  // namespace tidemark
