#include "node/wrappers/tee_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>
#include <fstream>
#include <stdexcept>
#include <thread>

#include "common/file_systems.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr std::chrono::microseconds kPollInterval{200};
using Buffer = std::array<char, 65536>;

// Returns nothing unless `descriptor` is a regular file. The offset is the file's size.
std::optional<TeePosition> identify_file(int descriptor) {
  struct statx status {};
  if (::statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return std::nullopt;
  }
  const int64_t birth_time_ns = status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
  struct statfs file_system {};
  std::string host_id;
  if (::fstatfs(descriptor, &file_system) != 0 || is_host_local_file_system(file_system.f_type))
    std::ifstream("/proc/sys/kernel/random/boot_id") >> host_id;
  return TeePosition{.host_id = std::move(host_id),
                     .inode = status.stx_ino,
                     .birth_time_ns = (status.stx_mask & STATX_BTIME) != 0 ? birth_time_ns : 0,
                     .offset = status.stx_size};
}

std::string describe_write_error(const std::string& path, int error) {
  return fmt::format("the file {} of tee cannot be written: {}", path, std::strerror(error));
}

void sync_file(const FileDescriptor& file, const std::string& path) {
  // EINVAL comes from a file system without that operation.
  if (::fdatasync(file.get()) != 0 && errno != EINVAL)
    throw std::runtime_error(describe_write_error(path, errno));
}

// Returns the file argument of a command line that has one, and no option that changes the copy.
std::optional<std::string> find_file_argument(std::string_view words) {
  constexpr std::string_view kSeparator("\0", 1);
  take_word(words, kSeparator);
  std::optional<std::string> path;
  while (!words.empty()) {
    const std::string_view word = take_word(words, kSeparator);
    if (word == "-i" || word == "--ignore-interrupts" || word == "-p" || word == "--") continue;
    if (path || word.starts_with('-')) return std::nullopt;
    path = word;
  }
  return path;
}

// The `tee` of the rank's first process.
class TeeProcess : public TeeFile {
 public:
  TeeProcess(ProcessInfo process, const OpenDescriptor& descriptor, FileDescriptor file,
             size_t command_size)
      : process_(std::move(process)),
        descriptor_number_(descriptor.number),
        path_(descriptor.target),
        file_(std::move(file)),
        has_standard_output_(read_proc_link(process_.process_id, "fd/1") != "/dev/null"),
        max_trace_size_(command_size + kMaxTracePrefixSize) {}

  TeePosition flush_output() override {
    while (!is_idle()) {
      if (!process_.is_running()) throw std::runtime_error("tee has exited before the program");
      std::this_thread::sleep_for(kPollInterval);
    }
    const auto descriptor = read_descriptor(process_.process_id, descriptor_number_);
    const std::string written_size = read_proc_field(process_.process_id, "io", "wchar:");
    std::optional<TeePosition> position = identify_file(file_.get());
    // It writes each byte twice. After an error it prints a message, and omits the file.
    if (!descriptor || !position || written_size.empty() ||
        parse_integer(written_size) - 2 * descriptor->offset > max_trace_size_) {
      throw std::runtime_error(fmt::format("tee may have failed to write {}", path_));
    }
    sync_file(file_, path_);
    position->path = descriptor->target;
    position->offset = descriptor->offset;
    position->has_standard_output = has_standard_output_;
    return *position;
  }

  void finish_output() override { sync_file(file_, path_); }
  std::string get_input_name() const override {
    return read_proc_link(process_.process_id, "fd/0");
  }

 private:
  // Under `set -x` the process has printed its command before execve(). Each error message of tee
  // is longer than that.
  static constexpr size_t kMaxTracePrefixSize = 12;

  // A write to a pipe wakes its reader, so the pipe is empty while that sleeps in read().
  bool is_idle() const {
    const auto is_sleeping = [this] {
      const std::optional<ProcessInfo> current = read_process_info(process_.process_id);
      return current && current->state == 'S';
    };
    return is_sleeping() && read_proc_file(process_.process_id, "syscall")
                                .starts_with(fmt::format("{} 0x0 ", SYS_read));
  }

  const ProcessInfo process_;
  const int descriptor_number_;
  const std::string path_;
  const FileDescriptor file_;
  const bool has_standard_output_;
  const size_t max_trace_size_;
};

}  // namespace

std::shared_ptr<TeeFile> attach_to_tee(const ProcessInfo& process) {
  const pid_t process_id = process.process_id;
  const std::string executable = read_proc_link(process_id, "exe");
  const std::string command = read_proc_file(process_id, "cmdline");
  const std::optional<std::string> argument = find_file_argument(command);
  if ((executable != "/usr/bin/tee" && executable != "/bin/tee") || !argument ||
      read_proc_file(process_id, "syscall").empty()) {
    return nullptr;
  }
  const std::string path =
      get_proc_path(process_id, (argument->starts_with('/') ? "root" : "cwd/") + *argument);
  struct stat expected {};
  if (::stat(path.c_str(), &expected) != 0 || !S_ISREG(expected.st_mode)) return nullptr;
  std::shared_ptr<TeeFile> tee;
  for (const OpenDescriptor& descriptor : list_descriptors(process_id)) {
    const std::string link = get_proc_path(process_id, fmt::format("fd/{}", descriptor.number));
    struct stat status {};
    if (!descriptor.is_writable() || ::stat(link.c_str(), &status) != 0 ||
        status.st_dev != expected.st_dev || status.st_ino != expected.st_ino) {
      continue;
    }
    FileDescriptor file(::open(link.c_str(), O_WRONLY | O_CLOEXEC));
    // A second descriptor is inherited, so other processes write to the file too.
    if (tee || file.get() < 0) return nullptr;
    tee = std::make_shared<TeeProcess>(process, descriptor, std::move(file), command.size());
  }
  return tee;
}

std::shared_ptr<RestoredTee> RestoredTee::create_tee(FileDescriptor input, FileDescriptor output,
                                                     TeePosition position) {
  check_system_call(::fcntl(input.get(), F_SETFL, O_NONBLOCK), "fcntl");
  auto tee = std::make_shared<RestoredTee>();
  tee->input_ = std::move(input);
  tee->output_ = std::move(output);
  tee->position_ = std::move(position);
  std::thread([tee] { tee->run_thread(); }).detach();
  return tee;
}

void RestoredTee::run_thread() {
  for (pollfd request{.fd = input_.get(), .events = POLLIN};; ::poll(&request, 1, -1)) {
    const std::scoped_lock lock(copy_mutex_);
    if (copy_piece() != 0) continue;
    output_ = {};
    return;
  }
}

void RestoredTee::open_file() {
  file_ = FileDescriptor(::open(position_.path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  if (file_.get() < 0) return set_error(describe_write_error(position_.path, errno));
  const std::optional<TeePosition> present = identify_file(file_.get());
  const bool is_same_file = present && present->host_id == position_.host_id &&
                            present->inode == position_.inode &&
                            present->birth_time_ns == position_.birth_time_ns;
  if (is_same_file && present->offset >= position_.offset) return;
  file_ = {};
  set_error(fmt::format("the file {} of tee {}", position_.path,
                        is_same_file ? "was truncated" : "was replaced, or is another host's"));
}

ssize_t RestoredTee::copy_piece() {
  if (!std::exchange(is_file_opened_, true)) open_file();
  Buffer buffer;
  ssize_t size = 0;
  {
    const std::scoped_lock lock(state_mutex_);
    size = ::read(input_.get(), buffer.data(), buffer.size());
    if (size <= 0 || !is_started_) return size;
  }
  for (ssize_t offset = 0; offset < size && file_.get() >= 0;) {
    const ssize_t written_size = TEMP_FAILURE_RETRY(::pwrite(
        file_.get(), &buffer[offset], size - offset, static_cast<off_t>(position_.offset)));
    if (written_size > 0) {
      offset += written_size;
      position_.offset += written_size;
    } else {
      set_error(describe_write_error(position_.path, errno));
      file_ = {};
    }
  }
  for (ssize_t offset = 0; offset < size;) {
    const ssize_t written_size =
        TEMP_FAILURE_RETRY(::write(output_.get(), &buffer[offset], size - offset));
    // There is no pipe, or the node has stopped its output.
    if (written_size < 0) break;
    offset += written_size;
  }
  return size;
}

void RestoredTee::start_copy() {
  const std::scoped_lock lock(state_mutex_);
  Buffer buffer;
  while (::read(input_.get(), buffer.data(), buffer.size()) > 0) {
  }
  is_started_ = true;
}

TeePosition RestoredTee::flush_output() {
  const std::scoped_lock lock(copy_mutex_);
  while (copy_piece() > 0) {
  }
  if (const std::string error = get_error(); !error.empty()) throw std::runtime_error(error);
  sync_file(file_, position_.path);
  return position_;
}

std::string RestoredTee::get_input_name() const {
  return read_proc_link(::getpid(), fmt::format("fd/{}", input_.get()));
}

std::string RestoredTee::get_error() {
  const std::scoped_lock lock(state_mutex_);
  return error_;
}

void RestoredTee::set_error(std::string error) {
  const std::scoped_lock lock(state_mutex_);
  error_ = std::move(error);
}

}  // namespace tidemark
