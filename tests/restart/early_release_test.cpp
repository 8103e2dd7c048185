// Early releases with real processes; see lock_chain/main.cpp.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <sstream>

#include "support/job.h"

namespace tidemark::test {
namespace {

constexpr uint64_t kPrintedTicketPeriod = 7;

class LockChain {
 public:
  LockChain(unsigned worker_count, std::vector<std::string> options,
            std::vector<std::string> command = {LOCK_CHAIN_PROGRAM})
      : worker_count_(worker_count),
        job_({.node_count = 4,
              .worker_count = worker_count,
              .options = add_failure_timeout(std::move(options)),
              .command = std::move(command)}) {}

  Job& get_job() { return job_; }

  void wait_for_step(uint64_t step) {
    const uint64_t ticket = step * worker_count_ / kPrintedTicketPeriod * kPrintedTicketPeriod;
    job_.wait_for_output(fmt::format("ticket {}\n", ticket));
  }

  // Checks the result and the printed tickets, and returns the totals of the report.
  nlohmann::json finish_job() {
    write_file(job_.get_path() / "stop", "");
    const ProcessResult result = job_.wait_for_exit();
    EXPECT_EQ(result.exit_status, 0) << result;
    std::multiset<uint64_t> tickets;
    uint64_t step_count = 0, ticket_count = 0, ticket_sum = 0;
    std::istringstream lines(result.output);
    for (std::string word; lines >> word;) {
      if (uint64_t ticket = 0; word == "ticket" && lines >> ticket) tickets.insert(ticket);
      if (word == "result") lines >> step_count >> ticket_count >> ticket_sum;
    }
    EXPECT_GT(step_count, 0) << result;
    EXPECT_EQ(ticket_count, step_count * worker_count_);
    EXPECT_EQ(ticket_sum, ticket_count * (ticket_count - 1) / 2);
    std::multiset<uint64_t> expected_tickets;
    for (uint64_t ticket = 0; ticket < ticket_count; ticket += kPrintedTicketPeriod)
      expected_tickets.insert(ticket);
    EXPECT_EQ(tickets, expected_tickets);
    return job_.read_report()["totals"];
  }

 private:
  // A loaded machine must not add a second failure.
  static std::vector<std::string> add_failure_timeout(std::vector<std::string> options) {
    options.emplace_back("--failure-timeout=60");
    return options;
  }

  unsigned worker_count_;
  Job job_;
};

TEST(EarlyRelease, NodeCrashInAChainOfHandoversLosesNoTicket) {
  LockChain chain(12, {"--early-release"});
  chain.wait_for_step(20);
  ASSERT_TRUE(chain.get_job().signal_node(1, SIGKILL));
  chain.get_job().wait_for_output("all shard copies are complete");
  EXPECT_GT(chain.finish_job()["early_release_count"], 0);
}

TEST(EarlyRelease, CanBeTurnedOff) {
  LockChain chain(8, {"--no-early-release"});
  chain.wait_for_step(20);
  EXPECT_EQ(chain.finish_job()["early_release_count"], 0);
}

TEST(EarlyRelease, ProtectedRanksAcceptGrantsAtOnce) {
  LockChain chain(4, {"--early-release"});
  chain.wait_for_step(40);
  const nlohmann::json totals = chain.finish_job();
  EXPECT_GT(totals["early_release_count"], 0);
  EXPECT_EQ(totals["delayed_grant_count"], 0);
}

// Such a rank keeps its checkpoint, but its further outputs do not wait for its backup.
TEST(EarlyRelease, GrantAfterASubprocessWaitsForTheBackup) {
  LockChain chain(4, {"--early-release"}, {LOCK_CHAIN_PROGRAM, "fork"});
  chain.wait_for_step(20);
  EXPECT_GT(chain.finish_job()["delayed_grant_count"], 0);
}

}  // namespace
}  // namespace tidemark::test
