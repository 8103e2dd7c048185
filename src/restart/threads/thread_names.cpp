#include "restart/threads/thread_names.h"

#include <pthread.h>

#include <cstring>

#include "interpose/redirection.h"
#include "restart/image/process_image.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// With the terminator.
constexpr size_t kMaxNameSize = 16;

// `number` is SYS_read or SYS_write. Returns its result, or a negated error number.
long transfer_name(pthread_t thread, int number, const char* name, size_t size) {
  clockid_t clock = 0;
  if (const int error = ::pthread_getcpuclockid(thread, &clock)) return -error;
  // A restored process has other thread IDs, so no checkpoint may follow the translation.
  const unsigned long signals = to_signal_bit(kSuspendSignal);
  unsigned long old_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, &old_signals, sizeof signals);
  // That clock's identifier is ~ID << 3, and a type in the low bits.
  const FixedMessage path("/proc/self/task/{}/comm", translate_thread_id(~(clock >> 3)));
  const long descriptor = call_kernel(SYS_openat, AT_FDCWD, path.get_text(), O_RDWR | O_CLOEXEC);
  const long result = descriptor < 0 ? descriptor : call_kernel(number, descriptor, name, size);
  if (descriptor >= 0) call_kernel(SYS_close, descriptor);
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &old_signals, nullptr, sizeof old_signals);
  return result;
}

int wrap_set_name(pthread_t thread, const char* name) {
  const size_t size = std::strlen(name);
  if (thread == ::pthread_self() || size >= kMaxNameSize) return ::pthread_setname_np(thread, name);
  return static_cast<int>(-std::min(transfer_name(thread, SYS_write, name, size), 0L));
}

int wrap_get_name(pthread_t thread, char* name, size_t capacity) {
  if (thread == ::pthread_self() || capacity < kMaxNameSize)
    return ::pthread_getname_np(thread, name, capacity);
  const long size = transfer_name(thread, SYS_read, name, kMaxNameSize);
  if (size < 0) return static_cast<int>(-size);
  // The kernel appends a newline.
  name[std::max(size - 1, 0L)] = '\0';
  return 0;
}

}  // namespace

void redirect_thread_name_functions() {
  redirect_functions(
      {{"pthread_setname_np", wrap_set_name}, {"pthread_getname_np", wrap_get_name}});
}

}  // namespace tidemark
