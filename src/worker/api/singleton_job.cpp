#include "worker/api/singleton_job.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <array>

#include "channel/channel_handover.h"
#include "channel/frames.h"
#include "common/subprocess.h"
#include "restart/system/library_thread.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void throw_launch_error(const std::string& reason) {
  throw std::invalid_argument(
      fmt::format("{} is not set, and {}: start the program with `tidemark run [options] -- "
                  "PROGRAM`, and let wrappers keep its environment",
                  kChannelVariable, reason));
}

void check_process_is_alone() {
  for (const char* name :
       {"TIDEMARK_WORKER_COUNT", "SLURM_STEP_NUM_TASKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE"}) {
    const char* count = std::getenv(name);
    if (count != nullptr && std::string_view(count) != "1") {
      throw_launch_error(fmt::format("{} is {}", name, count));
    }
  }
  // A wrapper that clears the environment still passes the node's descriptors on.
  std::error_code error;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd", error)) {
    if (fs::read_symlink(entry.path(), error).native().starts_with("/memfd:tidemark-")) {
      throw_launch_error("the process belongs to a job");
    }
  }
}

// Prefers the command of this library's installation, whose messages have the same format.
fs::path find_launcher() {
  Dl_info library{};
  ::dladdr(kChannelVariable, &library);
  const fs::path directory = fs::path(library.dli_fname).parent_path();
  for (const fs::path& candidate :
       {directory / "../bin/tidemark", directory / "../../bin/tidemark", fs::path("tidemark")}) {
    if (const auto path = find_executable(candidate)) return *path;
  }
  throw_launch_error("`tidemark` is not in PATH");
}

// The launcher dies with the calling thread, and takes its node with it. Its messages pass through
// this thread, so that none appears after the program has exited.
void supervise_launcher(const fs::path& executable, FileDescriptor proxy_socket) try {
  Pipe messages = create_pipe();
  const Subprocess launcher({.command = {executable, "run", "--nodes=1", "--replicas=1",
                                         "--restart=phases", "--", executable, "channel-proxy"},
                             .descriptors = {{STDERR_FILENO, messages.write_end.get()},
                                             {kHandoverDescriptor, proxy_socket.get()}}});
  messages.write_end = {};
  proxy_socket = {};
  std::array<char, 4096> buffer;
  for (ssize_t size = 0;
       (size = ::read(messages.read_end.get(), buffer.data(), buffer.size())) > 0;) {
    std::ignore = ::write(STDERR_FILENO, buffer.data(), size);
  }
} catch (const std::system_error& error) {
  fmt::print(stderr, "tidemark: {}\n", error.what());
}

}  // namespace

std::string start_singleton_job() {
  check_process_is_alone();
  const fs::path executable = find_launcher();
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                    "creating a socket (see ulimit -n)");
  LibraryThread("tidemark-launch", [executable, socket = sockets[1]](const std::stop_token&) {
    supervise_launcher(executable, FileDescriptor(socket));
  }).detach();
  // This end stays open until the process exits.
  std::string descriptor_list = receive_channel(sockets[0]);
  if (descriptor_list.empty()) throw_launch_error("a job of one worker did not start");
  return descriptor_list;
}

}  // namespace tidemark
