#include <sys/resource.h>

#include <fstream>

#include "common/chunked_mapping.h"
#include "common/pages.h"
#include "memory/measured_job.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

// `limit` is an option of prlimit, such as --as=BYTES.
ProcessResult run_limited(const std::string& limit, const std::vector<std::string>& arguments) {
  const TemporaryDirectory directory;
  std::vector<std::string> command{"prlimit", limit, get_tidemark_executable()};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return Process(directory, command).wait_for_exit();
}

ProcessResult run_limited_job(const std::string& limit, const std::string& scenario,
                              const std::string& size_mib) {
  return run_limited(limit, {"run", "--nodes=3", "--", MEMORY_TEST_WORKER, scenario, size_mib});
}

// The region spans two chunks.
TEST(ResourceLimits, JobRunsUnderEachFiniteLimit) {
  for (const char* limit : {"--as=2300000000", "--data=1000000000", "--fsize=1000000000"}) {
    expect_passed(run_limited_job(limit, "single_writer", "72"));
  }
}

TEST(ResourceLimits, HeapBeyondALimitNamesItAndASmallerOneFollows) {
  for (const auto& [limit, name] :
       {std::pair{"--as=4000000000", "ulimit -v"}, {"--fsize=4000000000", "ulimit -f"}}) {
    const ProcessResult result = run_limited_job(limit, "smaller_heap", "1024");
    expect_passed(result);
    EXPECT_THAT(result.error_output, HasSubstr(name));
  }
}

TEST(ResourceLimits, DoctorComparesTheLimitsWithTheGridSize) {
  for (const auto& [limit, error] :
       {std::pair{"--as=4096000000", "error: ulimit -v is 4000000 KiB"},
        {"--fsize=4096000000", "error: ulimit -f is 4000000 KiB"}}) {
    EXPECT_EQ(run_limited(limit, {"doctor", "--grid-size=64M"}).exit_status, 0);
    EXPECT_THAT(run_limited(limit, {"doctor", "--grid-size=4G"}).output, HasSubstr(error));
  }
}

TEST(ResourceLimits, SolverHasTheSerialChecksumAndNoReportUnderValgrind) {
  std::vector<std::string> command{BENCHMARK_SOLVER, "--size=4MiB", "--steps=4", "--serial"};
  const TemporaryDirectory directory;
  const ProcessResult serial = Process(directory, command).wait_for_exit();
  command.pop_back();
  command.insert(command.begin(), {"valgrind", "-q", "--error-exitcode=9"});
  const ProcessResult result = run_job({2, 2, {"--failure-timeout", "60"}, command});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(nlohmann::json::parse(result.output).at("checksum"),
            nlohmann::json::parse(serial.output).at("checksum"));
}

TEST(ChunkedMapping, ReleaseClearsExactlyItsRangeOfPrivateMemory) {
  const ChunkedMapping mapping({.chunk_count = 1000});
  const std::array offsets{kChunkSize - 11, kChunkSize - 10, kChunkSize, 2 * kChunkSize + 9,
                           2 * kChunkSize + 10};
  for (const size_t offset : offsets) *mapping.get_address(offset) = std::byte{1};
  mapping.release_range(kChunkSize - 10, kChunkSize + 20);
  std::vector<int> values;
  values.reserve(offsets.size());
  for (const size_t offset : offsets)
    values.push_back(std::to_integer<int>(*mapping.get_address(offset)));
  EXPECT_THAT(values, testing::ElementsAre(1, 0, 0, 0, 1));
}

size_t count_chunk_mappings() {
  std::ifstream maps("/proc/self/maps");
  size_t mapping_count = 0;
  for (std::string line; std::getline(maps, line);) {
    if (line.find("memfd:chunks") != std::string::npos) ++mapping_count;
  }
  return mapping_count;
}

TEST(ChunkedMapping, GroupedChunksKeepTheirFileOffsets) {
  constexpr size_t kChunkCount = 500;
  const FileDescriptor file = create_memory_file("chunks", 0);
  const ChunkedMapping mapping({.chunk_count = kChunkCount,
                                .descriptor = file.get(),
                                .file_offset = kChunkSize,
                                .file_growth_size = 2 * kChunkSize});
  const auto get_word = [&](size_t index) -> size_t& {
    return *reinterpret_cast<size_t*>(mapping.get_chunk(index));
  };
  for (size_t index = 0; index < kChunkCount; ++index) get_word(index) = index;
  mapping.remap_chunks();
  mapping.release_range(200 * kChunkSize, 200 * kChunkSize);
  for (size_t index = 0; index < kChunkCount; ++index) {
    ++get_word(index);
    size_t value = 0;
    check_system_call(
        ::pread(file.get(), &value, sizeof value, static_cast<off_t>((index + 1) * kChunkSize)),
        "pread");
    ASSERT_EQ(value, index + 1);
  }
  EXPECT_THAT(count_chunk_mappings(), testing::AllOf(testing::Gt(0), testing::Lt(300)));
}

TEST(ChunkedMapping, ChunksShareMappingsUnderFiniteAddressLimit) {
  constexpr size_t kChunkCount = kAddressSpaceSize / kChunkSize;
  const FileDescriptor file = create_memory_file("chunks", 0);
  const ChunkedMapping mapping({.chunk_count = kChunkCount, .descriptor = file.get()});
  rlimit old_limit{};
  check_system_call(::getrlimit(RLIMIT_AS, &old_limit), "getrlimit");
  const rlimit limit{std::min<rlim_t>(old_limit.rlim_cur, RLIM_INFINITY - 1), old_limit.rlim_max};
  check_system_call(::setrlimit(RLIMIT_AS, &limit), "setrlimit");
  for (size_t index = 0; index < kChunkCount; ++index) mapping.get_chunk(index);
  check_system_call(::setrlimit(RLIMIT_AS, &old_limit), "setrlimit");
  // The first half of the chunks have their own mappings, and the others share 128.
  EXPECT_THAT(count_chunk_mappings(), testing::AllOf(testing::Gt(0), testing::Le(8192 + 128)));
}

}  // namespace
}  // namespace tidemark::test
