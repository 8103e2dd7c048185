#include "node/wrappers/output_filters.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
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

}  // namespace

void OutputFilters::record_pipes(pid_t process_id, const std::set<ino_t>& node_inodes) {
  for (const OpenDescriptor& end : list_descriptors(process_id)) {
    if (end.inode != 0 && end.is_writable() && (end.flags & O_CLOEXEC) == 0 &&
        !node_inodes.contains(end.inode)) {
      pipe_inodes_.insert(end.inode);
    }
  }
  // The wrapper has not created a pipe that the node has inherited.
  for (const OpenDescriptor& end : list_descriptors(::getpid())) pipe_inodes_.erase(end.inode);
}

bool OutputFilters::has_unfinished_filter() const {
  if (pipe_inodes_.empty()) return false;
  bool has_reader = false;
  for_each_numeric_entry("/proc", [&](pid_t process_id) {
    bool is_writer = false;
    bool is_filter = false;
    for (const OpenDescriptor& end : list_descriptors(process_id)) {
      if (pipe_inodes_.contains(end.inode)) (end.is_writable() ? is_writer : has_reader) = true;
      is_filter |= pipe_inodes_.contains(end.inode) && !end.is_writable();
    }
    // A background command would keep the filter from its end of file.
    if (is_writer && !is_filter && process_id > 0 && process_id != ::getpid()) {
      ::kill(process_id, SIGKILL);
    }
  });
  // TODO: report an unverified result after a timeout.
  return has_reader;
}

}  // namespace tidemark
