#include "etcd/managed/data_directory.h"

#include <fmt/format.h>

#include "common/files.h"

namespace tidemark::etcd {

std::string get_data_directory_prefix(const std::filesystem::path& parent) {
  // No host name contains the last character, so the prefix matches no other host's directory.
  return absolute(parent) / ("tidemark-etcd." + get_host_name() + "+");
}

DataDirectory::DataDirectory(const std::filesystem::path& parent, const std::string& name) {
  Pipe pipe = create_pipe();
  pipe_input_ = std::move(pipe.write_end);
  const std::string prefix = get_data_directory_prefix(parent);
  // The reaper starts first, so that the directory never exists without one.
  reaper_.emplace(
      SubprocessOptions{.command = {"/bin/sh", "-c", R"(read line; rm -rf -- "$0")", prefix + name},
                        .environment = {"PATH=/usr/bin:/bin"},
                        .is_isolated = true,
                        .descriptors = {{STDIN_FILENO, pipe.read_end.get()}},
                        .scope = ProcessScope::session});
  directory_.emplace(prefix, name);
}

void check_free_space(const std::filesystem::path& parent) {
  // etcd allocates two log files of 64 MB at its start.
  constexpr uint64_t kRequiredMebibytes = 128;
  const std::string description = fmt::format("'{}' (see TMPDIR)", parent.string());
  check_system_call(::access((parent / "").c_str(), W_OK | X_OK),
                    "cannot write to the etcd state directory " + description);
  const uint64_t free_mebibytes = std::filesystem::space(parent).available >> 20;
  if (free_mebibytes >= kRequiredMebibytes) return;
  throw std::runtime_error(
      fmt::format("{} has {} MiB of free space, but an etcd member needs {} MiB", description,
                  free_mebibytes, kRequiredMebibytes));
}

}  // namespace tidemark::etcd
