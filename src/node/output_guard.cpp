#include "node/output_guard.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>
#include <fstream>
#include <string>

#include "node/output_filters.h"
#include "output_guard/guard_table.h"
#include "restart/system/proc_files.h"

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

// The size is limited because the node's event loop waits for the read.
std::string read_file_prefix(const std::filesystem::path& path) {
  std::string bytes(size_t{256} << 10, '\0');
  bytes.resize(std::ifstream(path).read(bytes.data(), std::ssize(bytes)).gcount());
  return bytes;
}

bool is_single_line(const std::string& text) {
  return text.ends_with('\n') && std::ranges::count(text, '\n') == 1 &&
         text.find('\0') == std::string::npos;
}

// `./solver & echo $! >pid` writes after the program's start, as another rank does.
bool is_own_process_id(const std::string& text) {
  const auto process_id = parse_integer<pid_t>(text);
  return process_id > 0 && text == fmt::format("{}\n", process_id) &&
         ::getpgid(process_id) == ::getpgrp();
}

// The wrappers of all ranks may write a time or a host name to one file. A short number is neither.
bool has_same_line_format(const std::string& text, const std::string& previous_text) {
  constexpr size_t kMinLineSize = 5;
  return text.size() >= kMinLineSize &&
         std::ranges::equal(text, previous_text, [](unsigned char first, unsigned char second) {
           return first == second || (std::isdigit(first) != 0 && std::isdigit(second) != 0);
         });
}

// Whether `original` has an earlier wrapper's version of the contents of `shadow`.
bool is_wrapper_file(const GuardTable& table, const std::filesystem::path& shadow,
                     const std::filesystem::path& original, uintmax_t shadow_size) {
  struct stat status {};
  if (::stat(original.c_str(), &status) != 0) return false;
  const std::string text = read_file_prefix(shadow);
  const std::string previous_text = read_file_prefix(original);
  const bool is_shorter = static_cast<uintmax_t>(status.st_size) < shadow_size;
  // A failure may have interrupted a copy.
  if (text.starts_with(previous_text)) return is_shorter;
  // A rank's write can precede the timestamp, if it happened while that wrapper ran.
  const bool are_single_lines = is_single_line(text) && is_single_line(previous_text);
  if (table.has_wrapper_timestamp(status)) return is_shorter || are_single_lines;
  return are_single_lines && (is_own_process_id(text) || has_same_line_format(text, previous_text));
}

// Copies a header into the inode of `original`, which another rank may have open for its output.
// Returns false if `shadow` is larger, or if `original` is read-only or has other links.
bool overwrite_header(const std::filesystem::path& shadow, const std::filesystem::path& original) {
  const std::string text = read_file_prefix(shadow);
  if (std::ssize(text) > GuardTable::kMaxHeaderSize) return false;
  const FileDescriptor file(::open(original.c_str(), O_WRONLY | O_CLOEXEC));
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 1 &&
         ::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
         (status.st_size <= std::ssize(text) || ::ftruncate(file.get(), std::ssize(text)) == 0);
}

void set_wrapper_timestamp(GuardTable& table, const std::filesystem::path& path) {
  const uint64_t flags = table.get_flags(GuardTable::get_key(path.c_str()));
  const std::array<timespec, 2> times{{{.tv_nsec = UTIME_OMIT}, table.get_wrapper_timestamp()}};
  struct stat status {};
  // Copied inputs keep their times, if they are large or come from `cp -p`.
  constexpr off_t kMaxFileSize = 64 << 10;
  if ((flags & (GuardTable::created | GuardTable::replaced)) != 0 &&
      ::stat(path.c_str(), &status) == 0 && status.st_mtim.tv_sec >= times[1].tv_sec &&
      status.st_size <= kMaxFileSize) {
    ::utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
  }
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
  bool is_copied = false;
  if (phase == restore || phase == restore_with_filter_input) {
    if (is_open_in_process_group(shadow)) {
      if (phase == restore && size == 0) return;
      replaces_original = true;
    } else if (!is_wrapper_file(table, shadow, original, size)) {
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
    } else {
      is_copied = replaces_original && overwrite_header(shadow, original);
    }
  }
  if (replaces_original && !is_copied) {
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
  table.for_each_shadow_path([&](const char* path) {
    resolve_shadow_file(table, path, phase, follows_epilogue);
    if (phase != ShadowPhase::restore && phase != ShadowPhase::restore_with_filter_input) return;
    const std::filesystem::path original = std::filesystem::path(path).replace_extension();
    set_wrapper_timestamp(table, original);
    table.update_flags(GuardTable::get_key(original.c_str()), 0, GuardTable::shadowed);
  });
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
