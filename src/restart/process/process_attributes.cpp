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

constinit bool is_group_leader = false;
constinit bool is_session_leader = false;
// Never destroyed: exit handlers make system calls too.
constinit std::vector<FlaggedRange>* flagged_ranges = nullptr;
constinit std::atomic<bool> has_wipe_advice = false;

// The library's descriptors would count as the program's.
FixedMessage describe_descriptor_limit(const rlimit& limit) {
  return FixedMessage("the program has set RLIMIT_NOFILE to {}, below {}", limit.rlim_cur,
                      kMinDescriptorLimit);
}

std::vector<FlaggedRange> list_flagged_ranges() {
  std::vector<FlaggedRange> ranges;
  // Reading smaps walks all page tables. The first checkpoint finds advice from before the filter.
  if (flagged_ranges != nullptr && !has_wipe_advice && read_status_field("VmLck:", 10) == 0)
    return ranges;
  AddressRange range;
  for_each_line("/proc/self/smaps", [&](std::string_view line) {
    std::string_view key = take_word(line);
    if (!key.ends_with(':'))
      range = {parse_integer(take_word(key, "-"), 16), parse_integer(key, 16)};
    if (key != "VmFlags:" || range.overlaps(kLibraryMappingRange)) return;
    const auto has_flag = [&](const char* flag) { return line.find(flag) != line.npos; };
    const FlaggedRange flagged{range, has_flag(" lo"), has_flag(" lf"), has_flag(" wf")};
    if (flagged.is_wiped_on_fork) note_wipe_advice();
    if (flagged.is_locked || flagged.is_wiped_on_fork) ranges.push_back(flagged);
  });
  return ranges;
}

}  // namespace

void note_wipe_advice() { has_wipe_advice = true; }

void note_limit_change(int resource, const rlimit& limit) {
  note_unreproducible_event(FixedMessage("the program set a limit"));
  if (resource == RLIMIT_NOFILE && limit.rlim_cur < kMinDescriptorLimit) {
    note_unreplayable_operation(describe_descriptor_limit(limit));
  }
}

std::optional<std::string> save_process_attributes() {
  rlimit limit{};
  call_kernel(SYS_getrlimit, RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur < kMinDescriptorLimit) return describe_descriptor_limit(limit).get_text();
  is_group_leader = call_kernel(SYS_getpgid, 0) == get_real_process_id();
  is_session_leader = call_kernel(SYS_getsid, 0) == get_real_process_id();
  delete std::exchange(flagged_ranges, new auto(list_flagged_ranges()));
  return std::nullopt;
}

// An attribute that this host refuses keeps the node's value.
void restore_process_attributes() {
  if (is_session_leader) call_kernel(SYS_setsid);
  if (is_group_leader) call_kernel(SYS_setpgid, 0, 0);
  for (const auto& [range, is_locked, is_locked_on_fault, is_wiped_on_fork] : *flagged_ranges) {
    if (is_locked) {
      call_kernel(SYS_mlock2, range.begin, range.size(), is_locked_on_fault ? MLOCK_ONFAULT : 0);
    }
    if (is_wiped_on_fork) call_kernel(SYS_madvise, range.begin, range.size(), MADV_WIPEONFORK);
  }
}

}  // namespace tidemark
