#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

// An sshd with its own keys on three loopback addresses, which a job treats as three hosts.
class SshLaunch : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"host_key", "user_key"}) {
      const ProcessResult result =
          Process(server_directory, {"ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", name})
              .wait_for_exit();
      ASSERT_EQ(result.exit_status, 0) << result;
    }
    const std::filesystem::path& path = server_directory.get_path();
    write_file(path / "known_hosts", "test " + read_file(path / "host_key.pub"));
    write_file(path / "ssh_config",
               fmt::format("Port 2222\nHostKeyAlias test\nUserKnownHostsFile {0}/known_hosts\n"
                           "IdentityFile {0}/user_key\nIdentitiesOnly yes\nIdentityAgent none\n",
                           path.string()));
    write_file(
        path / "sshd_config",
        fmt::format("Port 2222\nListenAddress {1}\nListenAddress {2}\nListenAddress {3}\n"
                    "HostKey {0}/host_key\nAuthorizedKeysFile {0}/user_key.pub\n"
                    "AuthenticationMethods publickey\nStrictModes no\nPidFile none\n"
                    "SetEnv HOME={0} TMPDIR={0}/tmp\n",
                    path.string(), get_private_host(0), get_private_host(1), get_private_host(2)));
    // As root, sshd needs this directory, which its system service creates.
    if (::geteuid() == 0) std::filesystem::create_directories("/run/sshd");
    server = std::make_unique<Process>(server_directory,
                                       std::vector<std::string>{"/usr/sbin/sshd", "-D", "-e", "-f",
                                                                (path / "sshd_config").string()});
    server->wait_for_condition(
        [&] { return count_occurrences(server->read_error_output(), "Server listening") == 3; },
        "sshd");
  }

  JobOptions get_job_options(std::vector<std::string> command,
                             std::vector<std::string> options = {},
                             const std::vector<unsigned>& host_indices = {0, 1, 2}) const {
    std::string hosts;
    for (unsigned index : host_indices) hosts += get_private_host(index) + ",";
    options.insert(options.end(),
                   {"--hosts", hosts, "--ssh-command",
                    fmt::format("ssh -F '{}/ssh_config'", server_directory.get_path().string())});
    return {.node_count = 0, .options = std::move(options), .command = std::move(command)};
  }

  void expect_no_remote_leftovers(const Job& job) const {
    expect_no_leftovers(job);
    EXPECT_TRUE(std::filesystem::is_empty(server_directory.get_scratch_path()));
  }

  TemporaryDirectory server_directory;
  std::unique_ptr<Process> server;
};

std::vector<pid_t> find_ssh_clients(const Job& job) {
  std::vector<pid_t> process_ids = job.find_processes();
  std::erase_if(process_ids, [](pid_t process_id) {
    return read_file(fmt::format("/proc/{}/comm", process_id)) != "ssh\n";
  });
  return process_ids;
}

TEST_F(SshLaunch, ArgumentsAndReportSurviveSshWithManagedEtcd) {
  Job job(get_job_options(get_command_with_special_arguments(), {"--common-directory", "."}));
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_EQ(result.output, "passed\n");
  const char* const warning =
      "tidemark: rank 2 writes [^\n]*/arguments on a local file system[^\n]*\n";
  EXPECT_THAT(result.error_output, testing::MatchesRegex(TIDEMARK_TEST_HAS_RESTART ? warning : ""));
  expect_special_arguments(job);
  EXPECT_EQ(job.read_report().at("nodes").size(), 3);
  expect_no_remote_leftovers(job);
}

TEST_F(SshLaunch, FailureIsPrintedOnce) {
  Job job(get_job_options({kWorker, "exit_while_others_wait", "2", "9"}, {}, {0, 0, 0}));
  const ProcessResult result = job.wait_for_exit();
  EXPECT_EQ(result.exit_status, 9);
  EXPECT_EQ(count_occurrences(result.error_output, "rank 2"), 1) << result;
  expect_no_remote_leftovers(job);
}

TEST_F(SshLaunch, UnreachableHostIsNamed) {
  const ProcessResult result = run_job(get_job_options({kWorker, "wait_at_barrier"}, {}, {3, 3}));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("node 1 on " + get_private_host(3)));
}

TEST_F(SshLaunch, InputEnvironmentAndStackLimitAreForwarded) {
  const TemporaryDirectory directory;
  std::vector<std::string> command = get_job_options({}, {}, {0, 0}).options;
  command.insert(command.begin(), {"bash", "-c", R"(ulimit -Ss 12345; echo input | "$@")", "bash",
                                   get_tidemark_executable(), "run", "--workers=1"});
  const auto run_with_options = [&](std::vector<std::string> words) {
    words.insert(words.begin(), command.begin(), command.end());
    words.insert(words.end(),
                 {"--", "sh", "-c", R"sh(echo "$(cat) $(ulimit -s) <$A> <$B> <$SSH_X>")sh"});
    return Process(directory, words, {"A=[a, 'b']\n$c\xff", "B=b", "SSH_X=x"})
        .wait_for_exit()
        .output;
  };
  EXPECT_EQ(run_with_options({"-x", "A"}), "input 12345 <[a, 'b']\n$c\xff> <> <>\n");
  EXPECT_EQ(run_with_options({"--env", "A=[1,2]", "--forward-env"}),
            "input 12345 <[1,2]> <b> <>\n");
}

pid_t get_parent_id(pid_t process_id) {
  const std::string status = read_file(fmt::format("/proc/{}/status", process_id));
  return std::stoi(status.substr(status.find("PPid:") + 5));
}

TEST_F(SshLaunch, SlotsOfAHostFilePlaceTheRanks) {
  const std::string path = server_directory.get_path() / "hosts";
  write_file(path, fmt::format("{} slots=1\n{} slots=4\n{} slots=3\n", get_private_host(0),
                               get_private_host(1), get_private_host(2)));
  JobOptions options = get_job_options({kWorker, "run_until_stopped", "1"});
  options.worker_count = 0;
  options.options = {"--hostfile", path, "--membership-directory=membership", "--ssh-command",
                     options.options.back()};
  Job job(options);
  job.wait_for_output("is running");
  const std::vector<unsigned> expected_nodes = {0, 1, 1, 1, 1, 2, 2, 2};
  for (unsigned rank = 0; rank < expected_nodes.size(); ++rank) {
    EXPECT_EQ(get_parent_id(wait_for_worker(job, rank)),
              job.get_node_process_id(expected_nodes[rank]))
        << rank;
  }
  ASSERT_TRUE(job.signal_node(1, SIGKILL));
  expect_job_to_finish(job);
}

class RunningSshJob : public SshLaunch {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(SshLaunch::SetUp());
    job = std::make_unique<Job>(get_job_options({kWorker, "run_until_stopped", "1"},
                                                {"--membership-directory", "membership"}));
    job->wait_for_output("is running");
  }

  std::string read_logs() const {
    std::string text;
    for (unsigned node = 0; node < 3; ++node) {
      text += read_file(job->get_path() / fmt::format("run/node-{}.log", node));
    }
    return text;
  }

  // The outage ends `delay` after the launcher's death.
  void kill_launcher_during_outage(std::chrono::milliseconds delay) {
    const std::vector<pid_t> clients = find_ssh_clients(*job);
    for (pid_t client : clients) ::kill(client, SIGSTOP);
    wait_until([&] { return count_occurrences(read_logs(), "the launcher is silent") == 3; },
               "the agents' detection of the silence");
    job->send_signal(SIGKILL);
    std::this_thread::sleep_for(delay);
    for (pid_t client : clients) ::kill(client, SIGCONT);
  }

  std::unique_ptr<Job> job;
};

TEST_F(RunningSshJob, SigintEndsTheJob) {
  job->send_signal(SIGINT);
  EXPECT_EQ(job->wait_for_exit().exit_status, 128 + SIGINT);
  expect_no_remote_leftovers(*job);
}

TEST_F(RunningSshJob, KilledLauncherLeavesNothing) {
  ASSERT_TRUE(job->signal_node(1, SIGSTOP));
  job->send_signal(SIGKILL);
  expect_no_remote_leftovers(*job);
}

TEST_F(RunningSshJob, LauncherKilledDirectlyAfterAnOutageLeavesNothing) {
  kill_launcher_during_outage({});
  expect_no_remote_leftovers(*job);
}

TEST_F(RunningSshJob, LauncherKilledDirectlyBeforeTheEndOfAnOutageLeavesNothing) {
  kill_launcher_during_outage(std::chrono::milliseconds(300));
  expect_no_remote_leftovers(*job);
}

TEST_F(RunningSshJob, PausedNodeIsKilledAtTheEnd) {
  ASSERT_TRUE(job->signal_node(1, SIGSTOP));
  write_file(job->get_path() / "stop", "");
  expect_success(job->wait_for_exit());
  expect_no_remote_leftovers(*job);
}

TEST_F(RunningSshJob, KilledNodeIsRestarted) {
  ASSERT_TRUE(job->signal_node(2, SIGKILL));
  ASSERT_TRUE(job->restart_node(2));
  write_file(job->get_path() / "stop", "");
  expect_success(job->wait_for_exit());
  expect_no_remote_leftovers(*job);
}

TEST_F(RunningSshJob, ShutdownOfAHostEndsOnlyItsAgentAndNode) {
  const pid_t agent = get_parent_id(job->get_node_process_id(0));
  ASSERT_EQ(::kill(agent, SIGTERM), 0);
  job->wait_for_output("node 0 received signal 15");
  job->wait_for_condition([&] { return ::kill(agent, 0) != 0; }, "the agent's exit");
  expect_job_to_finish(*job);
  expect_no_remote_leftovers(*job);
}

TEST_F(RunningSshJob, I7JobOutlivesAShutdownOfTheLaunchersMachine) {
  std::vector<pid_t> process_ids = find_ssh_clients(*job);
  ASSERT_EQ(process_ids.size(), 3);
  // The machine also runs node 0, and the supervisor gets its signal last.
  process_ids.insert(process_ids.end(), {job->get_process_id(), -job->get_node_process_id(0),
                                         get_parent_id(process_ids.front())});
  for (const pid_t process_id : process_ids) {
    ::kill(process_id, SIGTERM);
    ::kill(process_id, SIGHUP);
  }
  const ProcessResult result = job->wait_for_exit();
  EXPECT_EQ(result.exit_status, 128 + SIGTERM);
  ASSERT_THAT(result.error_output, HasSubstr("the job continues"));
  write_file(job->get_path() / "stop", "");
  expect_no_remote_leftovers(*job);
  EXPECT_THAT(read_logs(), HasSubstr("passed\n"));
}

TEST_F(RunningSshJob, LogHasTheOutputFromBeforeTheSilenceTimeout) {
  if (!TIDEMARK_TEST_HAS_RESTART) GTEST_SKIP() << "this build has no automatic restart";
  for (pid_t client : find_ssh_clients(*job)) ::kill(client, SIGSTOP);
  write_file(job->get_path() / "stop", "");
  wait_until([&] { return count_occurrences(read_logs(), "tidemark: result") == 3; },
             "the results in the logs");
  EXPECT_EQ(count_occurrences(read_logs(), "passed\n"), 1);
}

// The connections fall silent, and much later they break, as when TCP gives up.
TEST_F(RunningSshJob, I7JobOutlivesTheLaunchersMachine) {
  const std::vector<pid_t> clients = find_ssh_clients(*job);
  ASSERT_EQ(clients.size(), 3);
  for (pid_t client : clients) ::kill(client, SIGSTOP);
  wait_until([&] { return count_occurrences(read_logs(), "the launcher is silent") == 3; },
             "the agents' detection of the silence");
  job->send_signal(SIGKILL);
  wait_until([&] { return find_ssh_clients(*job).empty(); }, "the end of the ssh clients");
  const size_t progress_count = count_occurrences(read_logs(), "is running");
  wait_until([&] { return count_occurrences(read_logs(), "is running") > progress_count + 5; },
             "the job's progress");
  write_file(job->get_path() / "stop", "");
  expect_no_remote_leftovers(*job);
  EXPECT_THAT(read_logs(), HasSubstr("passed\n"));
}

}  // namespace
}  // namespace tidemark::test
