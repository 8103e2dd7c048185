// Usage: call_scenarios NAME. Each scenario uses descriptors, files or nondeterministic values in
// every step of rank 1, or of all ranks, until the file "stop" exists.
#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>
#include <x86intrin.h>

#include <array>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <map>

#include "common/check.h"
#include "step_loop.h"

namespace {

using namespace tidemark;
using test::run_steps;

std::string get_rank_path(std::string_view name) {
  return fmt::format("{}-{}.out", name, tdm_get_rank());
}

void write_text(int descriptor, const std::string& text) {
  TIDEMARK_CHECK(::write(descriptor, text.data(), text.size()) == std::ssize(text));
}

// Runs `operation` in each step of rank 1 from the one in which the file "begin" exists.
void run_after_request(const std::function<void(long step)>& operation) {
  bool has_begun = false;
  run_steps([&](long step) {
    has_begun = has_begun || (tdm_get_rank() == 1 && ::access("begin", F_OK) == 0);
    if (has_begun) operation(step);
  });
}

void look_up_names() {
  const passwd* const user = ::getpwuid(::getuid());
  const std::string name = user != nullptr ? user->pw_name : "";
  run_steps([&](long) {
    const passwd* const entry = ::getpwuid(::getuid());
    TIDEMARK_CHECK(name == (entry != nullptr ? entry->pw_name : ""));
  });
}

void read_credentials() {
  run_after_request([](long) {
    std::string password;
    TIDEMARK_CHECK(std::ifstream("credentials") >> password);
  });
}

void keep_socket() {
  std::array<int, 2> sockets{-1, -1};
  run_after_request([&](long) {
    if (sockets[0] < 0) TIDEMARK_CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) == 0);
  });
}

void call_unknown_ioctl() {
  const int file = ::open("/dev/null", O_RDONLY);
  run_after_request([&](long) { TIDEMARK_CHECK(::ioctl(file, _IO('T', 0xfe)) == -1); });
}

void use_scratch_files() {
  std::FILE* const scratch = std::tmpfile();
  const int status_file = ::open("/proc/self/status", O_RDONLY);
  run_steps([&](long step) {
    long value = 0;
    TIDEMARK_CHECK(std::ftell(scratch) == (step - 1) * static_cast<long>(sizeof step));
    TIDEMARK_CHECK(std::fwrite(&step, sizeof step, 1, scratch) == 1 && std::fflush(scratch) == 0);
    TIDEMARK_CHECK(::pread(::fileno(scratch), &value, sizeof value, step / 2 * sizeof step) > 0);
    TIDEMARK_CHECK(value == step / 2 + 1);
    std::string name(5, '\0');
    TIDEMARK_CHECK(::pread(status_file, name.data(), name.size(), 0) == 5 && name == "Name:");
  });
}

// Each file's contents follow from the number of steps.
void write_files() {
  std::filesystem::create_directory("results");
  std::ofstream appended_file("results/" + get_rank_path("appended"), std::ios::app);
  std::ofstream overwritten_file(get_rank_path("overwritten"));
  const int shared_log = ::open("shared.log", O_WRONLY | O_CREAT | O_APPEND, 0600);
  run_steps([&](long step) {
    appended_file << step << std::endl;
    overwritten_file.seekp(step % 7 * 10) << fmt::format("{:9}", step) << std::endl;
    write_text(shared_log, fmt::format("rank {} step {}\n", tdm_get_rank(), step));
    std::ofstream(get_rank_path("temporary")) << step;
    std::filesystem::rename(get_rank_path("temporary"), get_rank_path("latest"));
  });
}

// No log can have the time-stamp counter, except in strict mode.
void store_timestamps() {
  const std::span<uint64_t> values = map_array<uint64_t>("values", tdm_get_worker_count());
  run_steps([&](long) { values[tdm_get_rank()] = __rdtsc(); });
}

void print_timestamps() {
  std::ofstream file(get_rank_path("timestamps"));
  run_steps([&](long) { file << __rdtsc() << std::endl; });
}

// The private sum depends on the order of the threads, and reaches no output before the end.
void keep_private_sum() {
  double sum = 0;
  run_steps([&](long step) {
#pragma omp parallel for num_threads(3) schedule(dynamic) reduction(+ : sum)
    for (int index = 1; index <= 100; ++index) sum += index / 5050.0;
    TIDEMARK_CHECK(std::abs(sum - static_cast<double>(step)) < 1e-6);
  });
}

}  // namespace

int main(int argument_count, char** arguments) try {
  TIDEMARK_CHECK(argument_count == 2);
  const std::map<std::string, void (*)()> scenarios{{"look_up_names", look_up_names},
                                                    {"read_credentials", read_credentials},
                                                    {"keep_socket", keep_socket},
                                                    {"call_unknown_ioctl", call_unknown_ioctl},
                                                    {"use_scratch_files", use_scratch_files},
                                                    {"write_files", write_files},
                                                    {"store_timestamps", store_timestamps},
                                                    {"print_timestamps", print_timestamps},
                                                    {"keep_private_sum", keep_private_sum}};
  const Worker worker;
  scenarios.at(arguments[1])();
  fmt::print("rank {} has restart_count={}\n", worker.get_rank(), worker.get_restart_count());
} catch (const Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
