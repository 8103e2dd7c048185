#include "node/workers/move_requirements.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "common/subprocess.h"

namespace tidemark {
namespace {

bool is_regular_file(const std::string& path) {
  std::error_code ignored_error;
  return std::filesystem::is_regular_file(path, ignored_error);
}

}  // namespace

std::vector<std::string> list_code_paths(pid_t process_id) {
  std::vector<std::string> paths;
  std::ifstream mappings(fmt::format("/proc/{}/maps", process_id));
  for (std::string line; std::getline(mappings, line);) {
    const size_t path_offset = line.find('/');
    if (path_offset != std::string::npos && line.find("xp ") < path_offset)
      paths.push_back(line.substr(path_offset));
  }
  return paths;
}

std::vector<std::string> select_regular_files(std::vector<std::string> paths) {
  std::erase_if(paths, [](const std::string& path) { return !is_regular_file(path); });
  return paths;
}

std::string identify_parent_directory(std::filesystem::path path) {
  struct stat status {};
  do {
    path = path.parent_path();
  } while (::stat(path.c_str(), &status) != 0 && path.has_relative_path());
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return fmt::format("{} {} {}", boot_id, status.st_dev, status.st_ino);
}

std::optional<std::string> find_changed_file(const std::vector<std::string>& paths,
                                             std::chrono::system_clock::time_point time) {
  for (const std::string& path : paths) {
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0) return path;
    const auto change_time = std::chrono::seconds(status.st_ctim.tv_sec) +
                             std::chrono::nanoseconds(status.st_ctim.tv_nsec);
    if (change_time > time.time_since_epoch()) return path;
  }
  return std::nullopt;
}

std::string find_unmet_requirement(const MoveRequirements& requirements, const std::string& program,
                                   uint64_t available_bytes, const ShardLoad& load) {
  if (!find_executable(program)) return fmt::format("that node cannot execute {}", program);
  for (const std::string& path : requirements.paths) {
    if (!is_regular_file(path)) return fmt::format("that node lacks the file {}", path);
  }
  // The rank may have renamed that file, or have written others beside it.
  if (!requirements.local_path.empty() &&
      identify_parent_directory(requirements.local_path) != requirements.local_directory_id) {
    return fmt::format("it has written {} on this host's disk", requirements.local_path);
  }
  if (!requirements.host_dependency.empty() &&
      identify_parent_directory("/") != requirements.root_directory_id) {
    return requirements.host_dependency;
  }
  const LoadCost cost{available_bytes, requirements.shard_bytes, requirements.rank_bytes};
  if (cost.get_missing_bytes(load) <= requirements.missing_bytes) return {};
  return fmt::format("that node would lack {} MiB for {} ranks and {} shards (--memory-limit)",
                     (cost.get_missing_bytes(load) >> 20) + 1, load.rank_count, load.shard_count);
}

}  // namespace tidemark
