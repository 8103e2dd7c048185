#include "restart/dispatch/hint_calls.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "restart/dispatch/call_log.h"
#include "restart/files/mapped_files.h"
#include "restart/log/hints.h"
#include "restart/openmp/parallel_regions.h"
#include "restart/process/shared_mappings.h"
#include "restart/process/translated_calls.h"

namespace tidemark {
namespace {

// Both return an error if the recorded `address` is occupied.
long map_at_address(Call call, long address) {
  if ((call.arguments[3] & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0) {
    call.arguments[0] = address;
    call.arguments[3] |= MAP_FIXED_NOREPLACE;
  }
  return call.execute_call();
}

long remap_at_address(const Call& call, long address) {
  const auto [old_address, old_size, new_size, flags, new_address, unused] = call.arguments;
  if ((flags & MREMAP_FIXED) != 0) return call.execute_call();
  if (address == old_address) return call_kernel(SYS_mremap, old_address, old_size, new_size, 0);
  const long reservation = call_kernel(SYS_mmap, address, new_size, PROT_NONE,
                                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  if (reservation < 0) return reservation;
  return call_kernel(SYS_mremap, old_address, old_size, new_size, flags | MREMAP_FIXED, address);
}

bool may_write_shared_mapping(const Call& call) {
  const auto [address, size, protection, flags, descriptor, offset] = call.arguments;
  const auto begin = static_cast<uintptr_t>(address);
  if (call.number == SYS_mremap) return shared_mappings.may_overlap({begin, begin + 1});
  return (flags & MAP_SHARED) != 0 &&
         ((flags & MAP_ANONYMOUS) != 0 ||
          (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY);
}

long map_memory(const Call& call) {
  const bool is_remap = call.number == SYS_mremap;
  // A replay would get another address, which the log may have for a later mapping.
  if (is_on_pool_thread()) handle_unrecorded_hint(call.name);
  if (!is_recorded_thread || !is_log_active()) return call.execute_call();
  const RecordingScope scope;
  const uint64_t size = call.arguments[is_remap ? 2 : 1];
  if (const CallRecord* record = take_hint(call.number, size, call.name)) {
    if (record->result < 0) return record->result;
    const long result =
        is_remap ? remap_at_address(call, record->result) : map_at_address(call, record->result);
    if (result >= 0) return result;
    const long other_result = requires_hints() ? result : call.execute_call();
    if (other_result < 0) {
      fail_replay(FixedMessage("the replay cannot map {} bytes at {:#x}: {}", size, record->result,
                               std::strerror(static_cast<int>(-other_result))));
    }
    return other_result;
  }
  const long result = call.execute_call();
  append_hint(call.number, size, result, {});
  return result;
}

}  // namespace

long run_hint_call(const Call& call) {
  return run_hint(call.number, call.compute_checksum(), call.name, call.get_segments().front(),
                  [&] { return execute_translated_call(call.number, call.arguments); });
}

long run_memory_call(Call call) {
  const int copy = call.number == SYS_mmap ? prepare_mapping(call) : -1;
  const bool is_shared = may_write_shared_mapping(call);
  if (copy >= 0) call.arguments[4] = copy;
  const long result = map_memory(call);
  if (copy >= 0) call_kernel(SYS_close, copy);
  if (is_shared && result >= 0) {
    const auto begin = static_cast<uintptr_t>(result);
    shared_mappings.add_range({begin, begin + call.arguments[call.number == SYS_mremap ? 2 : 1]});
  }
  return result;
}

}  // namespace tidemark
