#include "restart/process/process_attributes.h"

#include <sys/mman.h>

#include <vector>

#include "common/reserved_addresses.h"
#include "restart/image/process_image.h"
#include "restart/image/thread_state.h"
#include "restart/log/log_state.h"
#include "restart/log/unrestorable_state.h"
#include "restart/process/shared_mappings.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct AdviceFlag {
  // As in the line VmFlags of /proc/self/smaps.
  const char* name;
  int advice;
};

constexpr AdviceFlag kAdviceFlags[] = {{" hg", MADV_HUGEPAGE},   {" nh", MADV_NOHUGEPAGE},
                                       {" dc", MADV_DONTFORK},   {" wf", MADV_WIPEONFORK},
                                       {" dd", MADV_DONTDUMP},   {" mg", MADV_MERGEABLE},
                                       {" sr", MADV_SEQUENTIAL}, {" rr", MADV_RANDOM}};
// The first two flags affect only the speed, so their ranges may be outdated.
constexpr unsigned kHugePageFlagMask = 0b11;

struct FlaggedRange {
  AddressRange range;
  bool is_locked = false;
  bool is_locked_on_fault = false;
  // Bit N stands for kAdviceFlags[N].
  unsigned advice_mask = 0;
};

FlaggedRange parse_flags(AddressRange range, std::string_view line) {
  const auto has_flag = [&](const char* flag) { return line.find(flag) != line.npos; };
  // The kernel sets the flags of its own mappings, such as [vvar].
  if (has_flag(" pf") || has_flag(" io") || has_flag(" mm")) return {};
  FlaggedRange flagged{range, has_flag(" lo"), has_flag(" lf")};
  for (size_t index = 0; index < std::size(kAdviceFlags); ++index) {
    if (has_flag(kAdviceFlags[index].name)) flagged.advice_mask |= 1U << index;
  }
  return flagged;
}

bool is_library_range(AddressRange range) {
  const uint64_t base_address = log_state.options.shared_base_address;
  return range.overlaps({kLibraryHeapRange.begin, kLibraryMappingRange.end}) ||
         range.overlaps({base_address, base_address + kReservedAddressSize});
}

class ProcessAttributes final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void restore_state(ReplayMode mode) override;
  void record_memory_advice() { may_have_new_flags_ = true; }

 private:
  void read_flagged_ranges();

  bool is_group_leader_ = false;
  bool is_session_leader_ = false;
  std::vector<FlaggedRange>* flagged_ranges_ = nullptr;
  // The first checkpoint finds advice from before the filter.
  std::atomic<bool> may_have_new_flags_ = true;
};

constinit ProcessAttributes process_attributes;

// The library's descriptors would count as the program's.
FixedMessage describe_descriptor_limit(const rlimit& limit) {
  return FixedMessage("the program has set RLIMIT_NOFILE to {}, below {}", limit.rlim_cur,
                      kMinDescriptorLimit);
}

void ProcessAttributes::read_flagged_ranges() {
  // Reading smaps walks all page tables.
  if (!may_have_new_flags_.exchange(false) && read_status_field("VmLck:", 10) == 0) return;
  delete std::exchange(flagged_ranges_, new std::vector<FlaggedRange>);
  AddressRange range;
  for_each_line("/proc/self/smaps", [&](std::string_view line) {
    std::string_view key = take_word(line);
    if (!key.ends_with(':'))
      range = {parse_integer(take_word(key, "-"), 16), parse_integer(key, 16)};
    if (is_library_range(range)) return;
    if (key == "ProtectionKey:" && parse_integer(take_word(line)) != 0)
      unrestorable_state.record_reason(FixedMessage("the program uses a memory protection key"));
    if (key != "VmFlags:") return;
    if (line.find(" sh") != line.npos) shared_mappings.add_range(range);
    const FlaggedRange flagged = parse_flags(range, line);
    // The filter does not see munmap() of such a range.
    if (flagged.is_locked || (flagged.advice_mask & ~kHugePageFlagMask) != 0)
      record_memory_advice();
    if (flagged.is_locked || flagged.advice_mask != 0) flagged_ranges_->push_back(flagged);
  });
}

}  // namespace

void record_memory_advice() { process_attributes.record_memory_advice(); }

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
  if (has_foreign_sequence_area()) return "the program has registered its own rseq area";
  is_group_leader_ = call_kernel(SYS_getpgid, 0) == get_real_process_id();
  is_session_leader_ = call_kernel(SYS_getsid, 0) == get_real_process_id();
  read_flagged_ranges();
  return unrestorable_state.find_reason();
}

// An attribute that this host refuses keeps the node's value.
void ProcessAttributes::restore_state(ReplayMode mode) {
  if (mode != ReplayMode::attached) return;
  if (is_session_leader_) call_kernel(SYS_setsid);
  if (is_group_leader_) call_kernel(SYS_setpgid, 0, 0);
  for (const auto& [range, is_locked, is_locked_on_fault, advice_mask] : *flagged_ranges_) {
    if (is_locked) {
      call_kernel(SYS_mlock2, range.begin, range.size(), is_locked_on_fault ? MLOCK_ONFAULT : 0);
    }
    for (size_t index = 0; index < std::size(kAdviceFlags); ++index) {
      if ((advice_mask >> index & 1) != 0)
        call_kernel(SYS_madvise, range.begin, range.size(), kAdviceFlags[index].advice);
    }
  }
}

ProcessResource& get_attribute_resource() { return process_attributes; }

}  // namespace tidemark
