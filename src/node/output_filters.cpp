#include "node/output_filters.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "common/posix.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct OpenDescriptor {
  int number = 0;
  // Zero unless it is a pipe.
  ino_t inode = 0;
  int flags = 0;
  // In /proc/PID/fd.
  std::string link_path;
  std::string target;
  pid_t process_id = 0;

  bool is_writable() const { return (flags & O_ACCMODE) != O_RDONLY; }
};

// It reads the links, because stat() of an unrelated file could wait for a failed server.
std::vector<OpenDescriptor> list_descriptors(pid_t process_id) {
  constexpr std::string_view kPrefix = "pipe:[";
  std::vector<OpenDescriptor> descriptors;
  const std::string directory = fmt::format("/proc/{}/fd", process_id);
  for_each_numeric_entry(directory.c_str(), [&](int number) {
    std::error_code error;
    const std::string link_path = fmt::format("{}/{}", directory, number);
    const std::string target = std::filesystem::read_symlink(link_path, error);
    const auto inode =
        target.starts_with(kPrefix) ? parse_integer<ino_t>(target.substr(kPrefix.size())) : 0;
    const auto parse_flags = [&](std::string_view line) {
      if (take_word(line) != "flags:") return;
      descriptors.push_back(
          {number, inode, parse_integer<int>(take_word(line), 8), link_path, target, process_id});
    };
    for_each_line(fmt::format("{}info/{}", directory, number).c_str(), parse_flags);
  });
  return descriptors;
}

// Has one element for each other process with the same result of `get_group_id` as this one.
std::vector<std::vector<OpenDescriptor>> list_group_descriptors(
    pid_t (*get_group_id)(pid_t) = ::getpgid) {
  std::vector<std::vector<OpenDescriptor>> processes;
  for_each_numeric_entry("/proc", [&](pid_t process_id) {
    if (process_id > 0 && process_id != ::getpid() && get_group_id(process_id) == get_group_id(0))
      processes.push_back(list_descriptors(process_id));
  });
  return processes;
}

// Returns the writable descriptors of the readers of `pipe_inodes`, and of the later commands of
// their pipelines.
std::vector<OpenDescriptor> list_filter_outputs(
    std::set<ino_t> pipe_inodes, std::vector<std::vector<OpenDescriptor>> processes) {
  std::vector<OpenDescriptor> outputs;
  const auto is_filter = [&](const std::vector<OpenDescriptor>& descriptors) {
    return std::ranges::any_of(descriptors, [&](const OpenDescriptor& descriptor) {
      return !descriptor.is_writable() && pipe_inodes.contains(descriptor.inode);
    });
  };
  for (;;) {
    const auto filter = std::ranges::find_if(processes, is_filter);
    if (filter == processes.end()) return outputs;
    for (const OpenDescriptor& descriptor : *filter) {
      if (!descriptor.is_writable()) continue;
      outputs.push_back(descriptor);
      if (descriptor.inode != 0) pipe_inodes.insert(descriptor.inode);
    }
    processes.erase(filter);
  }
}

std::vector<OpenDescriptor> list_filter_outputs(const std::set<ino_t>& pipe_inodes) {
  if (pipe_inodes.empty()) return {};
  return list_filter_outputs(pipe_inodes, list_group_descriptors());
}

bool has_writer(const OpenDescriptor& end) {
  const FileDescriptor reader(::open(end.link_path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  pollfd request{.fd = reader.get()};
  ::poll(&request, 1, 0);
  return (request.revents & POLLHUP) == 0;
}

}  // namespace

bool is_open_in_process_group(const std::string& path) {
  return std::ranges::any_of(list_group_descriptors(), [&](const auto& descriptors) {
    return std::ranges::count(descriptors, path, &OpenDescriptor::target) != 0;
  });
}

void OutputFilters::record_pipes(pid_t process_id, const std::set<ino_t>& node_inodes) {
  for (const OpenDescriptor& end : list_descriptors(process_id)) {
    if (end.inode == 0) {
      program_files_[end.target].insert(end.number);
    } else if (end.is_writable() && (end.flags & O_CLOEXEC) == 0) {
      (node_inodes.contains(end.inode) ? program_output_inodes_ : pipe_inodes_).insert(end.inode);
    }
  }
}

std::vector<OutputFilters::File> OutputFilters::list_files() const {
  std::vector<File> files;
  for (const OpenDescriptor& output : list_filter_outputs(pipe_inodes_)) {
    struct statx status {};
    // A restore repairs no appended file, as in `./solver 2>>log | tee -a log`.
    const auto program_file = program_files_.find(output.target);
    const bool is_inherited = program_file != program_files_.end() &&
                              ((output.flags & O_APPEND) == 0 || output.number == STDERR_FILENO ||
                               program_file->second.contains(output.number));
    if (!is_inherited &&
        ::statx(AT_FDCWD, output.link_path.c_str(), AT_STATX_DONT_SYNC,
                STATX_TYPE | STATX_NLINK | STATX_SIZE, &status) == 0 &&
        S_ISREG(status.stx_mode) && status.stx_nlink != 0) {
      files.push_back({output.target, (output.flags & O_APPEND) != 0, status.stx_size});
    }
  }
  return files;
}

std::set<ino_t> OutputFilters::list_output_pipes() const {
  std::set<ino_t> inodes;
  for (const OpenDescriptor& output : list_filter_outputs(pipe_inodes_)) {
    if (output.inode != 0) inodes.insert(output.inode);
  }
  return inodes;
}

bool OutputFilters::is_filter_output(ino_t inode) const {
  return std::ranges::any_of(list_filter_outputs(pipe_inodes_), [&](const OpenDescriptor& output) {
    return output.number == STDOUT_FILENO && output.inode == inode;
  });
}

bool OutputFilters::has_background_writer(ino_t inode, pid_t program_id) const {
  std::set<pid_t> process_ids;
  for (pid_t ancestor_id = program_id; process_ids.insert(ancestor_id).second;) {
    for_each_line(fmt::format("/proc/{}/status", ancestor_id).c_str(), [&](std::string_view line) {
      if (take_word(line) == "PPid:") ancestor_id = parse_integer<pid_t>(take_word(line));
    });
  }
  const auto processes = list_group_descriptors();
  for (const OpenDescriptor& output : list_filter_outputs(pipe_inodes_, processes))
    process_ids.insert(output.process_id);
  return std::ranges::any_of(processes, [&](const std::vector<OpenDescriptor>& descriptors) {
    return std::ranges::any_of(descriptors, [&](const OpenDescriptor& descriptor) {
      return descriptor.number == STDOUT_FILENO && descriptor.inode == inode &&
             !process_ids.contains(descriptor.process_id);
    });
  });
}

bool OutputFilters::has_unfinished_filter() const {
  if (pipe_inodes_.empty()) return false;
  // `timeout` gives its command another process group.
  for (const std::vector<OpenDescriptor>& descriptors : list_group_descriptors(::getsid)) {
    for (const OpenDescriptor& end : descriptors) {
      if (pipe_inodes_.contains(end.inode) && !has_writer(end)) return true;
    }
  }
  return false;
}

}  // namespace tidemark
