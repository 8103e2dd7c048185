// Errors of `tidemark restart`.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <csignal>

#include "common/posix.h"
#include "system/expectations.h"

namespace tidemark::test {
namespace {

TEST(NodeRestart, OccupiedPortIsAnErrorUntilItIsFree) {
  constexpr uint16_t kPort = 7460;
  const std::string host = get_private_host(0);
  const TemporaryDirectory directory;
  const std::filesystem::path shell_path = directory.get_path() / "remote_shell";
  write_file(shell_path, R"(for command; do :; done; exec sh -c "$command")");
  Job job({.node_count = 0,
           .options = {fmt::format("--hosts={0},{0},{0}", host), fmt::format("--port={}", kPort),
                       "--ssh-command", "sh " + shell_path.string()},
           .command = {kWorker, "run_until_stopped", "1"}});
  job.wait_for_output("is running");
  ASSERT_TRUE(job.signal_node(0, SIGKILL));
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
  ASSERT_EQ(::listen(listener.get(), 1), 0);
  const ProcessResult result =
      Process(job, {get_tidemark_executable(), "restart", "--run-directory=run", "--node-index=0"})
          .wait_for_exit();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, testing::HasSubstr("Address already in use"));

  listener = {};
  ASSERT_TRUE(job.restart_node(0));
  write_file(job.get_path() / "stop", "");
  expect_success(job.wait_for_exit());
}

}  // namespace
}  // namespace tidemark::test
