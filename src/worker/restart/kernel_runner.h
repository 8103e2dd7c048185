// The part of tdm_run_kernel that runs in a worker or in a shadow.
#pragma once

#include <map>

#include "worker/paging/diff_stager.h"
#include "worker/restart/shadow_program.h"

namespace tidemark {

// Its functions are called without the worker's mutex.
class KernelRunner {
 public:
  KernelRunner(WorkerContext& context, DiffStager& stager,
               const std::atomic<uint64_t>& barrier_count)
      : context_(context), stager_(stager), barrier_count_(barrier_count) {}

  // Calls `kernel` once, and throws only what it throws. Any other failure is recorded in the
  // context. A call that overlaps another one is always direct.
  void run_kernel(KernelFunction kernel, const void* arguments, size_t size);
  bool is_in_call() const { return is_in_call_.test(); }
  // In a shadow: runs the call that the node has ready.
  void repeat_kernel();

 private:
  struct KernelState {
    std::optional<KernelAddress> address;
    uint64_t call_count = 0;
    uint64_t next_tick = 0;
  };

  KernelMode start_call(KernelFunction kernel, std::span<const std::byte> arguments);
  void end_call(KernelMode mode);
  // These two require the mutex.
  template <class Reply>
  Reply call_node(KernelRequest request);
  PageContents read_valid_pages(PageSet pages) const;
  // Calls operation(WorkerLock&) under the mutex, and records its exception.
  template <class Operation>
  void run_guarded(Operation&& operation);

  WorkerContext& context_;
  DiffStager& stager_;
  const std::atomic<uint64_t>& barrier_count_;
  // Guards the members below it.
  std::atomic_flag is_in_call_;
  std::map<KernelFunction, KernelState> kernels_;
  bool has_described_program_ = false;
  std::map<KernelAddress, KernelFunction> found_kernels_;
};

}  // namespace tidemark
