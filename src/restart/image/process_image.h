// Saves the private state of a process by value, and restores it in another process.
//
// An image has the private memory (library text too), the program's threads, signal actions,
// pending signals, timers, limits, the umask and the program break. It has no descriptor, seccomp
// filter, LibraryThread or Mapping (see isolate_library_resources()). A restore opens no file of
// the program.
//
// Except where noted, only the initial thread calls these functions. Between suspend_threads() and
// resume_threads() it must not call malloc() or throw: a suspended thread may hold the C library's
// locks. libtidemark's operator new is safe.
#pragma once

#include <chrono>
#include <csignal>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/posix.h"
#include "restart/image/image_format.h"

namespace tidemark {

// Of RLIMIT_NOFILE.
constexpr uint64_t kMinDescriptorLimit = 1024;

// Must remain unblocked in the program's threads, except for short times.
constexpr int kSuspendSignal = 63;

// Images omit the POSIX timers that have this value in sigev_value.sival_ptr.
constexpr uintptr_t kLibraryTimerValue = 0x746964656d61726b;
inline bool is_library_timer_signal(const siginfo_t& info) {
  return info.si_code < 0 &&
         reinterpret_cast<uintptr_t>(info.si_value.sival_ptr) == kLibraryTimerValue;
}

// Returns which sanitizer, debugger or similar tool excludes an image.
std::optional<std::string> find_instrumentation();
// Call it once, before the first Mapping or FileDescriptor. Returns the reason why this process can
// have no image (architecture, sanitizer, kernel, ulimit -n). Otherwise it calls
// isolate_library_resources().
[[nodiscard]] std::optional<std::string> prepare_images();

// The handler of kSuspendSignal. Install it with SA_SIGINFO | SA_RESTART and a full sa_mask, and
// without SA_ONSTACK. Returns false if the signal is not from this module, but the program's own.
bool handle_suspend_signal(const siginfo_t& info, void* context);

// Suspends all threads but the caller and the LibraryThreads. Otherwise returns the reason, with
// all threads running.
[[nodiscard]] std::optional<std::string> suspend_threads(std::chrono::milliseconds timeout);
void resume_threads();

// The number of threads that the last suspend_threads() suspended.
size_t get_suspended_thread_count();
// The kernel's identifiers of those threads, while they are suspended.
std::vector<int> list_suspended_thread_ids();

// The number of times that suspend_threads() has interrupted the calling thread, which makes some
// system calls fail with EINTR. Async-signal-safe, for any thread.
unsigned get_interruption_count();

struct SaveResult {
  enum class Kind { saved, restored, failed };
  Kind kind = Kind::failed;
  // If saved: the number of bytes written, and the size of the pages that an increment omits.
  uint64_t size_bytes = 0;
  uint64_t unchanged_size_bytes = 0;
  // If restored: the argument of restore_image(). If failed: the reason.
  std::string message;
};

// Writes an image to `descriptor` (a file, pipe or blocking socket) with write(), without the
// addresses in `shared_range`. Requires suspended threads. Returns a second time in each process
// that restores the image, where the threads are suspended too.
[[nodiscard]] SaveResult save_image(int descriptor, AddressRange shared_range,
                                    const ImageOptions& options = {});

// Returns about the size that an image would have now, or 0 if that is unknown. Async-signal-safe,
// for any thread.
uint64_t measure_image(AddressRange shared_range);

// All later images of this process, and of those that restore them, have `label`.
void set_image_label(uint64_t label);
// Returns the label of the image at offset 0 of `descriptor`, or nothing if there is no image.
std::optional<uint64_t> read_image_label(int descriptor);

// Replaces this process with the image at `offset` of the regular or memory file `descriptor`, or
// with its last increment before `end_offset`. Other data may follow. All descriptors remain open,
// and all mappings disappear.
// The process must have one thread (see count_threads()), no POSIX timer and no call filter.
// Throws std::runtime_error, with the process unchanged, if the image is corrupt or this processor
// is incompatible. With `external`, it maps that data instead of copying it, and verifies no
// checksum.
[[noreturn]] void restore_image(int descriptor, uint64_t offset, std::string_view message,
                                uint64_t end_offset = 0,
                                const std::optional<ExternalData>& external = std::nullopt);

// Throws std::runtime_error if `first_bytes` begin with an image that this processor cannot run.
// Any process may call it.
void check_image_processor(std::span<const std::byte> first_bytes);

// Of the saved process. A restore does not enter it, because it may not exist on this machine.
const char* get_saved_working_directory();

// A restored timer continues with its remaining time at the save. This gives the real-time timers
// their original deadlines. Call it once per restore. Async-signal-safe.
void restore_timer_deadlines();

size_t count_threads();

// The C library keeps the identifiers that threads had at their creation, because mutexes store
// them. Returns the kernel's identifier of that thread; the process's for the original process
// identifier; otherwise `thread_id`. Async-signal-safe, for any thread.
int translate_thread_id(int thread_id);

struct ProcessorTimes {
  int64_t total_ns = 0;
  // As from getrusage().
  int64_t user_us = 0;
  int64_t system_us = 0;
};
// Returns the processor times that a restored thread has had in earlier processes, or zeros for any
// other thread. `thread_id` is the kernel's identifier. Async-signal-safe, for any thread.
ProcessorTimes get_earlier_times(int thread_id);

}  // namespace tidemark
