#include "restart/process/program_filters.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "interpose/redirection.h"
#include "restart/image/process_image.h"
#include "restart/log/log_state.h"
#include "restart/log/unrestorable_state.h"
#include "restart/process/call_filter.h"
#include "restart/process/filter_analysis.h"
#include "restart/process/setup_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr unsigned kRestorableFlags = SECCOMP_FILTER_FLAG_LOG | SECCOMP_FILTER_FLAG_SPEC_ALLOW;

struct ProgramFilter {
  unsigned flags = 0;
  std::vector<sock_filter> code;
};

class ProgramFilters final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void restore_state(ReplayMode mode) override;
  void record_filter(long number, const SystemCallArguments& arguments, long result);
  void count_inherited_filters();
  void count_setup_filters();

 private:
  void install_filters(size_t begin_index, size_t end_index);
  // Whether no thread has a filter that follows the call filter. It is false before Linux 5.9.
  bool has_only_shared_filters() const;

  // Those of the initial thread, in their order.
  std::vector<ProgramFilter>* filters_ = nullptr;
  // The first `setup_filter_count_` precede the call filter. All threads of the program have the
  // first `shared_filter_count_`.
  size_t setup_filter_count_ = 0;
  size_t shared_filter_count_ = 0;
  unsigned long inherited_filter_count_ = 0;
  std::atomic<bool> has_unrestorable_filter_ = false;
  // Another thread has installed one, which ends with that thread and those that it has started.
  std::atomic<bool> has_thread_filter_ = false;
};

constinit ProgramFilters program_filters;

// Before Linux 5.9 there is only the mode, which tells no filter from any.
unsigned long count_seccomp_filters() {
  return read_status_field("Seccomp_filters:", 10) + read_status_field("Seccomp:", 10);
}

// Returns 0 before Linux 5.9.
size_t count_thread_filters(int thread_id) {
  size_t count = 0;
  for_each_line(FixedMessage("/proc/self/task/{}/status", thread_id).get_text(),
                [&](std::string_view line) {
                  if (take_word(line) == "Seccomp_filters:") count = parse_integer(take_word(line));
                });
  return count;
}

// The command of a restored process installs these again.
void ProgramFilters::count_inherited_filters() {
  inherited_filter_count_ = count_seccomp_filters();
}

[[gnu::constructor]] void count_inherited_filters() { program_filters.count_inherited_filters(); }

[[gnu::noinline]] long install_program_filter(long number, long first, long second, long third) {
  const long result = ::syscall(number, first, second, third);
  // Later calls pass through the trap.
  if (result >= 0 && log_state.process_id == 0)
    record_program_filter(number, {first, second, third}, result);
  return result;
}

long wrap_syscall(long number, long first, long second, long third, long fourth, long fifth,
                  long sixth) {
  if (installs_seccomp_filter(number, first))
    return install_program_filter(number, first, second, third);
  const long result = ::syscall(number, first, second, third, fourth, fifth, sixth);
  if (result >= 0) record_setup_call(number, {first, second, third, fourth, fifth, sixth});
  return result;
}

int wrap_prctl(int operation, long first, long second, long third, long fourth) {
  if (operation == PR_SET_SECCOMP)
    return static_cast<int>(install_program_filter(SYS_prctl, operation, first, second));
  const int result = ::prctl(operation, first, second, third, fourth);
  if (result >= 0) record_setup_call(SYS_prctl, {operation, first, second, third, fourth});
  return result;
}

void ProgramFilters::install_filters(size_t begin_index, size_t end_index) {
  for (size_t index = begin_index; index < end_index; ++index) {
    auto& [flags, code] = (*filters_)[index];
    const sock_fprog program{static_cast<unsigned short>(code.size()), code.data()};
    if (index == 0) call_kernel(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
    const long result = call_kernel(
        SYS_seccomp, SECCOMP_SET_MODE_FILTER,
        flags | (index < shared_filter_count_ ? SECCOMP_FILTER_FLAG_TSYNC : 0), &program);
    if (result != 0) {
      fail_replay(FixedMessage("seccomp() returned {} for the program's filter {}", result, index));
    }
  }
}

}  // namespace

void redirect_filter_functions() {
  static constinit bool is_redirected = false;
  if (std::exchange(is_redirected, true)) return;
  redirect_functions({{"prctl", wrap_prctl}, {"syscall", wrap_syscall}});
}

bool installs_seccomp_filter(long number, long first_argument) {
  const auto operation = static_cast<unsigned>(first_argument);
  return (number == SYS_prctl && operation == PR_SET_SECCOMP) ||
         (number == SYS_seccomp && operation <= SECCOMP_SET_MODE_FILTER);
}

void record_program_filter(long number, const SystemCallArguments& arguments, long result) {
  program_filters.record_filter(number, arguments, result);
}

void count_setup_filters() { program_filters.count_setup_filters(); }

void ProgramFilters::record_filter(long number, const SystemCallArguments& arguments, long result) {
  const bool is_prctl = number == SYS_prctl;
  const auto flags =
      static_cast<unsigned>(is_prctl ? 0 : arguments[1] & ~SECCOMP_FILTER_FLAG_TSYNC);
  const bool has_code = is_prctl ? arguments[1] == SECCOMP_MODE_FILTER
                                 : static_cast<unsigned>(arguments[0]) == SECCOMP_SET_MODE_FILTER;
  const bool is_restorable = has_code && (flags & ~kRestorableFlags) == 0;
  const bool is_synchronized = !is_prctl && (arguments[1] & SECCOMP_FILTER_FLAG_TSYNC) != 0;
  if (!is_restorable || get_real_thread_id() != get_real_process_id()) {
    // count_setup_filters() finds an earlier one that has reached the initial thread.
    if (log_state.process_id == 0) return;
    (is_restorable && !is_synchronized ? has_thread_filter_ : has_unrestorable_filter_) = true;
    return;
  }
  // With SECCOMP_FILTER_FLAG_TSYNC, a positive `result` is the thread that has made the call fail.
  if (result != 0 || (log_state.process_id != 0 && get_real_process_id() != log_state.process_id)) {
    return;
  }
  const auto& program = *reinterpret_cast<const sock_fprog*>(arguments[2]);
  if (const std::optional<int> denied_call =
          find_denied_restart_call({program.filter, program.len})) {
    unrestorable_state.record_reason(
        FixedMessage("the program's seccomp filter may deny system call {}, which a restart needs",
                     *denied_call));
  }
  if (filters_ == nullptr) filters_ = new std::vector<ProgramFilter>;
  filters_->push_back({flags, {program.filter, program.filter + program.len}});
}

void ProgramFilters::count_setup_filters() {
  setup_filter_count_ = filters_ != nullptr ? filters_->size() : 0;
  unsigned long expected_count = inherited_filter_count_ + setup_filter_count_;
  if (inherited_filter_count_ == 0 && setup_filter_count_ != 0)
    expected_count += SECCOMP_MODE_FILTER;
  if (count_seccomp_filters() != expected_count) has_unrestorable_filter_ = true;
}

bool ProgramFilters::has_only_shared_filters() const {
  const size_t count = count_thread_filters(get_real_thread_id());
  const auto has_equal_count = [count](int id) { return count_thread_filters(id) == count; };
  return count != 0 && (filters_ == nullptr || filters_->size() == setup_filter_count_) &&
         std::ranges::all_of(list_suspended_thread_ids(), has_equal_count);
}

std::optional<std::string> ProgramFilters::save_state() {
  constexpr const char* kReason =
      "the program has installed a seccomp filter that a restart cannot install again";
  if (has_unrestorable_filter_) return kReason;
  // The filters of such a thread are no prefix of the initial thread's.
  if (has_thread_filter_ && !has_only_shared_filters()) return kReason;
  if (filters_ == nullptr) return std::nullopt;
  // Each other thread has the filters up to its creation, or up to the last synchronized one.
  const size_t own_filter_count = count_thread_filters(get_real_thread_id());
  std::optional<size_t> other_filter_count;
  for (const int thread_id : list_suspended_thread_ids()) {
    const size_t count = count_thread_filters(thread_id);
    if (count == 0 || count != other_filter_count.value_or(count)) return kReason;
    other_filter_count = count;
  }
  shared_filter_count_ =
      filters_->size() + other_filter_count.value_or(own_filter_count) - own_filter_count;
  return std::nullopt;
}

void ProgramFilters::restore_state(ReplayMode /*mode*/) {
  install_filters(0, setup_filter_count_);
  if (auto reason = apply_filter()) fail_replay(FixedMessage("{}", *reason));
  install_filters(setup_filter_count_, filters_ != nullptr ? filters_->size() : 0);
}

ProcessResource& get_filter_resource() { return program_filters; }

}  // namespace tidemark
