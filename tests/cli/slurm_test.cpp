#include "cli/job/slurm.h"

#include <gmock/gmock.h>

#include <map>

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::optional<SlurmStep> read_step(std::map<std::string, std::string> variables) {
  variables.insert({{"SLURM_STEP_NODELIST", "n[08-10]"},
                    {"SLURM_STEP_TASKS_PER_NODE", "2(x2),1"},
                    {"SLURM_NODEID", "1"},
                    {"SLURM_LOCALID", "1"},
                    {"SLURM_JOB_ID", "42"},
                    {"SLURM_STEP_ID", "0"}});
  return read_slurm_step([&](const char* name) {
    return variables.contains(name) ? variables[name].c_str() : nullptr;
  });
}

TEST(Slurm, ExpandsHostLists) {
  EXPECT_THAT(
      expand_slurm_hosts("a[9-10,007],login,r[1-2]n[01-02]-ib"),
      ElementsAre("a9", "a10", "a007", "login", "r1n01-ib", "r1n02-ib", "r2n01-ib", "r2n02-ib"));
}

TEST(Slurm, GivesEachTaskOneNode) {
  const SlurmStep step = read_step({}).value();
  std::vector<std::string> hosts;
  hosts.reserve(step.hosts.addresses.size());
  for (const NodeAddress& address : step.hosts.addresses) hosts.push_back(address.host);
  EXPECT_THAT(hosts, ElementsAre("n08", "n08", "n09", "n09", "n10"));
  EXPECT_EQ(step.node_index, 3);
}

TEST(Slurm, LeafSwitchIsTheFailureDomain) {
  const auto read_domain = [](const char* address, const char* pattern) {
    return read_step({{"SLURM_TOPOLOGY_ADDR", address}, {"SLURM_TOPOLOGY_ADDR_PATTERN", pattern}})
        ->domain_name;
  };
  EXPECT_EQ(read_domain("s[0-1].leaf3.n09.cluster", "switch.switch.node"), "leaf3");
  EXPECT_EQ(read_domain("b1.n09", "block.node"), "b1");
  EXPECT_EQ(read_domain("n09.cluster", "node"), "");
  EXPECT_EQ(read_step({})->domain_name, "");
}

TEST(Slurm, SwitchesWithDotsInTheirNamesAreDistinguished) {
  const auto read_domain = [](const char* address) {
    return read_step({{"SLURM_TOPOLOGY_ADDR", address},
                      {"SLURM_TOPOLOGY_ADDR_PATTERN", "switch.switch.node"},
                      {"SLURMD_NODENAME", "n09.cluster"}})
        ->domain_name;
  };
  EXPECT_EQ(read_domain("spine.leaf.3.n09.cluster"), "spine.leaf.3");
  EXPECT_EQ(read_domain("spine.leaf3.n09.cluster"), "leaf3");
}

TEST(Slurm, SeparatesJobsStepsAndRequeuedRuns) {
  const SlurmStep step = read_step({}).value();
  for (const auto& [name, value] : {std::pair{"SLURM_JOB_ID", "43"}, {"SLURM_STEP_ID", "1"}}) {
    const SlurmStep other = read_step({{name, value}}).value();
    EXPECT_NE(other.job_id, step.job_id);
    EXPECT_GE(std::abs(other.first_port - step.first_port), 8);
  }
  EXPECT_NE(read_step({{"SLURM_RESTART_COUNT", "1"}})->job_id, step.job_id);
}

TEST(Slurm, IsAbsentOutsideATask) {
  EXPECT_FALSE(read_slurm_step([](const char*) { return nullptr; }));
}

TEST(Slurm, NamesAnInvalidVariable) {
  for (const auto& variable : {std::pair{"SLURM_STEP_NODELIST", "n[1-4000000000]"},
                               {"SLURM_STEP_NODELIST", "n[3-1]"},
                               {"SLURM_STEP_NODELIST", "a,b,n[1"},
                               {"SLURM_STEP_TASKS_PER_NODE", "2(x4000000000)"},
                               {"SLURM_STEP_TASKS_PER_NODE", "2"},
                               {"SLURM_LOCALID", "2"},
                               {"SLURM_JOB_ID", ""}}) {
    EXPECT_THAT([&] { read_step({variable}); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(variable.first)));
  }
}

}  // namespace
}  // namespace tidemark
