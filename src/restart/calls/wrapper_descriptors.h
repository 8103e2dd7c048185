// The descriptors that a restored process has inherited from a wrapper that has run again.
#pragma once

namespace tidemark {

// Fails the replay if `path`, such as /dev/fd/63, names a placeholder. It would open /dev/null.
// An open for writing counts as a use of the named descriptor, whose next reader would lack the
// bytes.
void check_descriptor_path(const char* path, long open_flags);
// If `descriptor` is open on a file to which the wrapper has redirected a standard stream, gives it
// that open file description. The wrapper's later commands then continue at the program's offset.
void share_stream_description(int descriptor);

}  // namespace tidemark
