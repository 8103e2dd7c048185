// The standard streams that are pipes of a wrapper, as in `zcat input.gz | ./solver | grep x`. The
// call log sees no transfer that precedes it or that a subprocess makes, so inotify reports those.
#pragma once

#include <cstddef>

namespace tidemark {

class Call;

// Whether the standard stream `stream` was such a pipe when this process started.
bool is_wrapper_pipe(int stream);
// Precedes the creation of a process. Thread-safe, like the following functions.
void watch_wrapper_pipes();
// Precedes each live transfer on one of the pipes, and each checkpoint.
void finish_pipe_watch();
// Returns whether a watch since the last call could not exclude a write to one of the pipes.
bool take_unlogged_output();

// Follows a call that has read `size` bytes of the standard input.
void hash_wrapper_input(const Call& call, size_t size);
// Precedes a live read of the standard input. In a restored process it discards the bytes of the
// wrapper's new pipe that the rank has read already, and fails the replay if they differ.
void restore_input_position(int descriptor);

}  // namespace tidemark
