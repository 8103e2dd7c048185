#include "cli/commands/command_line.h"

#include <gmock/gmock.h>

#include <sstream>

#include "support/job.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> split_words(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<std::string>(stream), {}};
}

CommandLine parse_words(const std::string& text) {
  const std::vector<std::string> words = split_words("tidemark " + text);
  std::vector<const char*> arguments;
  arguments.reserve(words.size());
  for (const std::string& word : words) arguments.push_back(word.c_str());
  return std::get<CommandLine>(
      parse_command_line(static_cast<int>(arguments.size()), arguments.data()));
}

test::ProcessResult run_tidemark(const std::string& text) {
  std::vector<std::string> words = split_words(text);
  words.insert(words.begin(), test::get_tidemark_executable());
  const test::TemporaryDirectory directory;
  return test::Process(directory, words).wait_for_exit();
}

TEST(CommandLine, LocalSparesAreAdditionalNodes) {
  const LaunchOptions launch = parse_words("run --nodes 3 --spares 2 -- solver --nodes 9").launch;
  EXPECT_EQ(launch.job.addresses.size(), 5);
  EXPECT_EQ(launch.job.worker_count, 3);
  EXPECT_EQ(launch.job.replica_count, 2);
  EXPECT_FALSE(launch.ssh);
  EXPECT_THAT(launch.command, ElementsAre("solver", "--nodes", "9"));
}

TEST(CommandLine, SparesAreAmongTheHosts) {
  const LaunchOptions launch = parse_words("run --hosts a,b,c --spares 1 -- solver").launch;
  EXPECT_EQ(launch.job.addresses.size(), 3);
  EXPECT_EQ(launch.job.worker_count, 2);
  EXPECT_LT(launch.job.addresses[0].port, 16384);
  EXPECT_TRUE(launch.ssh);
}

TEST(CommandLine, CommonDirectoriesAreAbsoluteAndSurviveEncoding) {
  const LaunchOptions launch =
      parse_words("run --nodes 2 --common-directory /a --common-directory b -- solver").launch;
  EXPECT_THAT(decode_job(encode_job(launch.job)).restart.common_directories,
              ElementsAre("/a", std::filesystem::absolute("b").string()));
}

TEST(CommandLine, OptionsReachTheJobAndSurviveEncoding) {
  const CommandLine command_line = parse_words(
      "node --hosts a,b,c --node-index 2 --workers 010 --replicas 3 --failure-timeout 0.5 "
      "--start-timeout 7 --unavailable-timeout 9 --memory-limit 1.5GiB --port 9000 "
      "--base-address 0x300000000000 --etcd-endpoints x:1,y:2 --job-id storm-1 -- solver");
  const JobDescription job = decode_job(encode_job(command_line.launch.job));
  EXPECT_EQ(command_line.node, NodeId{2});
  EXPECT_EQ(job.worker_count, 10);
  EXPECT_EQ(job.replica_count, 3);
  EXPECT_EQ(job.failure_timeout_ms, 500);
  EXPECT_EQ(job.start_timeout_ms, 7000);
  EXPECT_EQ(job.unavailable_timeout_ms, 9000);
  EXPECT_EQ(job.memory_limit_bytes, uint64_t{3} << 29);
  EXPECT_EQ(job.addresses[2].port, 9000);
  EXPECT_EQ(job.base_address, 0x300000000000);
  EXPECT_THAT(job.etcd_endpoints, ElementsAre("x:1", "y:2"));
  EXPECT_EQ(job.job_id, "storm-1");
}

TEST(CommandLine, JobsWithDifferentSecretsOrLayoutsHaveDifferentKeys) {
  const auto get_key = [](const std::string& text) {
    return get_job_key(parse_words(text + " --job-id same --port 9000 -- solver").launch.job);
  };
  EXPECT_NE(get_key("run --nodes 2"), get_key("run --nodes 2"));
  EXPECT_EQ(get_key("node --hosts a,b --node-index 0"), get_key("node --hosts A,B --node-index 1"));
  EXPECT_NE(get_key("node --hosts a,b --node-index 0"),
            get_key("node --hosts a,b --node-index 1 --workers 3"));
}

TEST(CommandLine, SizesHaveBinaryUnits) {
  EXPECT_EQ(parse_size_bytes("4096", "size"), 4096);
  EXPECT_EQ(parse_size_bytes("512m", "size"), uint64_t{512} << 20);
  EXPECT_EQ(parse_size_bytes("2 GB", "size"), uint64_t{2} << 30);
  for (const char* text : {"", "G", "-1G", "1X", "nan", "1e30", "1GG"}) {
    EXPECT_THROW(parse_size_bytes(text, "size"), std::invalid_argument) << text;
  }
}

TEST(CommandLine, BadInputIsRefusedWithParameterAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "subcommand"},
      {"run --nodes 2", "-- PROGRAM"},
      {"run --nodes 2 solver", "-- PROGRAM"},
      {"run -- solver", "--nodes, --hosts or --hostfile"},
      {"run --nodes 1 -- solver", "pass --replicas 1"},
      {"run --nodes 2 --replicas 3 -- solver", "--replicas 3"},
      {"run --nodes 9 --replicas 4 -- solver", "--replicas '4'"},
      {"run --nodes -2 -- solver", "--nodes '-2'"},
      {"run --nodes 99999999999 -- solver", "--nodes '99999999999'"},
      {"run --nodes 2 --workers 0 -- solver", "--workers '0'"},
      {"run --nodes 2 --hosts a,b -- solver", "excludes"},
      {"run --nodes 2 --failure-timeout nan -- solver", "--failure-timeout 'nan'"},
      {"run --nodes 2 --memory-limit 8 -- solver", "--memory-limit '8'"},
      {"run --nodes 2 --base-address 0x1000 -- solver", "--base-address '0x1000'"},
      {"run --nodes 2 --job-id ../a -- solver", "--job-id '../a'"},
      {"run --nodes 2 --report missing/report.json -- solver", "--report missing/report.json"},
      {"node --hosts a,b --node-index 2 -- solver", "--node-index 2"},
      {"node --hosts a,b --node-index 0 --spares 2 -- solver", "--spares 2"},
      {"restart --run-directory . --node-index 5", "--node-index 5"}};
  for (const auto& [text, expected_message] : cases) {
    const test::ProcessResult result = run_tidemark(text);
    EXPECT_THAT(result.exit_status, testing::AnyOf(1, kUsageErrorStatus)) << text;
    EXPECT_THAT(result.error_output, HasSubstr(expected_message)) << text;
  }
}

TEST(CommandLine, TooLowOpenFileLimitIsNamed) {
  const test::TemporaryDirectory directory;
  test::Process shell(directory, {"sh", "-c", R"(ulimit -n 50; "$0" run --nodes 30 -- true)",
                                  test::get_tidemark_executable()});
  EXPECT_THAT(shell.wait_for_exit().error_output,
              HasSubstr("ulimit -Hn is 50, which is too low to launch 30 nodes"));
}

TEST(CommandLine, PrintsVersionAndHelp) {
  EXPECT_THAT(run_tidemark("--version").output, testing::MatchesRegex("tidemark [0-9.]+\n"));
  const test::ProcessResult result = run_tidemark("run --help");
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_THAT(result.output, HasSubstr("--failure-timeout"));
}

}  // namespace
}  // namespace tidemark
