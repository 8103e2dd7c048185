#include "worker/restart/invocation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <fstream>
#include <optional>

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// Resolves symbolic links as far as the path exists, and removes a trailing separator.
std::string normalize_path(const fs::path& path) {
  std::error_code error;
  fs::path result = fs::weakly_canonical(path, error);
  if (error) result = path.lexically_normal();
  return result.has_filename() ? result : result.parent_path();
}

// "run.12" names "run.12", "run.12.nc" and "run.12/map", but not "run.123".
bool is_named_after(const std::string& path, const std::string& name) {
  return path.starts_with(name) && std::isalnum(static_cast<unsigned char>(path[name.size()])) == 0;
}

// Returns the index of the longest element of `invocation` that `path` is named after.
std::optional<size_t> find_name(const std::string& path, const Invocation& invocation) {
  std::optional<size_t> result;
  for (size_t index = 0; index < invocation.size(); ++index) {
    if (!is_named_after(path, invocation[index])) continue;
    if (!result || invocation[index].size() > invocation[*result].size()) result = index;
  }
  return result;
}

bool is_prefix_of(const fs::path& prefix_path, const fs::path& path) {
  using Iterator = std::istreambuf_iterator<char>;
  std::ifstream prefix(prefix_path, std::ios::binary);
  std::ifstream file(path, std::ios::binary);
  return prefix && std::mismatch(Iterator(prefix), Iterator(), Iterator(file), Iterator()).first ==
                       Iterator();
}

void link_output(const fs::path& path, const fs::path& target, bool replaces_prefix) {
  if (!fs::is_regular_file(path)) return;
  if (fs::exists(target)) {
    if (fs::equivalent(path, target)) return;
    if (replaces_prefix && fs::is_regular_file(target) && is_prefix_of(target, path))
      fs::remove(target);
  }
  fs::create_directories(target.parent_path());
  // Unlike a copy, a link also gets what the program's runtime writes later in its exit.
  fs::create_hard_link(path, target);
}

}  // namespace

Invocation describe_invocation(char** arguments) {
  std::error_code ignored_error;
  const fs::path directory = fs::current_path(ignored_error);
  Invocation invocation{directory};
  for (const char* link : {"/proc/self/fd/1", "/proc/self/fd/2"}) {
    const bool is_file = fs::is_regular_file(link, ignored_error);
    invocation.push_back(is_file ? fs::read_symlink(link, ignored_error) : "/dev/null");
  }
  for (; *arguments != nullptr; ++arguments) {
    const std::string_view argument = *arguments;
    invocation.push_back(directory / argument.substr(argument.find('=') + 1));
  }
  return invocation;
}

PathVariables describe_path_variables(char** environment) {
  std::error_code ignored_error;
  const fs::path directory = fs::current_path(ignored_error);
  PathVariables variables;
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    const std::string_view entry = *environment;
    const size_t name_size = entry.find('=');
    const std::string_view value = entry.substr(name_size + 1);
    if (!entry.starts_with("TIDEMARK_") &&
        value.find_first_not_of("0123456789") != std::string_view::npos) {
      variables.emplace(entry.substr(0, name_size), directory / value);
    }
  }
  return variables;
}

std::vector<std::string> link_outputs(const std::vector<std::string>& written_paths,
                                      Invocation first, Invocation current) {
  if (first.size() != current.size() || first == current) return {};
  for (std::string& name : first) name = normalize_path(name);
  for (std::string& name : current) name = normalize_path(name);
  std::vector<std::string> errors;
  for (const std::string& written_path : written_paths) {
    const std::string path = normalize_path(written_path);
    const std::optional<size_t> index = find_name(path, first);
    if (!index) continue;
    const std::string suffix = path.substr(first[*index].size());
    const std::string target = current[*index] + suffix;
    try {
      link_output(path, target, /*replaces_prefix=*/suffix.empty());
    } catch (const fs::filesystem_error& error) {
      errors.push_back(fmt::format(
          "the restarted program has written {}, and its wrapper script now expects it as {}, but "
          "the link failed: {}",
          path, target, error.code().message()));
    }
  }
  return errors;
}

}  // namespace tidemark
