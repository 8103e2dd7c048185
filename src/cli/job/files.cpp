#include "cli/job/files.h"

#include <fmt/format.h>
#include <pwd.h>

namespace tidemark {
namespace {

std::filesystem::path get_scratch_prefix() {
  const char* parent = std::getenv("TMPDIR");
  return std::filesystem::absolute(parent != nullptr && *parent != '\0' ? parent : "/tmp") /
         fmt::format("tidemark-{}-{}+", ::geteuid(), get_host_name());
}

}  // namespace

std::filesystem::path get_home_directory() {
  if (const char* home = std::getenv("HOME"); home != nullptr && *home != '\0') return home;
  if (const passwd* user = ::getpwuid(::geteuid())) return user->pw_dir;
  throw std::runtime_error("HOME is not set; set it, or pass --secret-file and --run-directory");
}

std::filesystem::path get_state_directory() {
  return get_home_directory() / ".local/state/tidemark";
}

std::filesystem::path get_node_file_path(const std::filesystem::path& run_directory, NodeId node,
                                         std::string_view extension) {
  return run_directory / fmt::format("node-{}.{}", to_index(node), extension);
}

ScratchDirectory::ScratchDirectory(const std::string& job_fingerprint)
    : LockedDirectory(get_scratch_prefix(), job_fingerprint) {}

std::vector<std::filesystem::path> find_scratch_directories() {
  return find_own_directories(get_scratch_prefix());
}

}  // namespace tidemark
