#include "restart/process/process_attributes.h"

#include <sys/mman.h>

#include <vector>

#include "restart/image/process_image.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// A mapping with one of these flags in /proc/self/smaps.
struct FlaggedRange {
  AddressRange range;
  bool is_locked = false;
  bool is_locked_on_fault = false;
  bool is_wiped_on_fork = false;
};

class ProcessAttributes final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void restore_state(ReplayMode mode) override;
  void record_wipe_advice() { has_wipe_advice_ = true; }

 private:
  std::vector<FlaggedRange> list_flagged_ranges();

  bool is_group_leader_ = false;
  bool is_session_leader_ = false;
  std::vector<FlaggedRange>* flagged_ranges_ = nullptr;
  std::atomic<bool> has_wipe_advice_ = false;
};

constinit ProcessAttributes process_attributes;

// The library's descriptors would count as the program's.
FixedMessage describe_descriptor_limit(const rlimit& limit) {
  return FixedMessage("the program has set RLIMIT_NOFILE to {}, below {}", limit.rlim_cur,
                      kMinDescriptorLimit);
}

std::vector<FlaggedRange> ProcessAttributes::list_flagged_ranges() {
  std::vector<FlaggedRange> ranges;
  // Reading smaps walks all page tables. The first checkpoint finds advice from before the filter.
  if (flagged_ranges_ != nullptr && !has_wipe_advice_ && read_status_field("VmLck:", 10) == 0)
    return ranges;
  AddressRange range;
  for_each_line("/proc/self/smaps", [&](std::string_view line) {
    std::string_view key = take_word(line);
    if (!key.ends_with(':'))
      range = {parse_integer(take_word(key, "-"), 16), parse_integer(key, 16)};
    if (key != "VmFlags:" || range.overlaps(kLibraryMappingRange)) return;
    const auto has_flag = [&](const char* flag) { return line.find(flag) != line.npos; };
    const FlaggedRange flagged{range, has_flag(" lo"), has_flag(" lf"), has_flag(" wf")};
    if (flagged.is_wiped_on_fork) record_wipe_advice();
    if (flagged.is_locked || flagged.is_wiped_on_fork) ranges.push_back(flagged);
  });
  return ranges;
}

}  // namespace

void record_wipe_advice() { process_attributes.record_wipe_advice(); }

void record_limit_change(int resource, const rlimit& limit) {
  require_commit_checkpoint(FixedMessage("the program set a limit"));
  if (resource == RLIMIT_NOFILE && limit.rlim_cur < kMinDescriptorLimit) {
    disable_replay(describe_descriptor_limit(limit));
  }
}

std::optional<std::string> ProcessAttributes::save_state() {
  rlimit limit{};
  call_kernel(SYS_getrlimit, RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur < kMinDescriptorLimit) return describe_descriptor_limit(limit).get_text();
  is_group_leader_ = call_kernel(SYS_getpgid, 0) == get_real_process_id();
  is_session_leader_ = call_kernel(SYS_getsid, 0) == get_real_process_id();
  delete std::exchange(flagged_ranges_, new auto(list_flagged_ranges()));
  return std::nullopt;
}

// An attribute that this host refuses keeps the node's value.
void ProcessAttributes::restore_state(ReplayMode mode) {
  if (mode != ReplayMode::attached) return;
  if (is_session_leader_) call_kernel(SYS_setsid);
  if (is_group_leader_) call_kernel(SYS_setpgid, 0, 0);
  for (const auto& [range, is_locked, is_locked_on_fault, is_wiped_on_fork] : *flagged_ranges_) {
    if (is_locked) {
      call_kernel(SYS_mlock2, range.begin, range.size(), is_locked_on_fault ? MLOCK_ONFAULT : 0);
    }
    if (is_wiped_on_fork) call_kernel(SYS_madvise, range.begin, range.size(), MADV_WIPEONFORK);
  }
}

ProcessResource& get_attribute_resource() { return process_attributes; }

}  // namespace tidemark
