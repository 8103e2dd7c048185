#include "restart/descriptors/predecessors.h"

#include <sys/mman.h>

#include <vector>

#include "restart/descriptors/descriptor_table.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// For 10 s. A process in an uninterruptible wait may never exit.
constexpr int kMaxPollCount = 1000;
constexpr timespec kPollInterval{0, 10'000'000};

// Common to the processes that descend from one start in main(), also in other jobs.
constinit std::array<uint64_t, 2> rank_token{};
constinit bool is_marked = false;

[[gnu::constructor]] void generate_rank_token() {
  call_kernel(SYS_getrandom, rank_token.data(), sizeof rank_token, 0);
}

// The kernel has then released the process's locks.
bool has_exited(int process_id) {
  bool is_running = false;
  for_each_line(FixedMessage("/proc/{}/status", process_id).get_text(), [&](std::string_view line) {
    const std::string_view key = take_word(line);
    const std::string_view value = take_word(line);
    is_running |= (key == "State:" && value != "Z") || (key == "Threads:" && value != "1");
  });
  return !is_running;
}

void kill_marked_processes(const FixedMessage& name) {
  const FixedMessage link_target("/memfd:{} (deleted)", name.get_text());
  std::vector<int> process_ids;
  for_each_open_link(link_target.get_text(), [&](int process_id, const FixedMessage&) {
    if (call_kernel(SYS_kill, process_id, SIGKILL) == 0) process_ids.push_back(process_id);
  });
  for (int count = 0; count < kMaxPollCount; ++count) {
    std::erase_if(process_ids, has_exited);
    if (process_ids.empty()) return;
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  }
}

}  // namespace

void mark_lock_holder() {
  if (get_real_process_id() != log_state.process_id) return;
  // Without a token, the mark would be that of every rank.
  if (std::exchange(is_marked, true) || rank_token == decltype(rank_token){}) return;
  const FixedMessage name("tidemark-rank-{:016x}{:016x}-{:016x}", rank_token[0], rank_token[1],
                          get_present_job().job_id);
  if (log_state.is_restored) kill_marked_processes(name);
  const long file = call_kernel(SYS_memfd_create, name.get_text(), MFD_CLOEXEC);
  call_kernel(SYS_fcntl, file, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor);
  call_kernel(SYS_close, file);
}

void clear_lock_holder_mark() { is_marked = false; }

}  // namespace tidemark
