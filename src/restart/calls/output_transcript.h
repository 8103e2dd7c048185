// A copy of all that the program has written to a filter of its wrapper, as in `./solver | grep x`.
// A filter's buffers, state and files depend on all of its input, so a restored process gives the
// new filter that input again. Images contain the transcript.
#pragma once

#include <cstddef>

namespace tidemark {

class Call;

// Starts the transcript if the standard output is a pipe to a filter.
void start_output_transcript();
// Follows a call that has transferred `size` bytes on the standard stream `stream`. Thread-safe.
void extend_output_transcript(const Call& call, int stream, size_t size);
// Precedes a checkpoint, and abandons the transcript if a subprocess has written to a filter.
void check_subprocess_output();

}  // namespace tidemark
