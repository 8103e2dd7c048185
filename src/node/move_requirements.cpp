#include "node/move_requirements.h"

#include <fmt/format.h>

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

std::string find_unmet_requirement(const MoveRequirements& requirements, const std::string& program,
                                   uint64_t available_bytes, const ShardLoad& load) {
  if (!find_executable(program)) return fmt::format("that node cannot execute {}", program);
  for (const std::string& path : requirements.paths) {
    if (!is_regular_file(path)) return fmt::format("that node lacks the file {}", path);
  }
  const LoadCost cost{available_bytes, requirements.shard_bytes, requirements.rank_bytes};
  if (cost.get_missing_bytes(load) <= requirements.missing_bytes) return {};
  return fmt::format("that node would lack {} MiB for {} ranks and {} shards (--memory-limit)",
                     (cost.get_missing_bytes(load) >> 20) + 1, load.rank_count, load.shard_count);
}

}  // namespace tidemark
