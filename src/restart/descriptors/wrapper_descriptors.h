// The descriptors that the first process has inherited from its wrapper.
#pragma once

namespace tidemark {

// Fails the replay if `path`, such as /dev/fd/63, names a placeholder. It would open /dev/null.
// An open for writing counts as a use of the named descriptor, whose next reader would lack the
// bytes.
void check_descriptor_path(const char* path, long open_flags);

}  // namespace tidemark
