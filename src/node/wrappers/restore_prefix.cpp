#include "node/wrappers/restore_prefix.h"

#include <algorithm>
#include <filesystem>
#include <iomanip>
#include <sstream>

namespace tidemark {
namespace {

// Options such as --writable-tmpfs and --contain are absent: their files end with the container.
constexpr std::string_view kFlags[] = {"--nv",      "--rocm",  "--userns", "-u",       "--no-home",
                                       "--no-eval", "--quiet", "-q",       "--silent", "-s"};
constexpr std::string_view kValueOptions[] = {"--bind", "-B",        "--mount", "--no-mount",
                                              "--home", "-H",        "--pwd",   "--cwd",
                                              "--env",  "--env-file"};
// The names, of at most 15 characters, of the processes that these two runtimes keep running.
constexpr std::string_view kRuntimeProcessNames[] = {
    "starter", "starter-suid", "squashfuse", "squashfuse_ll", "fuse-overlayfs", "fuse2fs"};

bool is_known_runtime(const std::filesystem::path& program) {
  return program.filename() == "apptainer" || program.filename() == "singularity";
}

// Returns the index of the first word from `index` on that belongs to no accepted option.
size_t skip_options(const std::vector<std::string>& command, size_t index) {
  while (index < command.size()) {
    const std::string_view word = command[index];
    const std::string_view name = word.substr(0, word.find('='));
    if (std::ranges::count(kValueOptions, name) != 0) {
      index += name == word ? 2 : 1;
    } else if (std::ranges::count(kFlags, word) != 0) {
      ++index;
    } else {
      break;
    }
  }
  return index;
}

std::vector<std::string> derive_restore_prefix(const std::vector<std::string>& command) {
  if (command.empty() || !is_known_runtime(command.front())) return {};
  const size_t subcommand_index = skip_options(command, 1);
  if (subcommand_index >= command.size() || command[subcommand_index] != "exec") return {};
  const size_t image_index = skip_options(command, subcommand_index + 1);
  if (image_index >= command.size() || command[image_index].starts_with('-')) return {};
  return {command.begin(), command.begin() + static_cast<ptrdiff_t>(image_index) + 1};
}

}  // namespace

std::vector<std::string> resolve_restore_prefix(const std::string& option_text,
                                                const std::vector<std::string>& command) {
  std::vector<std::string> words;
  std::istringstream stream(option_text);
  for (std::string word; stream >> std::quoted(word);) words.push_back(word);
  return words.empty() ? derive_restore_prefix(command) : words;
}

bool is_runtime_process(const ProcessInfo& process, const std::vector<std::string>& prefix) {
  if (prefix.empty()) return false;
  if (std::ranges::count(kRuntimeProcessNames, process.name) != 0) return true;
  // The prefix's own process waits for the program, as that of `unshare --fork` does.
  std::string words;
  for (const std::string& word : prefix) words += word + '\0';
  return read_proc_file(process.process_id, "cmdline").starts_with(words);
}

}  // namespace tidemark
