#include "node/output_guard.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <fstream>
#include <optional>

#include "node/output_filters.h"
#include "output_guard/guard_table.h"

namespace tidemark {
namespace {

// A wrapper may close inherited descriptors, and LD_PRELOAD has no escape for a path's spaces.
std::string get_descriptor_path(int descriptor) {
  return std::filesystem::canonical("/proc/self/fd") / std::to_string(descriptor);
}

// See kGuardTableVariable.
std::string get_table_locator(int table_descriptor) {
  struct stat status {};
  ::fstat(table_descriptor, &status);
  return fmt::format("{}{}", status.st_ino, get_descriptor_path(table_descriptor));
}

// Returns the contents of a file that has at most one short line.
std::optional<std::string> read_single_line(const std::filesystem::path& path) {
  std::array<char, 256> line{};
  std::ifstream file(path);
  if (!file.getline(line.data(), line.size()) || file.peek() != EOF) return std::nullopt;
  return line.data();
}

// An earlier restart of the wrapper may have written a process ID or a host name.
bool has_new_value(const std::filesystem::path& shadow, const std::filesystem::path& original) {
  const auto value = read_single_line(shadow);
  const auto previous_value = read_single_line(original);
  return value && previous_value && value != previous_value;
}

// The size is limited because the node's event loop waits for the read.
std::string read_file_prefix(const std::filesystem::path& path) {
  std::string bytes(size_t{256} << 10, '\0');
  bytes.resize(std::ifstream(path).read(bytes.data(), std::ssize(bytes)).gcount());
  return bytes;
}

void resolve_shadow_file(GuardTable& table, const std::filesystem::path& shadow, ShadowPhase phase,
                         bool follows_epilogue) {
  namespace fs = std::filesystem;
  using enum ShadowPhase;
  const fs::path original = fs::path(shadow).replace_extension();
  std::error_code error;
  const uintmax_t size = fs::file_size(shadow, error);
  if (error) return;
  const uint64_t key = GuardTable::get_key(original.c_str());
  bool replaces_original = size != 0 && (table.get_flags(key) & GuardTable::deferred) == 0;
  if (phase == running && !replaces_original) return;
  if (phase == restore || phase == restore_with_filter_input) {
    if (is_open_in_process_group(shadow)) {
      if (phase == restore && size == 0) return;
      replaces_original = true;
    } else if (size <= fs::file_size(original, error) && !has_new_value(shadow, original)) {
      replaces_original = false;
      if ((follows_epilogue && size != fs::file_size(original, error)) ||
          !read_file_prefix(original).starts_with(read_file_prefix(shadow))) {
        table.update_flags(key, GuardTable::stale);
        spdlog::warn(
            "{} keeps its contents instead of those of a repeated wrapper, because a rank may have "
            "written them",
            original.string());
      }
      if (phase == restore_with_filter_input) {
        table.update_flags(key, GuardTable::deferred);
        return;
      }
    }
  }
  if (replaces_original) {
    // chmod() is not redirected.
    const fs::perms permissions = fs::status(original, error).permissions();
    if (!error) fs::permissions(shadow, permissions, error);
    fs::rename(shadow, original, error);
  } else {
    fs::remove(shadow, error);
  }
  if (error)
    return spdlog::warn("cannot rename or remove {}: {}", shadow.string(), error.message());
  if (replaces_original) table.update_flags(key, GuardTable::replaced);
}

}  // namespace

FileDescriptor add_output_guard(SubprocessOptions& process, const ReplaySettings& replay) {
  const std::string library_path =
      get_own_executable().parent_path().parent_path() / "libexec/tidemark/output_guard.so";
  static const int kLibraryDescriptor =
      check_system_call(::open(library_path.c_str(), O_RDONLY | O_CLOEXEC), library_path.c_str());
  FileDescriptor table(
      check_system_call(::memfd_create("output-guard", MFD_CLOEXEC), "memfd_create"));
  check_system_call(::ftruncate(table.get(), GuardTable::kFileSize), "sizing the output guard");
  process.environment.push_back(
      fmt::format("{}={}", kGuardTableVariable, get_table_locator(table.get())));
  process.environment.push_back(fmt::format("{}={} {} {}", kGuardStartVariable, replay.commit_count,
                                            replay.log_size,
                                            get_descriptor_path(kLibraryDescriptor)));
  process.command.insert(process.command.begin(), get_trial_program());
  return table;
}

void resolve_shadow_files(int table_descriptor, ShadowPhase phase, bool follows_epilogue) {
  GuardTable table;
  if (table_descriptor < 0 || !table.map_file(get_table_locator(table_descriptor).c_str())) return;
  table.for_each_shadow_path(
      [&](const char* path) { resolve_shadow_file(table, path, phase, follows_epilogue); });
  table.unmap_file();
}

void mark_filter_pipes(int table_descriptor, const OutputFilters& filters) {
  GuardTable table;
  if (!table.map_file(get_table_locator(table_descriptor).c_str())) return;
  for (const ino_t inode : filters.list_output_pipes())
    table.update_flags(GuardTable::get_pipe_inode_key(inode), GuardTable::inherited);
  table.unmap_file();
}

std::vector<std::string> list_stale_reads(int table_descriptor) {
  GuardTable table;
  if (table_descriptor < 0 || !table.map_file(get_table_locator(table_descriptor).c_str()))
    return {};
  std::vector<std::string> paths;
  table.for_each_shadow_path([&](const char* shadow) {
    const std::string path = std::filesystem::path(shadow).replace_extension();
    if ((table.get_flags(GuardTable::get_key(path.c_str())) & GuardTable::read_while_stale) != 0)
      paths.push_back(path);
  });
  table.unmap_file();
  return paths;
}

bool is_recreated_by_wrapper(int table_descriptor, const std::string& path) {
  GuardTable table;
  if (!table.map_file(get_table_locator(table_descriptor).c_str())) return false;
  const uint64_t flags = table.get_flags(GuardTable::get_key(path.c_str()));
  table.unmap_file();
  // The guard ignores the replacement of an output.
  return (flags & GuardTable::output) == 0 &&
         (flags & (GuardTable::created | GuardTable::replaced)) != 0;
}

}  // namespace tidemark
