#include "cli/commands/doctor.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cli/job/ports.h"
#include "snapshot/directory.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;

ProcessResult run_doctor(std::vector<std::string> words) {
  words.insert(words.begin(), {get_tidemark_executable(), "doctor"});
  const TemporaryDirectory directory;
  return Process(directory, words).wait_for_exit();
}

TEST(Doctor, PredictsFromTheSlowestLink) {
  JobDescription job{.addresses = {{"a", 1}, {"b", 1}}};
  job.doctor_grid_size_bytes = 2'000'000'000;
  json node = json::parse(R"({"host": {"description": "", "warnings": [], "errors": []},
      "unreachable_nodes": [], "round_trip_seconds": 0, "bytes_per_second": 1e9})");
  json slow_node = node;
  slow_node["bytes_per_second"] = 1e8;
  EXPECT_THAT(format_findings(job, {node, slow_node}),
              HasSubstr(" 360 steps per hour if a step's diffs are 100%"));
}

TEST(Doctor, FindsUnsuitableSettings) {
  const TemporaryDirectory root;
  for (const auto& [name, value] :
       {std::pair{"sys/kernel/mm/transparent_hugepage/enabled", "always madvise [never]\n"},
        {"proc/sys/vm/overcommit_memory", "2\n"}}) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    write_file(root.get_path() / name, value);
  }
  JobDescription job{.addresses = {{"a", 1}, {"a", 2}}};
  job.doctor_grid_size_bytes = uint64_t{2} << 30;
  const json findings = examine_host(job, uint64_t{1} << 30, root.get_path());
  EXPECT_THAT(findings["description"].dump(), HasSubstr("huge pages never"));
  EXPECT_THAT(findings["warnings"].dump(), HasSubstr("transparent huge pages"));
  EXPECT_THAT(findings["errors"].dump(), HasSubstr("vm.overcommit_memory is 2"));
  EXPECT_THAT(findings["errors"].dump(),
              HasSubstr("after the failure of one machine: a node needs 4421 MiB"));
}

TEST(Doctor, ExaminesThisMachineWithoutOptions) {
  const ProcessResult result = run_doctor({});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("huge pages"));
}

TEST(Doctor, AcceptsAndKeepsTheSnapshotsOfAJobThatWillResume) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::filesystem::copy(SNAPSHOT_FIXTURE_DIRECTORY "/release-b9f3803/flood", path);
  const std::set<SnapshotFileName> files = list_files(path);
  const ProcessResult result = run_doctor({"--snapshot-directory", path});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(list_files(path), files);
  const std::filesystem::path file_path = path / format_file_name(*files.begin());
  EXPECT_THAT(run_doctor({"--snapshot-directory", file_path / "snapshots"}).error_output,
              HasSubstr("node 0: --snapshot-directory"));
}

TEST(Doctor, MeasuresTheLinksOfRealNodes) {
  const ProcessResult result = run_doctor({"--nodes=3", "--grid-size=64M", "--start-timeout=100"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("MB/s to node 0"));
  EXPECT_THAT(result.output, HasSubstr("steps per hour if"));
  EXPECT_THAT(result.output, HasSubstr("trial job: passed (workers: 3)"));
  EXPECT_EQ(result.error_output, "");
}

TEST(Doctor, ChecksTheSnapshotDirectory) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "snapshots";
  EXPECT_EQ(run_doctor({"--snapshot-directory", path}).exit_status, 0);
  EXPECT_TRUE(std::filesystem::is_empty(path));
  write_file(path + "/file", "");
  const ProcessResult result = run_doctor({"--snapshot-directory", path + "/file/snapshots"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("--snapshot-directory"));
}

TEST(Doctor, FailsIfAJobCannotStart) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "regular-file";
  write_file(path, "");
  const ProcessResult result = run_doctor({"--membership-directory", path, "--start-timeout=1"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr(path));
}

TEST(Doctor, FailsIfHostsHaveDifferentMembershipDirectories) {
  const std::array<TemporaryDirectory, 2> directories;
  const std::array ports{reserve_loopback_port(), reserve_loopback_port()};
  const std::string hosts = fmt::format("--hosts=127.0.0.1:{},127.0.0.1:{}",
                                        get_listener_port(ports[0]), get_listener_port(ports[1]));
  std::array<std::optional<Process>, 2> nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].emplace(
        directories[index],
        std::vector<std::string>{get_tidemark_executable(), "doctor", hosts, "--job-id=test",
                                 "--start-timeout=100", fmt::format("--node-index={}", index),
                                 "--membership-directory=relative"},
        std::vector<std::string>{"TIDEMARK_SECRET=a secret for the doctor tests only"});
  }
  for (auto& node : nodes) EXPECT_EQ(node->wait_for_exit().exit_status, 1);
  EXPECT_THAT(nodes[0]->read_output(), HasSubstr("names another store here than on node 0"));
}

TEST(Doctor, NamesAnUnreachableNode) {
  const FileDescriptor own_port = reserve_loopback_port();
  const FileDescriptor closed_port = reserve_loopback_port();
  const ProcessResult result =
      run_doctor({"--hosts=127.0.0.1:" + std::to_string(get_listener_port(own_port)) +
                      ",127.0.0.1:" + std::to_string(get_listener_port(closed_port)),
                  "--node-index=0", "--start-timeout=0.1"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("error: no answer from node 1 on 127.0.0.1"));
}

}  // namespace
}  // namespace tidemark::test
