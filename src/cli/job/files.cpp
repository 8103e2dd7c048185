#include "cli/job/files.h"

#include <fmt/format.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <sys/statfs.h>

#include "common/file_systems.h"

namespace tidemark {
namespace {

std::filesystem::path get_scratch_prefix() {
  const char* parent = std::getenv("TMPDIR");
  return std::filesystem::absolute(parent != nullptr && *parent != '\0' ? parent : "/tmp") /
         fmt::format("tidemark-{}-{}+", ::geteuid(), get_host_name());
}

bool is_on_own_disk(const std::filesystem::path& path) {
  struct statfs file_system {};
  return ::statfs(path.c_str(), &file_system) == 0 && is_host_local_file_system(file_system.f_type);
}

// It is false for a directory that a scheduler creates for each allocation. `path` is canonical.
bool can_create_again(std::filesystem::path path) {
  while (path != "/tmp" && path != "/var/tmp" && path.has_relative_path()) {
    path = path.parent_path();
    if (::access(path.c_str(), W_OK) != 0) return false;
  }
  return true;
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
    : node_directory_(get_scratch_prefix(), job_fingerprint) {
  if (!is_on_own_disk(get_path())) return;
  // Any other symbolic link on the way to a rank's TMPDIR would be in no class of paths.
  const std::filesystem::path parent = std::filesystem::canonical(get_path().parent_path());
  const std::string prefix = fmt::format("tidemark-ranks-{}-", ::geteuid());
  rank_root_.emplace(parent / prefix, job_fingerprint);
  if (can_create_again(parent) || !is_on_own_disk("/tmp")) return;
  try {
    link_root_.emplace(std::filesystem::canonical("/tmp") / prefix, job_fingerprint);
  } catch (const std::exception& error) {
    spdlog::info("the ranks' TMPDIR cannot move to another path: {}", error.what());
  }
}

std::filesystem::path ScratchDirectory::get_rank_root() const {
  return rank_root_ ? rank_root_->get_path() : std::filesystem::path();
}

std::filesystem::path ScratchDirectory::get_link_root() const {
  return link_root_ ? link_root_->get_path() : std::filesystem::path();
}

void ScratchDirectory::release_directory() const {
  node_directory_.release_directory();
  if (rank_root_) rank_root_->release_directory();
  if (link_root_) link_root_->release_directory();
}

void check_common_directories(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    std::error_code ignored_error;
    if (std::filesystem::is_directory(path, ignored_error)) continue;
    throw std::runtime_error(
        fmt::format("--common-directory '{}' is not a directory on {}", path, get_host_name()));
  }
}

std::vector<std::filesystem::path> find_scratch_directories() {
  return find_own_directories(get_scratch_prefix());
}

}  // namespace tidemark
