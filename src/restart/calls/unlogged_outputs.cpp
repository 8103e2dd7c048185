#include "restart/calls/unlogged_outputs.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <algorithm>
#include <climits>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "restart/calls/call_filter.h"
#include "restart/calls/command_syntax.h"
#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_location.h"
#include "restart/calls/file_repair.h"
#include "restart/calls/host_dependency.h"
#include "restart/calls/local_file_table.h"
#include "restart/calls/lost_files.h"
#include "restart/calls/path_changes.h"
#include "restart/calls/path_lock.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr int64_t kHashedChunkSize = int64_t{64} << 10;
constexpr int64_t kMaxHashedThreadOutputSize = int64_t{4} << 20;
constexpr size_t kMaxSetupPathCount = size_t{1} << 16;
constexpr std::string_view kWordSeparators = " \t\n;&|<>()=,'\"`";

constinit std::set<std::string>* setup_paths = nullptr;
constinit std::atomic<bool> has_mapped_file = false;
// Of the first subprocess that may have run since track_subprocess_outputs(), or 0.
constinit std::atomic<int64_t> subprocess_start_time_ns = 0;
constinit std::atomic<size_t> subprocess_count = 0;
// For each command: its working directory, its arguments and an empty string. A child writes it,
// which must not allocate.
constinit std::array<char, size_t{64} << 10> command_lines{};
constinit std::atomic<size_t> command_lines_size = 0;

std::optional<struct stat> read_status(const std::string& path) {
  struct stat status {};
  return call_kernel(SYS_lstat, path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

bool is_same_version(const struct stat& first, const struct stat& second) {
  return first.st_ino == second.st_ino && first.st_size == second.st_size &&
         get_change_time_ns(first) == get_change_time_ns(second);
}

// Such a file system does not update the timestamps at each first write to a mapped page.
bool is_memory_file(const std::string& path) {
  struct statfs status {};
  call_kernel(SYS_statfs, path.c_str(), &status);
  return status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC ||
         status.f_type == HUGETLBFS_MAGIC;
}

LocalFile describe_removed_file() {
  return {.host_id = get_host_id(),
          .state = LocalFileState::removed,
          .removal_time_ns = read_file_clock_ns()};
}

// Programs use their setup and their subprocesses to copy the same input to each host.
LocalFile describe_output(const std::string& path, const struct stat& status, bool needs_hash) {
  const std::optional<uint64_t> contents_hash =
      needs_hash ? hash_file_contents(path) : std::nullopt;
  return {.host_id = get_host_id(),
          .status = status,
          .has_unlogged_change = true,
          .contents_hash = S_ISLNK(status.st_mode) ? hash_link_target(path) : contents_hash};
}

struct CommandPaths {
  // Each word of a command line may be a path.
  std::set<std::string> named_paths;
  CommandOperands operands;
};

void add_named_paths(std::string directory, std::span<const std::string_view> arguments,
                     std::set<std::string>& paths) {
  const auto resolve_word = [&](std::string_view word) {
    const std::string path =
        word.starts_with('/') ? std::string(word) : fmt::format("{}/{}", directory, word);
    return resolve_file_path(AT_FDCWD, path.c_str());
  };
  for (std::string_view argument : arguments) {
    if (argument.size() < PATH_MAX &&
        argument.find_first_of(kWordSeparators) != std::string_view::npos) {
      paths.insert(resolve_word(argument));
    }
    for (std::string_view word; !(word = take_word(argument, kWordSeparators)).empty();) {
      if (word == "cd") {
        directory = resolve_word(take_word(argument, kWordSeparators));
      } else {
        paths.insert(resolve_word(word));
      }
    }
  }
}

CommandPaths list_command_paths(bool has_succeeded) {
  CommandPaths command_paths;
  std::vector<std::string> fields;
  for (std::string_view text(command_lines.data(), command_lines_size); !text.empty();) {
    const std::string_view field = text.substr(0, text.find('\0'));
    text.remove_prefix(std::min(field.size() + 1, text.size()));
    if (!field.empty()) {
      const bool is_script = fields.size() > 2 && fields[1].ends_with("sh") && fields[2] == "-c";
      fields.push_back(is_script ? expand_variables(field) : std::string(field));
    } else if (!fields.empty()) {
      const std::string& directory = fields[0];
      const std::vector<std::string_view> arguments(fields.begin() + 1, fields.end());
      if (add_command_operands(directory, arguments, has_succeeded, command_paths.operands)) {
        add_named_paths(directory, arguments, command_paths.named_paths);
      }
      fields.clear();
    }
  }
  return command_paths;
}

// Requires that all subprocesses have ended.
void find_lost_inputs(const CommandOperands& operands, int64_t start_time_ns) {
  for (const auto& [path, file] : list_local_files("/", &LocalFile::is_lost)) {
    if (!S_ISREG(file.status.st_mode) || !matches_any_pattern(operands.possible_inputs, path) ||
        matches_any_pattern(operands.truncated_paths, path)) {
      continue;
    }
    const std::optional<struct stat> status = read_status(path);
    // The rank's own write can have the same timestamp as the start of the subprocess.
    const bool is_output =
        status && get_change_time_ns(*status) >= start_time_ns && !file.has_own_substitute();
    if (!is_output) note_lost_subprocess_input(path, file);
  }
}

// A word names the paths below it too. One with wildcards may name any path with its prefix.
bool may_name_path(std::string_view word, std::string_view path) {
  const std::string_view prefix = word.substr(0, word.find_first_of("*?[{"));
  return path.starts_with(prefix) &&
         (prefix.size() != word.size() || path.size() == word.size() || path[word.size()] == '/');
}

void update_after_subprocess(const std::string& path, LocalFile& file, int64_t start_time_ns,
                             const CommandPaths& command_paths, bool is_recorded) {
  const std::optional<struct stat> status = read_status(path);
  const CommandOperands& operands = command_paths.operands;
  const bool has_removal =
      !S_ISDIR(file.status.st_mode) && matches_any_pattern(operands.removed_paths, path);
  const bool is_removed = !status && has_removal;
  // If the subprocess has removed the directory of a lost file, that file is removed too.
  if (file.is_on_earlier_host() && !is_removed &&
      (!file.had_directory || read_status(get_enclosing_directory(path, file)))) {
    if (S_ISDIR(file.status.st_mode)) return;
    const bool is_changed = status && get_change_time_ns(*status) >= start_time_ns;
    const bool is_named = std::ranges::any_of(
        command_paths.named_paths,
        [&](const std::string& pattern) { return may_name_path(pattern, path); });
    if (is_changed && (file.has_unlogged_change || S_ISLNK(file.status.st_mode) || has_removal ||
                       matches_any_pattern(operands.truncated_paths, path))) {
      file = describe_output(path, *status, /*needs_hash=*/false);
    } else if ((!is_changed && !is_named) || std::exchange(file.is_status_outdated, true)) {
      return;
    }
  } else if (!status) {
    file = describe_removed_file();
  } else if (S_ISREG(status->st_mode) && file.has_exact_status() &&
             !is_same_version(file.status, *status)) {
    file = describe_output(path, *status, /*needs_hash=*/false);
  } else {
    return;
  }
  store_local_file(path, file, is_recorded);
}

void track_mapped_outputs() {
  if (!has_mapped_file.exchange(false)) return;
  std::set<std::string> writable_paths;
  for_each_line("/proc/self/maps", [&](std::string_view line) {
    take_word(line);
    if (take_word(line) == "rw-s")
      writable_paths.emplace(line.substr(std::min(line.find('/'), line.size())));
  });
  for (auto& [path, file] : list_local_files("/", &LocalFile::is_mapped)) {
    // That mapping prevents the checkpoint.
    if (writable_paths.contains(path)) {
      has_mapped_file = true;
      continue;
    }
    file.is_mapped = false;
    file.signature.reset();
    const std::optional<struct stat> status = read_status(path);
    if (status && (!is_same_version(file.status, *status) ||
                   (file.contents_hash && hash_file_contents(path) != file.contents_hash))) {
      file = {.host_id = get_host_id(), .status = file.has_exact_status() ? *status : file.status};
    }
    store_local_file(path, file, /*is_recorded=*/false);
  }
}

// A library's thread may write the same cache file on each host.
void hash_thread_outputs() {
  for (auto& [path, file] : list_local_files("/", &LocalFile::needs_hash)) {
    file.needs_hash = false;
    const std::optional<struct stat> status = read_status(path);
    if (status && is_same_version(file.status, *status) &&
        status->st_size <= kMaxHashedThreadOutputSize) {
      file.contents_hash = hash_file_contents(path);
    }
    store_local_file(path, file, /*is_recorded=*/false);
  }
}

}  // namespace

std::optional<uint64_t> hash_file_contents(const std::string& path) {
  const std::optional<struct stat> status = read_status(path);
  if (!status || !S_ISREG(status->st_mode)) return std::nullopt;
  // Closing another descriptor of an open file would release the program's record locks.
  long reader = -1;
  for (const int descriptor : list_application_descriptors()) {
    if (get_identity(get_descriptor_status(descriptor).status) == get_identity(*status) &&
        (reader < 0 || is_readable(descriptor))) {
      reader = descriptor;
    }
  }
  std::optional<RawFile> own_file;
  if (reader < 0) reader = own_file.emplace(path.c_str()).get();
  uint64_t hash = status->st_size;
  std::vector<char> chunk(kHashedChunkSize);
  for (int64_t offset = 0; offset < status->st_size; offset += kHashedChunkSize) {
    const long data_offset = own_file ? call_kernel(SYS_lseek, reader, offset, SEEK_DATA) : offset;
    if (data_offset == -ENXIO) break;
    offset = std::max(offset, data_offset / kHashedChunkSize * kHashedChunkSize);
    const long size = call_kernel(SYS_pread64, reader, chunk.data(), chunk.size(), offset);
    if (size < 0) return std::nullopt;
    // Zeros must have the same hash as a hole.
    if (std::any_of(chunk.begin(), chunk.begin() + size, [](char byte) { return byte != 0; })) {
      hash = XXH3_64bits_withSeed(chunk.data(), size, hash + offset);
    }
  }
  return hash;
}

std::optional<uint64_t> hash_link_target(const std::string& path) {
  std::vector<char> target(PATH_MAX);
  const long size = call_kernel(SYS_readlink, path.c_str(), target.data(), target.size());
  return size < 0 ? std::nullopt : std::optional<uint64_t>(XXH3_64bits(target.data(), size));
}

void add_setup_path(int directory, const char* path) {
  std::string resolved_path = resolve_file_path(directory, path);
  run_with_path_lock([&] {
    if (setup_paths == nullptr) setup_paths = new std::set<std::string>;
    if (setup_paths->size() < kMaxSetupPathCount) setup_paths->insert(std::move(resolved_path));
  });
}

void track_setup_outputs() {
  std::set<std::string> paths;
  run_with_path_lock([&] {
    if (setup_paths != nullptr) paths.swap(*setup_paths);
  });
  for (const std::string& path : paths) {
    const std::optional<struct stat> status = read_status(path);
    if ((status && is_unchanged_since_start(*status)) || !may_be_host_local(AT_FDCWD, path))
      continue;
    store_local_file(
        path,
        status ? describe_output(path, *status, /*needs_hash=*/true) : describe_removed_file(),
        /*is_recorded=*/false);
  }
}

void track_writable_mapping(int descriptor) {
  const struct stat status = get_descriptor_status(descriptor).status;
  if (!S_ISREG(status.st_mode) || status.st_nlink == 0 ||
      !is_on_host_local_file_system(descriptor) || !can_access_local_files()) {
    return;
  }
  const std::string path = read_descriptor_path(descriptor);
  std::optional<LocalFile> file = find_local_file(path);
  if (file && file->is_mapped) return;
  if (!file || file->state != LocalFileState::changed) {
    // A change within the same tick of the clock would have the same timestamp.
    const bool needs_hash =
        is_memory_file(path) || get_change_time_ns(status) >= read_file_clock_ns();
    file = {.host_id = get_host_id(),
            .state = LocalFileState::unchanged,
            .status = status,
            .contents_hash = needs_hash ? hash_file_contents(path) : std::nullopt};
  }
  file->is_mapped = has_mapped_file = true;
  store_local_file(path, *file, /*is_recorded=*/false);
}

void note_subprocess_start() {
  ++subprocess_count;
  int64_t no_time = 0;
  subprocess_start_time_ns.compare_exchange_strong(no_time, read_file_clock_ns());
}

void save_command_line(const SystemCallArguments& arguments) {
  std::array<char, PATH_MAX> directory;
  const long directory_size = call_kernel(SYS_getcwd, directory.data(), directory.size());
  const auto* const words = reinterpret_cast<const char* const*>(arguments[1]);
  if (directory_size <= 0 || words == nullptr) return;
  size_t size = directory_size + 1;
  for (const auto* word = words; *word != nullptr; ++word) {
    if (**word != '\0') size += std::strlen(*word) + 1;
    for (std::string_view text = *word; !text.empty();) {
      adapt_child_address_layout(take_word(text, kWordSeparators));
    }
  }
  size_t offset = command_lines_size;
  do {
    if (size > command_lines.size() - offset) return;
  } while (!command_lines_size.compare_exchange_weak(offset, offset + size));
  char* end = std::copy_n(directory.data(), directory_size, &command_lines[offset]);
  for (const auto* word = words; *word != nullptr; ++word) {
    if (**word != '\0') end = std::copy_n(*word, std::strlen(*word) + 1, end);
  }
  *end = '\0';
}

void track_subprocess_outputs(bool is_recorded, bool has_succeeded) {
  const int64_t start_time_ns = subprocess_start_time_ns;
  if (start_time_ns == 0 || !can_access_local_files()) return;
  const CommandPaths command_paths = list_command_paths(has_succeeded && subprocess_count == 1);
  if (!has_child_process()) {
    subprocess_start_time_ns = 0;
    subprocess_count = 0;
    command_lines_size = 0;
    find_lost_inputs(command_paths.operands, start_time_ns);
  }
  const auto is_changed = [](const LocalFile& file) {
    return file.state == LocalFileState::changed;
  };
  for (auto& [path, file] : list_local_files("/", is_changed)) {
    update_after_subprocess(path, file, start_time_ns, command_paths, is_recorded);
  }
  for (const std::string& path : command_paths.named_paths) {
    const std::optional<struct stat> status = read_status(path);
    if (!status || !S_ISREG(status->st_mode) || get_change_time_ns(*status) < start_time_ns ||
        !may_be_host_local(AT_FDCWD, path)) {
      continue;
    }
    if (const std::optional<LocalFile> file = find_local_file(path); !file || !is_changed(*file)) {
      store_local_file(path, describe_output(path, *status, /*needs_hash=*/true), is_recorded);
    }
  }
}

void track_unlogged_outputs() {
  track_mapped_outputs();
  hash_thread_outputs();
  track_subprocess_outputs(/*is_recorded=*/false, /*has_succeeded=*/false);
}

}  // namespace tidemark
