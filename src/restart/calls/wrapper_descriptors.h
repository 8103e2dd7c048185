// The descriptors that a restored process has inherited from a wrapper that has run again.
#pragma once

#include <vector>

namespace tidemark {

// Fails the replay if `path`, such as /dev/fd/63, names a placeholder. It would open /dev/null.
// An open for writing counts as a use of the named descriptor, whose next reader would lack the
// bytes.
void check_descriptor_path(const char* path, long open_flags);
// If `descriptor` is open on a file to which the wrapper has redirected a standard stream, gives it
// that open file description. The wrapper's later commands then continue at the program's offset.
void share_stream_description(int descriptor);

// Keeps the inherited open file descriptions that hold a lock, as that of flock(1) does, while a
// restore replaces the descriptors. A new description would wait for the wrapper's lock.
class WrapperLocks {
 public:
  WrapperLocks();
  WrapperLocks(const WrapperLocks&) = delete;
  ~WrapperLocks();

  // Gives `descriptor` an unclaimed description of the same file with the same flags, if one
  // exists.
  void share_description(int descriptor);

 private:
  std::vector<int> descriptor_copies_;
};

}  // namespace tidemark
