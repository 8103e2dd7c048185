#include "node/output_filters.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

#include "common/posix.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct PipeEnd {
  ino_t inode = 0;
  int flags = 0;
  // In /proc/PID/fd.
  std::string link_path;

  bool is_writable() const { return (flags & O_ACCMODE) != O_RDONLY; }
};

// It reads the links, because stat() of an unrelated file could wait for a failed server.
std::vector<PipeEnd> list_pipe_ends(pid_t process_id) {
  constexpr std::string_view kPrefix = "pipe:[";
  std::vector<PipeEnd> ends;
  const std::string directory = fmt::format("/proc/{}/fd", process_id);
  for_each_numeric_entry(directory.c_str(), [&](int descriptor) {
    std::error_code error;
    const std::string link_path = fmt::format("{}/{}", directory, descriptor);
    const std::string target = std::filesystem::read_symlink(link_path, error);
    if (!target.starts_with(kPrefix)) return;
    const auto inode = parse_integer<ino_t>(target.substr(kPrefix.size()));
    const auto parse_flags = [&](std::string_view line) {
      if (take_word(line) == "flags:")
        ends.push_back({inode, parse_integer<int>(take_word(line), 8), link_path});
    };
    for_each_line(fmt::format("{}info/{}", directory, descriptor).c_str(), parse_flags);
  });
  return ends;
}

bool has_writer(const PipeEnd& end) {
  const FileDescriptor reader(::open(end.link_path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  pollfd request{.fd = reader.get()};
  ::poll(&request, 1, 0);
  return (request.revents & POLLHUP) == 0;
}

}  // namespace

void OutputFilters::record_pipes(pid_t process_id) {
  for (const PipeEnd& end : list_pipe_ends(process_id)) {
    if (end.is_writable() && (end.flags & O_CLOEXEC) == 0) pipe_inodes_.insert(end.inode);
  }
}

bool OutputFilters::has_unfinished_filter() const {
  if (pipe_inodes_.empty()) return false;
  bool is_found = false;
  for_each_numeric_entry("/proc", [&](pid_t process_id) {
    if (is_found || process_id <= 0 || ::getpgid(process_id) != ::getpgrp()) return;
    for (const PipeEnd& end : list_pipe_ends(process_id)) {
      is_found = is_found || (pipe_inodes_.contains(end.inode) && !has_writer(end));
    }
  });
  return is_found;
}

}  // namespace tidemark
