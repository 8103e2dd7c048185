// Jobs on machines as users find them: crowded address spaces, limits, bridges and no privileges.
#include <gmock/gmock.h>
#include <sys/personality.h>
#include <unistd.h>

#include <cstdlib>
#include <set>

#include "diff/instruction_set.h"
#include "support/job.h"

namespace tidemark::test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

constexpr const char* kWorker = USER_FAILURES_WORKER;

void expect_success(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("passed")) << result;
}

void expect_failure(const ProcessResult& result, const std::string& error_pattern) {
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.error_output, ContainsRegex(error_pattern));
}

// `prefix` is a command that executes its arguments.
ProcessResult run_script(std::vector<std::string> prefix, const std::string& script) {
  const TemporaryDirectory directory;
  prefix.insert(prefix.end(), {"sh", "-e", "-c", script});
  return Process(directory, prefix,
                 {"TIDEMARK=" + get_tidemark_executable(), std::string("WORKER=") + kWorker,
                  "LIBRARY=" TIDEMARK_LIBRARY})
      .wait_for_exit();
}

TEST(FloatingPointEnvironment, NeitherAffectsAJobNorChanges) {
  for (int index = 0; index <= static_cast<int>(detect_instruction_set()); ++index) {
    SCOPED_TRACE(kInstructionSetNames.at(index));
    expect_success(run_job({.command = {FLOATING_POINT_WORKER, std::to_string(index)}}));
  }
}

TEST(PageSize, NodeWorkerAndDoctorRefuseLargerPages) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's runtime must be loaded first, and needs the real page size";
#endif
  const std::string preload = "LD_PRELOAD=" PAGE_SIZE_OVERRIDE;
  const std::string message = "the kernel's page size is 16384 bytes";
  expect_failure(run_job({.command = {"true"}, .environment = {preload}}), message);
  expect_failure(run_job({.command = {"env", preload, kWorker, "1"}}),
                 "tdm_init_worker: " + message);
  expect_failure(run_script({"env", preload}, "\"$TIDEMARK\" doctor"), message);
}

TEST(WorkerScript, SecondProgramOfARankIsRefused) {
  for (const char* script : {R"("$0" 1 && "$0" 1)", R"("$0" 1 & "$0" 1 && wait $!)"}) {
    expect_failure(run_job({.command = {"sh", "-c", script, kWorker}}),
                   "tdm_init_worker: another process of this rank has already initialized");
  }
}

TEST(AddressRange, OccupiedRangeIsNamedAndAnotherOneWorks) {
  JobOptions options{.command = {kWorker, "1", "0x200000080000"}};
  expect_failure(run_job(options), "--base-address 0x200000000000 is occupied");
  options.options = {"--base-address", "0x300000000000"};
  expect_success(run_job(options));
}

TEST(AddressRange, OccupiedLaterChunkIsNamedAndAnotherRangeWorks) {
  JobOptions options{.command = {kWorker, "100", "0x200005000000"}};
  expect_failure(run_job(options), "--base-address 0x200000000000 is occupied");
  options.options = {"--base-address", "0x300000000000"};
  expect_success(run_job(options));
}

TEST(AddressRange, DefaultRangeIsFreeIn200RandomizedStarts) {
  if ((::personality(0xffffffff) & ADDR_NO_RANDOMIZE) != 0 ||
      read_file("/proc/sys/kernel/randomize_va_space") == "0\n") {
    GTEST_SKIP() << "address randomization is off";
  }
  std::multiset<std::string> lines;
  for (unsigned job_index = 0; job_index < 20; ++job_index) {
    const ProcessResult result =
        run_job({.node_count = 2, .worker_count = 10, .command = {kWorker, "1"}});
    ASSERT_EQ(result.exit_status, 0) << result;
    std::istringstream output(result.output);
    for (std::string line; std::getline(output, line);) lines.insert(line);
  }
  EXPECT_EQ(lines.size(), 200U);
  EXPECT_NE(*lines.begin(), *lines.rbegin());
}

TEST(MemoryLimits, RegionBeyondTheMachinesMemoryNamesTheLimit) {
  const size_t memory_mib = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE) >> 20;
  expect_failure(run_job({.command = {kWorker, std::to_string(memory_mib + 1)}}),
                 "region .words.*(physical memory|shared address space)");
}

TEST(MemoryLimits, RegionBeyondTheOptionNamesIt) {
  expect_failure(run_job({.options = {"--memory-limit", "64M"}, .command = {kWorker, "512"}}),
                 "limit of 67108864 bytes .--memory-limit");
}

TEST(Privileges, OrdinaryUserRunsAJob) {
  expect_success(run_script({}, R"script(
    mkdir bin lib
    cp "$TIDEMARK" bin/tidemark
    cp "$WORKER" bin/worker
    cp "$LIBRARY" lib
    if [ "$(id -u)" = 0 ]; then
      chown -R 65534:65534 .
      set -- setpriv --reuid 65534 --regid 65534 --clear-groups
    fi
    host=127.$(($$ / 65536 + 128)).$(($$ / 256 % 256)).$(($$ % 256))
    for index in 0 1 2; do
      "$@" bin/tidemark node --hosts $host,$host,$host --node-index $index -- bin/worker 8 &
      process_ids="$process_ids $!"
    done
    for process_id in $process_ids; do wait $process_id; done)script"));
}

// Scripts run in private mount and network namespaces.
class Container : public testing::Test {
 protected:
  void SetUp() override {
    const ProcessResult result = run_isolated("true");
    if (result.exit_status == 0) return;
    ASSERT_EQ(std::getenv("TIDEMARK_REQUIRE_NAMESPACES"), nullptr) << result;
    GTEST_SKIP() << "namespaces need CAP_SYS_ADMIN and iproute2: " << result;
  }

  static ProcessResult run_isolated(const std::string& script) {
    return run_script({"unshare", "--mount", "--net"}, "ip link set lo up\n" + script);
  }

  // Three machines, 198.18.9.1 to 198.18.9.3, whose first interface has the address 172.17.0.1.
  // Exits with the highest status of their nodes.
  static ProcessResult run_on_bridged_machines(const std::string& options) {
    return run_isolated("options='" + options + R"script('
      mount -t tmpfs tmpfs /run
      ip link add switch up type bridge
      for index in 0 1 2; do
        ip netns add machine$index
        ip -n machine$index link set lo up
        ip -n machine$index link add docker0 up type bridge
        ip -n machine$index address add 172.17.0.1/16 dev docker0
        ip link add port$index up master switch type veth peer name eth0 netns machine$index
        ip -n machine$index address add 198.18.9.$((index + 1))/24 dev eth0
        ip -n machine$index link set eth0 up
      done
      for index in 0 1 2; do
        ip netns exec machine$index "$TIDEMARK" node $options --node-index $index -- "$WORKER" 8 &
        process_ids="$process_ids $!"
      done
      status=0
      for process_id in $process_ids; do
        wait $process_id || status=$(($? > status ? $? : status))
      done
      exit $status)script");
  }
};

TEST_F(Container, SmallDevShmDoesNotLimitRegions) {
  expect_success(run_isolated(R"(mount -t tmpfs -o size=64k tmpfs /dev/shm
                                 "$TIDEMARK" run --nodes 2 -- "$WORKER" 32)"));
}

// The limit is only a file here: the test changes no cgroup of the machine.
TEST_F(Container, RegionBeyondTheCgroupLimitNamesIt) {
  expect_failure(run_isolated(R"(mount -t tmpfs tmpfs /sys/fs/cgroup
                                 mkdir /sys/fs/cgroup/memory
                                 echo 268435456 | tee /sys/fs/cgroup/memory.max \
                                   >/sys/fs/cgroup/memory/memory.limit_in_bytes
                                 "$TIDEMARK" run --nodes 2 -- "$WORKER" 512)"),
                 "limit of 134217728 bytes.*cgroup");
}

TEST_F(Container, BridgesWithIdenticalAddressesAreNotUsed) {
  expect_success(run_on_bridged_machines("--hosts 198.18.9.1,198.18.9.2,198.18.9.3"));
}

TEST_F(Container, HostsThatAreBridgeAddressesFailAtTheStartTimeout) {
  expect_failure(
      run_on_bridged_machines("--hosts 172.17.0.1,172.17.0.1,172.17.0.1 --start-timeout 2"),
      "could not start: no contact with nodes 1, 2");
}

}  // namespace
}  // namespace tidemark::test
