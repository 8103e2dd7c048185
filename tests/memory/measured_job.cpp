#include "memory/measured_job.h"

#include <fmt/format.h>

#include <csignal>

#include "node/memory/memory_usage.h"

namespace tidemark::test {
namespace {

// The worker starts only once the test measures it, and once the file "pause" may exist.
JobOptions delay_start(JobOptions options) {
  options.command.insert(
      options.command.begin(),
      {"sh", "-c", R"(until [ -e started ]; do sleep 0.02; done; exec "$@")", "sh"});
  return options;
}

}  // namespace

JobOptions build_options(const std::string& scenario, size_t size_mib, size_t limit_mib,
                         unsigned node_count, unsigned worker_count) {
  return {.node_count = node_count,
          .worker_count = worker_count,
          .options = {"--memory-limit", fmt::format("{}M", limit_mib)},
          .command = {MEMORY_TEST_WORKER, scenario, std::to_string(size_mib)}};
}

void expect_passed(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, testing::EndsWith("passed\n")) << result;
}

MeasuredJob::MeasuredJob(const JobOptions& options, bool is_paused) : Job(delay_start(options)) {
  std::vector<pid_t> node_ids;
  node_ids.reserve(options.node_count);
  for (unsigned index = 0; index < options.node_count; ++index) {
    node_ids.push_back(get_node_process_id(index));
  }
  sampler_ = std::jthread([this, node_ids](const std::stop_token& token) {
    while (!token.stop_requested()) {
      for (const pid_t node_id : node_ids) {
        std::vector<pid_t> process_ids = list_descendants(node_id);
        process_ids.push_back(node_id);
        peak_bytes_ = std::max(peak_bytes_, measure_memory(process_ids));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(3));
    }
  });
  if (is_paused) write_file(get_path() / "pause", "");
  write_file(get_path() / "started", "");
}

void MeasuredJob::kill_node_at_pause(unsigned node_index) {
  wait_for_output("paused");
  EXPECT_TRUE(signal_node(node_index, SIGKILL));
  std::filesystem::remove(get_path() / "pause");
}

uint64_t MeasuredJob::finish_measurement_mib() {
  sampler_ = {};
  std::cout << "peak: " << (peak_bytes_ >> 20) << " MiB\n";
  return peak_bytes_ >> 20;
}

}  // namespace tidemark::test
