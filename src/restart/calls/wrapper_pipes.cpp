#include "restart/calls/wrapper_pipes.h"

#include <sys/inotify.h>

#include <algorithm>

#include "restart/calls/call.h"
#include "restart/calls/descriptor_table.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// FNV-1a does not depend on how the input is divided into reads.
constexpr uint64_t kHashBasis = 0xcbf29ce484222325;
constexpr uint64_t kHashPrime = 0x100000001b3;

constinit std::array<bool, 3> wrapper_streams{};
constinit std::array<std::atomic<bool>, 3> unlogged_transfers{};
constinit std::atomic<bool> is_watching = false;
constinit std::atomic<long> inotify_descriptor = -1;
// By stream. Two streams may be one pipe.
constinit std::array<std::atomic<long>, 3> watch_descriptors{};
constinit uint64_t input_hash = kHashBasis;
constinit std::atomic<bool> is_input_at_start = false;

uint64_t extend_hash(uint64_t hash, const std::byte* data, size_t size) {
  for (const std::byte value : std::span(data, size)) {
    hash = (hash ^ std::to_integer<uint64_t>(value)) * kHashPrime;
  }
  return hash;
}

// Returns false if no pipe needs a new watch.
bool open_inotify_descriptor() {
  if (std::ranges::count(wrapper_streams, true) == 0 || is_watching.exchange(true)) return false;
  const long descriptor = call_kernel(SYS_inotify_init1, IN_NONBLOCK | IN_CLOEXEC);
  inotify_descriptor = call_kernel(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor);
  call_kernel(SYS_close, descriptor);
  watch_descriptors[0] = watch_descriptors[1] = watch_descriptors[2] = 0;
  return true;
}

void add_pipe_watch(int descriptor, int stream) {
  if (stream < 0 || !wrapper_streams[stream]) return;
  watch_descriptors[stream] = call_kernel(SYS_inotify_add_watch, inotify_descriptor.load(),
                                          FixedMessage("/proc/self/fd/{}", descriptor).get_text(),
                                          stream == STDIN_FILENO ? IN_ACCESS : IN_MODIFY);
  // recv() causes no event.
  if (watch_descriptors[stream] < 0 || !S_ISFIFO(get_descriptor_status(descriptor).status.st_mode))
    unlogged_transfers[stream] = true;
}

void read_pipe_events() {
  const long descriptor = inotify_descriptor.exchange(-1);
  inotify_event event{};
  long result = 0;
  // Without an event or an error, the first read fails with EAGAIN.
  while (result >= 0 &&
         (result = call_kernel(SYS_read, descriptor, &event, sizeof event)) != -EAGAIN) {
    for (int stream = 0; stream < 3; ++stream) {
      if (result <= 0 || event.mask == IN_Q_OVERFLOW || event.wd == watch_descriptors[stream])
        unlogged_transfers[stream] = true;
    }
    if (result == 0) break;
  }
  call_kernel(SYS_close, descriptor);
}

}  // namespace

void start_pipe_watch(std::array<bool, 3> streams) {
  wrapper_streams = streams;
  if (!open_inotify_descriptor()) return;
  for (int stream = 0; stream < 3; ++stream) add_pipe_watch(stream, stream);
}

void restore_wrapper_pipes(std::array<bool, 3> streams) {
  // The offset and the hash would describe another source.
  if (streams[STDIN_FILENO] != wrapper_streams[STDIN_FILENO]) {
    unlogged_transfers[STDIN_FILENO] = true;
  }
  wrapper_streams = streams;
  is_input_at_start = streams[STDIN_FILENO];
}

bool is_wrapper_pipe(int stream) { return wrapper_streams[stream]; }

void watch_wrapper_pipes() {
  if (get_real_process_id() != log_state.process_id || !open_inotify_descriptor()) return;
  for_each_numeric_entry("/proc/self/fd", [](int descriptor) {
    add_pipe_watch(descriptor, get_descriptor_status(descriptor).stream);
  });
}

void finish_pipe_watch() {
  // A forked child shares the queue of events.
  if (!is_watching || get_real_process_id() != log_state.process_id) return;
  // Events would not tell a running child's transfers from those of this process.
  if (has_child_process()) std::ranges::fill(unlogged_transfers, true);
  read_pipe_events();
  is_watching = false;
}

bool take_unlogged_output() {
  bool has_output = false;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    has_output |= unlogged_transfers[stream].exchange(false) && wrapper_streams[stream];
  }
  return has_output;
}

void hash_wrapper_input(const Call& call, size_t size) {
  if (!wrapper_streams[STDIN_FILENO]) return;
  for_each_segment(call.get_segments(), size, [](const std::byte* data, size_t segment_size) {
    input_hash = extend_hash(input_hash, data, segment_size);
  });
}

void restore_input_position(int descriptor) {
  if (!is_input_at_start.exchange(false)) return;
  if (unlogged_transfers[STDIN_FILENO]) {
    fail_replay(FixedMessage(
        "its standard input is a pipe from its wrapper, whose position is unknown after a read "
        "before tdm_init_worker or by a subprocess; redirect a file instead"));
  }
  static std::array<std::byte, 65536> buffer;
  uint64_t hash = kHashBasis;
  uint64_t remaining_size = log_state.stream_offsets[STDIN_FILENO];
  while (remaining_size != 0) {
    const long size =
        call_kernel(SYS_read, descriptor, buffer.data(), std::min(buffer.size(), remaining_size));
    if (size == -EINTR) continue;
    if (size <= 0) break;
    hash = extend_hash(hash, buffer.data(), size);
    remaining_size -= size;
  }
  if (remaining_size != 0 || hash != input_hash) {
    fail_replay(FixedMessage(
        "its standard input is a pipe from its wrapper, which has not repeated its first {} bytes",
        log_state.stream_offsets[STDIN_FILENO].load()));
  }
}

}  // namespace tidemark
