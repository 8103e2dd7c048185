#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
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

void copy_input_file(const char* path) {
  take_checkpoint();
  const int input = ::open(path, O_RDONLY);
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

void read_input_file() {
  std::ofstream("input.txt") << "abcd";
  copy_input_file("input.txt");
}

void read_provided_input() { copy_input_file("../input.txt"); }

// The test provides path.txt, with the file that it reads last and an access mode.
void reopen_scratch_files() {
  take_checkpoint();
  std::ofstream("rewritten.txt") << "old";
  std::ofstream("scratch.tmp") << "own";
  REQUIRE(::rename("scratch.tmp", "scratch.txt") == 0);
  commit_interval();
  take_checkpoint();
  std::ofstream("late.txt") << "own";
  commit_interval();
  // The first process ends here.
  if (::access("../path.txt", F_OK) != 0) return;
  std::ofstream("rewritten.txt") << "new";
  REQUIRE(std::ifstream("rewritten.txt").get() == 'n');
  std::string path;
  std::string access_mode;
  std::ifstream("../path.txt") >> path >> access_mode;
  const int file = ::open(path.c_str(), access_mode == "O_RDWR" ? O_RDWR : O_RDONLY);
  char byte = 0;
  REQUIRE(file < 0 || ::read(file, &byte, 1) == 1);
  commit_interval();
}

// Each process ends at the first marker file that the test has not created yet.
void replace_file_on_each_host() {
  take_checkpoint();
  for (const char* marker : {"../second", "../third"}) {
    std::ofstream("state.txt") << marker;
    commit_interval();
    if (::access(marker, F_OK) != 0) return;
  }
  REQUIRE(std::ifstream("state.txt").get() == '.');
}

// Like Fortran's OPEN without ACTION. The test provides the file.
void update_writable_input() {
  const int input = ::open("../input.txt", O_RDWR);
  take_checkpoint();
  commit_interval();
  std::string text(4, '?');
  REQUIRE(::read(input, text.data(), text.size()) == 4);
  write_text(input, text);
  commit_interval();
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

std::string read_text(int descriptor) {
  std::string text(256, '\0');
  const ssize_t size = ::read(descriptor, text.data(), text.size());
  REQUIRE(size >= 0);
  return text.substr(0, size);
}

void rename_open_files() {
  take_checkpoint();
  const int log = ::open("log.0", O_WRONLY | O_CREAT, 0600);
  run_steps([&](int step) {
    const std::string suffix = std::to_string(step);
    const int state = ::open("state.tmp", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    write_text(state, "before " + suffix);
    REQUIRE(::rename("state.tmp", ("state." + suffix).c_str()) == 0);
    write_text(state, " after");
    ::close(state);
    REQUIRE(::rename(("log." + suffix).c_str(), ("log." + std::to_string(step + 1)).c_str()) == 0);
    write_text(log, suffix);
  });
}

void link_open_files() {
  const int first = ::open("first.tmp", O_WRONLY | O_CREAT, 0600);
  REQUIRE(::link("first.tmp", "first.txt") == 0 && ::unlink("first.tmp") == 0);
  take_checkpoint();
  REQUIRE(::mkdir(".nfs_results", 0700) == 0);
  const int second = ::open(".", O_WRONLY | O_TMPFILE, 0600);
  write_text(second, "header");
  REQUIRE(::linkat(AT_FDCWD, ("/proc/self/fd/" + std::to_string(second)).c_str(), AT_FDCWD,
                   ".nfs_results/second.txt", AT_SYMLINK_FOLLOW) == 0);
  run_steps([&](int step) {
    for (const int descriptor : {first, second}) write_text(descriptor, std::to_string(step));
  });
}

void unlink_open_files() {
  std::ofstream("restart.txt") << "abcd";
  const int restart = ::open("restart.txt", O_RDONLY);
  take_checkpoint();
  const int writer = ::open("spool", O_WRONLY | O_CREAT | O_APPEND, 0600);
  const int reader = ::open("spool", O_RDONLY);
  std::ofstream("spool") << "filled through the path";
  REQUIRE(::unlink("spool") == 0);
  std::string text;
  run_steps([&](int step) {
    std::ofstream("restart.tmp") << step;
    REQUIRE(::rename("restart.tmp", "restart.txt") == 0);
    write_text(writer, std::to_string(step));
    text += read_text(reader) + "?";
    REQUIRE(::read(restart, &text.back(), 1) == 1);
  });
  std::ofstream("result.txt") << text;
}

// The file exceeds the harness's buffer for records.
void unlink_large_file() {
  constexpr size_t kPartCount = 11;
  constexpr size_t kPartSize = 100'000;
  take_checkpoint();
  const int file = ::open("large.bin", O_RDWR | O_CREAT, 0600);
  for (size_t index = 0; index < kPartCount; ++index) {
    write_text(file, std::string(kPartSize, static_cast<char>('a' + index)));
  }
  commit_interval();
  REQUIRE(::unlink("large.bin") == 0);
  commit_interval();
  std::string text(kPartCount, '?');
  for (size_t index = 0; index < kPartCount; ++index) {
    REQUIRE(::pread(file, &text[index], 1, (index + 1) * kPartSize - 1) == 1);
  }
  std::ofstream("result.txt") << text;
}

void unlink_after_commit() {
  take_checkpoint();
  const int file = ::open("scratch", O_RDWR | O_CREAT, 0600);
  commit_interval();
  REQUIRE(::unlink("scratch") == 0);
  write_text(file, "data");
  commit_interval();
  take_checkpoint();
}

void rename_working_directory() {
  take_checkpoint();
  run_steps([](int step) {
    REQUIRE(::mkdir("step.tmp", 0700) == 0 && ::chdir("step.tmp") == 0);
    const int file = ::open("output.txt", O_WRONLY | O_CREAT, 0600);
    REQUIRE(::rename("../step.tmp", ("../step." + std::to_string(step)).c_str()) == 0);
    write_text(file, "output");
    ::close(file);
    std::ofstream("last.txt") << step;
    REQUIRE(::chdir("..") == 0);
  });
}

void checkpoint_in_temporary_directory() {
  REQUIRE(::mkdir("step.tmp", 0700) == 0 && ::chdir("step.tmp") == 0);
  take_checkpoint();
  commit_interval();
  REQUIRE(::rename("../step.tmp", "../step.0") == 0);
  run_steps([](int step) { std::ofstream("output.txt", std::ios::app) << step; });
}

// Each step writes the locks that another open file description sees.
void lock_file_ranges() {
  const int file = ::open("locked.txt", O_WRONLY | O_CREAT, 0600);
  const int observer = ::open("locked.txt", O_RDWR);
  const auto change_lock = [&](int command, short type, off_t offset, off_t size) {
    const struct flock range {
      .l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = size
    };
    REQUIRE(::fcntl(file, command, &range) == 0);
  };
  change_lock(F_SETLK, F_WRLCK, 0, 5);
  REQUIRE(::flock(file, LOCK_EX) == 0);
  take_checkpoint();
  run_steps([&](int step) {
    change_lock(F_SETLK, F_UNLCK, step, 1);
    change_lock(F_SETLKW, F_WRLCK, 6 + step, 1);
    change_lock(F_OFD_SETLK, F_WRLCK, 12 + 2 * step, 1);
    std::string line = ::flock(observer, LOCK_SH | LOCK_NB) == 0 ? "free " : "locked ";
    for (off_t offset = 0; offset < 20; ++offset) {
      struct flock range {
        .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1
      };
      REQUIRE(::fcntl(observer, F_OFD_GETLK, &range) == 0);
      line += range.l_type == F_UNLCK ? '0' : '1';
    }
    write_text(file, line);
    write_text(file, "\n");
  });
}

void lock_whole_file() {
  const int file = ::open("locked.bin", O_WRONLY | O_CREAT, 0600);
  REQUIRE(::flock(file, LOCK_EX | LOCK_NB) == 0);
  take_checkpoint();
  commit_interval();
  REQUIRE(::flock(file, LOCK_EX | LOCK_NB) == 0);
}

// The test changes shared.bin before the restore.
void map_input_files() {
  constexpr size_t kPageSize = 4096;
  const auto map_file = [](const char* path, int flags) {
    std::ofstream(path) << std::string(kPageSize, 'a') << std::string(kPageSize, 'b');
    const int file = ::open(path, O_RDONLY);
    const int protection = flags == MAP_SHARED ? PROT_READ : PROT_READ | PROT_WRITE;
    void* const address = ::mmap(nullptr, 2 * kPageSize, protection, flags, file, 0);
    REQUIRE(address != MAP_FAILED && ::close(file) == 0);
    return static_cast<char*>(address);
  };
  const char* const shared_bytes = map_file("shared.bin", MAP_SHARED);
  char* const private_bytes = map_file("private.bin", MAP_PRIVATE);
  char* const unlinked_bytes = map_file("unlinked.bin", MAP_PRIVATE);
  REQUIRE(::unlink("unlinked.bin") == 0);
  private_bytes[0] = 'p';
  take_checkpoint();
  REQUIRE(::madvise(private_bytes + kPageSize, kPageSize, MADV_DONTNEED) == 0);
  REQUIRE(::madvise(unlinked_bytes, 2 * kPageSize, MADV_DONTNEED) == 0);
  const std::string text{shared_bytes[0], private_bytes[0], private_bytes[kPageSize],
                         unlinked_bytes[kPageSize]};
  commit_interval();
  std::ofstream("result.txt") << text;
}

// Returns the file's first and last bytes. It calls `change_file` while the file is mapped.
std::string read_mapped_file(const char* path, const std::function<void()>& change_file) {
  const size_t size = std::filesystem::file_size(path);
  const int file = ::open(path, O_RDONLY);
  void* const address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0);
  REQUIRE(address != MAP_FAILED && ::close(file) == 0);
  change_file();
  const std::string text{static_cast<char*>(address)[0], static_cast<char*>(address)[size - 1]};
  REQUIRE(::munmap(address, size) == 0);
  return text;
}

// Each version takes several records.
void overwrite_mapped_library() {
  take_checkpoint();
  std::string text;
  for (const char version : {'a', 'b', 'c'}) {
    std::ofstream("libkernel.so") << std::string(100'000, version) << "z";
    text += read_mapped_file("libkernel.so", [] {});
  }
  std::ofstream("result.txt") << text;
}

// The test provides the file.
void map_installed_library() {
  take_checkpoint();
  std::ofstream("result.txt") << read_mapped_file("../liblarge.so", [] {});
}

void remove_mapped_files() {
  std::ofstream("data.bin") << std::string(100'000, 'a') << "z";
  std::string text = read_mapped_file("data.bin", [] {
    take_checkpoint();
    REQUIRE(::unlink("data.bin") == 0);
  });
  std::ofstream("data.bin") << "by";
  text += read_mapped_file("data.bin", [] {
    std::ofstream("data.tmp") << "cx";
    REQUIRE(::rename("data.tmp", "data.bin") == 0);
  });
  text += read_mapped_file("data.bin", [] {});
  REQUIRE(::unlink("data.bin") == 0);
  std::ofstream("result.txt") << text;
}

void remove_mapped_file_and_write() {
  std::ofstream("data.bin") << "ab";
  take_checkpoint();
  const int writer = ::open("data.bin", O_WRONLY);
  const std::string text = read_mapped_file("data.bin", [&] {
    REQUIRE(::unlink("data.bin") == 0);
    write_text(writer, "c");
  });
  std::ofstream("result.txt") << text;
}

void checkpoint_with_unlinked_mapping() {
  read_mapped_file("../input.txt", [] {
    REQUIRE(::unlink("../input.txt") == 0);
    take_checkpoint();
  });
}

// The test provides the file.
void read_unlinked_input() {
  const int input = ::open("../input.txt", O_RDONLY);
  take_checkpoint();
  REQUIRE(::unlink("../input.txt") == 0);
  take_checkpoint();
  char byte = 0;
  REQUIRE(::read(input, &byte, 1) == 1);
  std::ofstream("result.txt") << byte;
  receive_grant();
  REQUIRE(::read(input, &byte, 1) == 1);
}

// In these three, the test changes the file after the process has ended.
void overwrite_flag() {
  std::ofstream("flag.txt") << "0";
  const int file = ::open("flag.txt", O_WRONLY);
  take_checkpoint();
  write_text(file, "1");
}

void extend_flag() {
  const int file = ::open("flag.txt", O_WRONLY | O_CREAT, 0600);
  take_checkpoint();
  write_text(file, "1");
}

void extend_flag_and_poll() {
  extend_flag();
  REQUIRE(::access("absent", F_OK) != 0);
}

// The test creates the file again after each kill.
void remove_request() {
  std::ofstream("request.txt") << "old";
  take_checkpoint();
  REQUIRE(::unlink("request.txt") == 0);
}

void rotate_log() {
  std::ofstream("request.txt") << "old";
  take_checkpoint();
  REQUIRE(::rename("request.txt", "rotated.txt") == 0);
}

void create_read_only_files() {
  take_checkpoint();
  write_text(::open("exclusive.txt", O_WRONLY | O_CREAT | O_EXCL, 0444), "first");
  write_text(::open("truncated.txt", O_WRONLY | O_CREAT | O_TRUNC, 0444), "second");
  commit_interval();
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
          {"read_provided_input", read_provided_input},
          {"reopen_scratch_files", reopen_scratch_files},
          {"replace_file_on_each_host", replace_file_on_each_host},
          {"update_writable_input", update_writable_input},
          {"append_to_shared_file", append_to_shared_file},
          {"grow_one_file", grow_one_file},
          {"write_runs", write_runs},
          {"rename_open_files", rename_open_files},
          {"link_open_files", link_open_files},
          {"unlink_open_files", unlink_open_files},
          {"rename_working_directory", rename_working_directory},
          {"checkpoint_in_temporary_directory", checkpoint_in_temporary_directory},
          {"lock_file_ranges", lock_file_ranges},
          {"lock_whole_file", lock_whole_file},
          {"unlink_large_file", unlink_large_file},
          {"unlink_after_commit", unlink_after_commit},
          {"map_input_files", map_input_files},
          {"overwrite_mapped_library", overwrite_mapped_library},
          {"remove_mapped_files", remove_mapped_files},
          {"remove_mapped_file_and_write", remove_mapped_file_and_write},
          {"checkpoint_with_unlinked_mapping", checkpoint_with_unlinked_mapping},
          {"read_unlinked_input", read_unlinked_input},
          {"overwrite_flag", overwrite_flag},
          {"extend_flag", extend_flag},
          {"extend_flag_and_poll", extend_flag_and_poll},
          {"remove_request", remove_request},
          {"rotate_log", rotate_log},
          {"create_read_only_files", create_read_only_files},
          {"map_installed_library", map_installed_library},
          {"print_steps", print_steps}};
}

}  // namespace tidemark::test
