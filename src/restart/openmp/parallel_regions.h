// Follows the parallel regions of the initial thread, so that a replay may pass them. The *pool*
// is the set of other threads that have run such a region.
#pragma once

#include "common/posix.h"
#include "restart/openmp/runtime_functions.h"
#include "restart/openmp/turn_order.h"

namespace tidemark {

// ---- For the wrappers ----

// Precedes the first region. Returns false if the runtime lacks a function, or a region is active.
bool prepare_regions(const RuntimeWrappers& wrappers);
// Follows the redirection of the runtime's functions.
void activate_regions(unsigned core_count);
// No region will be wrapped, for the constant `reason`.
void set_installation_error(const char* reason);
// The atomic instructions in `range` are patched.
void add_patched_code(AddressRange range);
bool is_patched_code(const void* address);

struct RegionBody {
  void (*function)(void* data);
  void* data;
};

// Covers the runtime's execution of a region whose code is at `code_address`.
class RegionScope {
 public:
  RegionScope(RegionBody body, const void* code_address);
  RegionScope(const RegionScope&) = delete;
  RegionScope& operator=(const RegionScope&) = delete;
  ~RegionScope();

  // Returns what each thread of the team must run.
  RegionBody get_body() const { return body_; }

 private:
  RegionBody body_;
  bool is_outermost_ = false;
};

// Whether the calling thread's innermost region is the initial thread's outermost one.
bool is_in_outermost_region();
// Requires that.
long run_barrier(RuntimeHandler barrier, const RuntimeArguments& arguments);
// The number of the calling thread's RegionScope objects, other than that region's.
int get_nesting_depth();

// Precedes a `single` block, or a loop with a dynamic schedule. Returns false if the runtime must
// select the threads, as outside that region.
bool begin_fixed_work_share();
// The initial thread runs each `single` block, so that the block's system calls are logged.
long begin_single_block(RuntimeHandler original, const RuntimeArguments& arguments);
long end_single_block(RuntimeHandler original, const RuntimeArguments& arguments);

template <FunctionName kName>
long wrap_barrier(RuntimeArguments arguments) {
  return is_in_outermost_region() ? run_barrier(call_original<kName>, arguments)
                                  : call_original<kName>(arguments);
}

template <FunctionName kName>
long wrap_acquire(RuntimeArguments arguments) {
  begin_critical_section();
  return call_original<kName>(arguments);
}

template <FunctionName kName>
long wrap_release(RuntimeArguments arguments) {
  const long result = call_original<kName>(arguments);
  end_critical_section();
  return result;
}

template <FunctionName kName>
long wrap_single(RuntimeArguments arguments) {
  return begin_single_block(call_original<kName>, arguments);
}

template <FunctionName kAcquire, FunctionName kRelease>
void add_lock_wrappers(RuntimeWrappers& wrappers) {
  wrappers.add_handler<kAcquire, wrap_acquire<kAcquire>>();
  wrappers.add_handler<kRelease, wrap_release<kRelease>>();
}

// ---- For the thread checks ----

// Precedes each commit and grant. Inside a region it waits for the team's other threads to reach a
// barrier. It requires a commit checkpoint if a replay could not repeat the pool's work.
void check_pool(bool is_replay);
// Records the pool's events without waiting for it. Returns whether the calling thread is in an
// ordered phase of a team.
bool check_pool_before_output();
// Whether no thread of the pool can run the program's code until the caller does.
bool is_pool_quiescent();
// `thread_id` is the kernel's identifier.
bool is_pool_thread(int thread_id);
// Precedes the creation of a thread. Returns whether it will join the pool, and a replay would
// create it in the same way.
bool record_possible_pool_thread();
// Whether the caller is in the runtime, which may be creating such threads.
bool is_starting_pool_threads();
// Whether the initial thread is inside a barrier of its team, where it may spin. Async-signal-safe.
bool is_initial_thread_in_barrier();
// Returns the argument of set_installation_error(), or null.
const char* get_installation_error();
// Follows each checkpoint, also in a restored process.
void resume_ordered_regions();

// ---- For the other calls of the program ----

// Whether the calling thread belongs to the pool.
bool is_on_pool_thread();

}  // namespace tidemark
