#include "node/output_filters.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct PipeEnd {
  ino_t inode = 0;
  int flags = 0;

  bool is_writable() const { return (flags & O_ACCMODE) != O_RDONLY; }
};

// It reads the links, because stat() of an unrelated file could wait for a failed server.
std::vector<PipeEnd> list_pipe_ends(pid_t process_id) {
  constexpr std::string_view kPrefix = "pipe:[";
  std::vector<PipeEnd> ends;
  const std::string directory = fmt::format("/proc/{}/fd", process_id);
  for_each_numeric_entry(directory.c_str(), [&](int descriptor) {
    std::error_code error;
    const std::string target =
        std::filesystem::read_symlink(fmt::format("{}/{}", directory, descriptor), error);
    if (!target.starts_with(kPrefix)) return;
    const auto inode = parse_integer<ino_t>(target.substr(kPrefix.size()));
    const auto parse_flags = [&](std::string_view line) {
      if (take_word(line) == "flags:")
        ends.push_back({inode, parse_integer<int>(take_word(line), 8)});
    };
    for_each_line(fmt::format("{}info/{}", directory, descriptor).c_str(), parse_flags);
  });
  return ends;
}

}  // namespace

void OutputFilters::record_pipes(pid_t process_id) {
  for (const PipeEnd& end : list_pipe_ends(process_id)) {
    if (end.is_writable() && (end.flags & O_CLOEXEC) == 0) pipe_inodes_.insert(end.inode);
  }
}

bool OutputFilters::has_unfinished_filter() const {
  if (pipe_inodes_.empty()) return false;
  std::set<ino_t> read_inodes;
  std::set<ino_t> written_inodes;
  for_each_numeric_entry("/proc", [&](pid_t process_id) {
    if (process_id <= 0 || ::getpgid(process_id) != ::getpgrp()) return;
    for (const PipeEnd& end : list_pipe_ends(process_id)) {
      (end.is_writable() ? written_inodes : read_inodes).insert(end.inode);
    }
  });
  return std::ranges::any_of(pipe_inodes_, [&](ino_t inode) {
    return read_inodes.contains(inode) && !written_inodes.contains(inode);
  });
}

}  // namespace tidemark
