#include "restart_calls/program/harness.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <ucontext.h>

#include <cstring>

#include "common/check.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/dispatch/call_log.h"
#include "restart/image/process_image.h"
#include "restart/system/raw_system_call.h"
#include "restart/threads/thread_checks.h"

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;

// Each process of a scenario has these descriptors.
constexpr int kErrorDescriptor = 950;
constexpr int kDirectoryDescriptor = 951;
constexpr int kLogDescriptor = 952;

struct FrameHeader {
  uint64_t size = 0;
  uint64_t is_commit = 0;
  uint64_t state_hash = 0;
};

long remaining_point_count = -1;
bool is_strict = false;
bool is_audit = false;
// Of the commits that remain to be replayed, in reverse order.
std::vector<uint64_t>& logged_hashes = *new std::vector<uint64_t>;

[[noreturn]] void exit_with_message(int status, std::string_view message) {
  call_kernel(SYS_write, kErrorDescriptor, message.data(), message.size());
  call_kernel(SYS_exit_group, status);
  std::abort();
}

void pass_execution_point() {
  if (remaining_point_count-- == 0) exit_with_message(kKilledStatus, "");
}

void append_frame(bool is_commit, uint64_t state_hash) {
  pass_execution_point();
  const std::vector<std::byte> records = take_records();
  const FrameHeader header{records.size(), is_commit, state_hash};
  TIDEMARK_CHECK(::write(kLogDescriptor, &header, sizeof header) == sizeof header);
  TIDEMARK_CHECK(::write(kLogDescriptor, records.data(), records.size()) == std::ssize(records));
  pass_execution_point();
}

void start_replay(const std::string& message) {
  is_audit = message.starts_with("audit");
  remaining_point_count = std::stol(message.substr(message.find(' ')));
  std::vector<std::byte> records;
  size_t committed_size = 0;
  for (FrameHeader header; ::read(kLogDescriptor, &header, sizeof header) == sizeof header;) {
    records.resize(records.size() + header.size);
    TIDEMARK_CHECK(::read(kLogDescriptor, records.data() + records.size() - header.size,
                          header.size) == static_cast<ssize_t>(header.size));
    if (header.is_commit == 0) continue;
    committed_size = records.size();
    logged_hashes.insert(logged_hashes.begin(), header.state_hash);
  }
  const std::span<const std::byte> all_records(records);
  restore_call_state(all_records.first(committed_size), all_records.subspan(committed_size),
                     is_audit ? ReplayMode::detached : ReplayMode::attached);
  if (!is_audit && logged_hashes.empty()) end_signal_deferral();
}

// It precedes the library's constructors, so the filter counts as inherited.
[[gnu::constructor(101)]] void imitate_shared_file_system() {
  if (::access("synced", F_OK) != 0) return;
  sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fstatfs, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 0, 1),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(instructions), instructions};
  TIDEMARK_CHECK(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  TIDEMARK_CHECK(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0);
}

long imitate_fdatasync(int descriptor) {
  const std::string path = get_descriptor_path(descriptor).get_text();
  if (!path.starts_with(
          fmt::format("{}/files/", get_descriptor_path(kDirectoryDescriptor).get_text())))
    return 0;
  if (call_kernel(SYS_unlinkat, kDirectoryDescriptor, "sync_error", 0) == 0) return -EIO;
  const long source = call_kernel(SYS_open, path.c_str(), O_RDONLY);
  if (source == -ENOENT) return 0;
  const long target = call_kernel(SYS_openat, kDirectoryDescriptor,
                                  ("synced" + path.substr(path.rfind('/'))).c_str(),
                                  O_WRONLY | O_CREAT | O_TRUNC, 0600);
  TIDEMARK_CHECK(call_kernel(SYS_sendfile, target, source, nullptr, 1 << 20) >= 0);
  call_kernel(SYS_close, source);
  return call_kernel(SYS_close, target);
}

void install_handler(int signal, int flags, void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action {};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_RESTART | flags;
  if (signal == kSuspendSignal) ::sigfillset(&action.sa_mask);
  ::sigaction(signal, &action, nullptr);
}

void open_descriptor(const char* path, int flags, int descriptor) {
  const int opened = ::open(path, flags, 0600);
  TIDEMARK_CHECK(::dup2(opened, descriptor) == descriptor);
  ::close(opened);
}

}  // namespace

void start_harness(const char* mode, const char* kill_point) {
  const LibraryScope scope;
  ::dup2(STDERR_FILENO, kErrorDescriptor);
  open_descriptor(".", O_PATH, kDirectoryDescriptor);
  open_descriptor("log", O_RDWR | O_CREAT | O_APPEND, kLogDescriptor);
  if (!std::string_view(mode).starts_with("record")) {
    isolate_library_resources();
    const FileDescriptor file(::open("image", O_RDONLY));
    restore_image(file.get(), 0, fmt::format("{} {}", mode, kill_point));
  }
  remaining_point_count = std::stol(kill_point);
  is_strict = std::string_view(mode) == "record-strict";
  TIDEMARK_CHECK(::chdir("files") == 0);
  if (const auto reason = prepare_images()) exit_with_message(kRefusedStatus, *reason);
  install_handler(kSuspendSignal, 0, [](int, siginfo_t* info, void* context) {
    TIDEMARK_CHECK(handle_suspend_signal(*info, context));
  });
  install_handler(SIGSYS, SA_NODEFER, [](int, siginfo_t* info, void* context) {
    if (handle_call_trap(*info, context)) return;
    TIDEMARK_CHECK(info->si_syscall == SYS_fdatasync);
    greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    registers[REG_RAX] = imitate_fdatasync(static_cast<int>(registers[REG_RDI]));
  });
  install_handler(SIGSEGV, 0, [](int, siginfo_t* info, void* context) {
    TIDEMARK_CHECK(handle_timestamp_fault(*info, context));
  });
  const auto reason = install_call_filter(
      {.replicate_records = [] { append_frame(false, 0); },
       .acquire_output_lock = [](uint64_t) {},
       .release_output_lock = [] { append_frame(false, 0); },
       .report_divergence =
           [](const char* message) { exit_with_message(kDivergedStatus, message); },
       .report_replay_failure =
           [](const char* message) { exit_with_message(kReplayFailedStatus, message); },
       .report_unverified_result =
           [](const char* message) { exit_with_message(kUnverifiedStatus, message); },
       .is_strict = is_strict,
       .max_pending_size_bytes = 1 << 20,
       .file_lock_timeout = 3s},
      // It has the files of the test.
      {.common_directories = {".."}});
  if (reason) exit_with_message(kRefusedStatus, *reason);
}

void take_checkpoint(void (*on_resumed)()) {
  const LibraryScope scope;
  if (has_unconsumed_records()) return;
  take_records();
  if (const auto reason = prepare_call_checkpoint()) exit_with_message(kRefusedStatus, *reason);
  FileDescriptor file(::openat(kDirectoryDescriptor, "image", O_WRONLY | O_CREAT | O_TRUNC, 0600));
  if (const auto reason = suspend_threads(120s)) exit_with_message(kRefusedStatus, *reason);
  if (const auto reason = save_call_state()) exit_with_message(kRefusedStatus, *reason);
  const SaveResult result = save_image(file.get(), {});
  if (result.kind == SaveResult::Kind::failed) exit_with_message(kRefusedStatus, result.message);
  if (result.kind == SaveResult::Kind::restored) {
    file.release();
    start_replay(result.message);
    return resume_threads();
  }
  TIDEMARK_CHECK(::ftruncate(kLogDescriptor, 0) == 0);
  resume_threads();
  on_resumed();
  start_call_log();
}

void receive_grant() {
  const LibraryScope scope;
  mark_grant();
}

bool requires_commit_checkpoint(int faulting_count) {
  const LibraryScope scope;
  faulting_thread_count = faulting_count;
  clear_replay_events();
  record_thread_start();
  check_other_threads(ThreadRule::relaxed);
  return is_commit_checkpoint_required();
}

void commit_interval(uint64_t state_hash) {
  const LibraryScope scope;
  mark_commit();
  if (logged_hashes.empty()) {
    if (const auto event = is_strict ? find_unreproducible_event() : std::nullopt) {
      exit_with_message(kUnreproducibleStatus, *event);
    }
    return append_frame(true, state_hash);
  }
  if (logged_hashes.back() != state_hash) exit_with_message(kDivergedStatus, "state_hash");
  logged_hashes.pop_back();
  if (!logged_hashes.empty()) return;
  if (is_audit) exit_with_message(0, "audit passed");
  end_signal_deferral();
}

}  // namespace tidemark::test
