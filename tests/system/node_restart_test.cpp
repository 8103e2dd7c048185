// Errors of `tidemark restart`.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "common/posix.h"
#include "system/expectations.h"

namespace tidemark::test {
namespace {

class NodeRestart : public testing::Test {
 protected:
  static constexpr uint16_t kPort = 7460;

  JobOptions build_job_options() const {
    const std::filesystem::path shell_path = directory.get_path() / "remote_shell";
    write_file(shell_path, R"(for command; do :; done; exec sh -c "$command")");
    return {.node_count = 0,
            .options = {fmt::format("--hosts={0},{0},{0}", host), fmt::format("--port={}", kPort),
                        "--ssh-command", "sh " + shell_path.string()},
            .command = {kWorker, "run_until_stopped", "1"}};
  }

  FileDescriptor kill_node_and_occupy_port() {
    EXPECT_TRUE(job.signal_node(0, SIGKILL));
    job.wait_for_output("all shard copies are complete");
    FileDescriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int is_enabled = 1;
    ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    const sockaddr_in address{AF_INET, htons(kPort), {::inet_addr(host.c_str())}};
    wait_until(
        [&] {
          return ::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address),
                        sizeof address) == 0;
        },
        "the node's port");
    EXPECT_EQ(::listen(listener.get(), 1), 0);
    return listener;
  }

  ProcessResult run_restart_command() const {
    return Process(job,
                   {get_tidemark_executable(), "restart", "--run-directory=run", "--node-index=0"})
        .wait_for_exit();
  }

  const std::string host = get_private_host(0);
  const TemporaryDirectory directory;
  Job job{build_job_options()};
};

// The child keeps this process's descriptors open until it exits.
pid_t fork_into_group(pid_t group_id, unsigned lifetime_seconds) {
  const pid_t child_id = ::fork();
  if (child_id == 0) std::_Exit(static_cast<int>(::sleep(lifetime_seconds)));
  EXPECT_EQ(::setpgid(child_id, group_id), 0);
  return child_id;
}

TEST_F(NodeRestart, OccupiedPortIsAnErrorUntilItIsFree) {
  job.wait_for_output("is running");
  FileDescriptor listener = kill_node_and_occupy_port();
  const ProcessResult result = run_restart_command();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, testing::HasSubstr("Address already in use"));

  listener = {};
  ASSERT_TRUE(job.restart_node(0));
  write_file(job.get_path() / "stop", "");
  expect_success(job.wait_for_exit());
}

TEST_F(NodeRestart, WaitsForAProcessOfTheNodeThatIsSlowToExit) {
  job.wait_for_output("is running");
  const pid_t group_id = job.get_node_process_id(0);
  // Its zombie keeps the group in existence.
  const pid_t killed_id = fork_into_group(group_id, 60);
  FileDescriptor listener = kill_node_and_occupy_port();
  const pid_t slow_id = fork_into_group(group_id, 12);
  listener = {};
  const ProcessResult result = run_restart_command();
  EXPECT_EQ(result.exit_status, 0) << result;
  for (const pid_t child_id : {killed_id, slow_id}) ::waitpid(child_id, nullptr, 0);
  write_file(job.get_path() / "stop", "");
  expect_success(job.wait_for_exit());
}

}  // namespace
}  // namespace tidemark::test
