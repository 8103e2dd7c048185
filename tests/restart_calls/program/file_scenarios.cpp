#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "restart_calls/program/scenarios.h"

namespace tidemark::test {
namespace {

constexpr int kStepCount = 4;

// Takes the second checkpoint halfway, so that replay meets files that were open at a checkpoint
// and files that were opened after one.
void run_steps(const std::function<void(int)>& run_step) {
  for (int step = 0; step < kStepCount; ++step) {
    run_step(step);
    commit_interval(step);
    if (step == 1) take_checkpoint();
  }
}

void write_text(int descriptor, const std::string& text) {
  REQUIRE(::write(descriptor, text.data(), text.size()) == std::ssize(text));
}

void append_to_files() {
  take_checkpoint();
  std::ofstream open_log("open_log.txt", std::ios::app);
  run_steps([&](int step) {
    open_log << "step " << step << std::endl;
    // Fortran's position='append'.
    const int gauge = ::open("gauge.txt", O_WRONLY | O_CREAT, 0644);
    write_text(gauge, "offset " + std::to_string(::lseek(gauge, 0, SEEK_END)) + "\n");
    ::close(gauge);
  });
}

void overwrite_files() {
  take_checkpoint();
  const int counter_file = ::open("counter.bin", O_RDWR | O_CREAT, 0600);
  const int records = ::open("records.bin", O_RDWR | O_CREAT | O_TRUNC, 0600);
  run_steps([&](int step) {
    long counter = 0;
    REQUIRE(::pread(counter_file, &counter, sizeof counter, 0) >= 0);
    counter += step + 1;
    REQUIRE(::pwrite(counter_file, &counter, sizeof counter, 0) == sizeof counter);
    // An unformatted record, whose length is written last, and a shortening as by ENDFILE.
    int size = 0;
    const std::array<iovec, 2> parts{{{&size, sizeof size}, {&counter, sizeof counter}}};
    REQUIRE(::writev(records, parts.data(), parts.size()) == 12);
    size = sizeof counter;
    ::lseek(records, -12, SEEK_CUR);
    REQUIRE(::write(records, &size, sizeof size) == sizeof size);
    REQUIRE(::ftruncate(records, ::lseek(records, 5, SEEK_CUR)) == 0);
    std::ofstream("latest.txt") << std::string(20 - 3 * step, 'a' + step);
  });
}

void rename_files() {
  take_checkpoint();
  run_steps([](int step) {
    const std::string directory = "frames_" + std::to_string(step / 2);
    REQUIRE((::mkdir(directory.c_str(), 0700) == 0) == (step % 2 == 0));
    const int frame = ::open("frame.tmp", O_WRONLY | O_CREAT | O_EXCL, 0600);
    write_text(frame, std::string(100 - 10 * step, '0' + step));
    ::close(frame);
    REQUIRE(::chdir(directory.c_str()) == 0);
    const std::string name = std::to_string(step) + ".txt";
    REQUIRE(::rename("../frame.tmp", name.c_str()) == 0);
    if (step == 2) REQUIRE(::unlink(name.c_str()) == 0);
    const auto entry_count = std::distance(std::filesystem::directory_iterator("."), {});
    REQUIRE(entry_count == (step == 2 ? 0 : step == 1 ? 2 : 1));
    REQUIRE(::chdir("..") == 0);
  });
}

void duplicate_descriptors() {
  take_checkpoint();
  const int opened = ::open("shared_offset.txt", O_WRONLY | O_CREAT, 0600);
  const int first = ::dup(opened);
  const int second = ::fcntl(opened, F_DUPFD_CLOEXEC, 20);
  ::close(opened);
  run_steps([&](int step) {
    write_text(first, "first " + std::to_string(step) + "\n");
    write_text(second, "second " + std::to_string(step) + "\n");
    REQUIRE(::fcntl(first, F_GETFD) == 0 && ::fcntl(second, F_GETFD) == FD_CLOEXEC);
  });
}

void use_scratch_file() {
  take_checkpoint();
  const int scratch = ::open("scratch", O_RDWR | O_CREAT | O_EXCL, 0600);
  REQUIRE(::unlink("scratch") == 0);
  run_steps([&](int step) { write_text(scratch, std::to_string(step)); });
  std::string contents(kStepCount, '\0');
  REQUIRE(::lseek(scratch, 0, SEEK_CUR) == kStepCount);
  REQUIRE(::pread(scratch, contents.data(), contents.size(), 0) == kStepCount);
  std::ofstream("result.txt") << contents;
}

void read_input_file() {
  std::ofstream("input.txt") << "abcd";
  take_checkpoint();
  const int input = ::open("input.txt", O_RDONLY);
  std::string text;
  run_steps([&](int) {
    text += "?";
    REQUIRE(::read(input, &text.back(), 1) == 1);
  });
  std::ofstream("result.txt") << text;
  // This calls sendfile() or copy_file_range().
  std::filesystem::copy_file("result.txt", "copy.txt");
  REQUIRE(std::filesystem::file_size("copy.txt") == text.size());
}

// The test appends to the same file while no process runs.
void append_to_shared_file() {
  const int log = ::open("shared.txt", O_WRONLY | O_CREAT | O_APPEND, 0600);
  take_checkpoint();
  run_steps([&](int step) {
    REQUIRE(::flock(log, LOCK_EX) == 0);
    write_text(log, "step " + std::to_string(step) + "\n");
    REQUIRE(::flock(log, LOCK_UN) == 0);
  });
}

// The commits sync nothing after the first write.
void grow_one_file() {
  take_checkpoint();
  const int log = ::open("log.txt", O_WRONLY | O_CREAT, 0600);
  for (int step = 0; step < kStepCount; ++step) {
    write_text(log, std::to_string(step));
    commit_interval();
  }
}

void write_runs() {
  take_checkpoint();
  const int file = ::open("runs.txt", O_WRONLY | O_CREAT, 0600);
  run_steps([&](int step) {
    for (int line = 0; line < 5; ++line) write_text(file, std::to_string(step * 5 + line) + "\n");
  });
}

void print_steps() {
  take_checkpoint();
  run_steps([](int step) {
    std::printf("output %d\n", step);
    std::fflush(stdout);
  });
}

}  // namespace

Scenarios get_file_scenarios() {
  return {{"append_to_files", append_to_files},
          {"overwrite_files", overwrite_files},
          {"rename_files", rename_files},
          {"duplicate_descriptors", duplicate_descriptors},
          {"use_scratch_file", use_scratch_file},
          {"read_input_file", read_input_file},
          {"append_to_shared_file", append_to_shared_file},
          {"grow_one_file", grow_one_file},
          {"write_runs", write_runs},
          {"print_steps", print_steps}};
}

}  // namespace tidemark::test
