// A call of the C library that interposers.cpp has intercepted, and its arguments.
#pragma once

#include <fcntl.h>

#include <cerrno>
#include <cstdio>

namespace tidemark {

// The index of an argument that a function does not have.
inline constexpr int kNone = -1;

// All interposed functions take at most six integers or pointers, and return one.
struct LibraryCall {
  long (*function)(...);
  long arguments[6];

  long execute_call() const {
    return function(arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                    arguments[5]);
  }
  const char* get_text(int index) const { return reinterpret_cast<const char*>(arguments[index]); }
};

struct DescriptorPath {
  explicit DescriptorPath(long descriptor) {
    std::snprintf(text, sizeof text, "/proc/self/fd/%d", static_cast<int>(descriptor));
  }

  char text[32];
};

struct PathArgument {
  PathArgument(const LibraryCall& call, int path_index, int directory_index = kNone)
      : directory(directory_index == kNone ? AT_FDCWD : call.arguments[directory_index]),
        text(call.get_text(path_index)) {}
  PathArgument(int descriptor, const char* name) : directory(descriptor), text(name) {}
  explicit PathArgument(const DescriptorPath& path) : text(path.text) {}

  long directory = AT_FDCWD;
  const char* text;
};

inline long fail_call(int error) {
  errno = error;
  return -1;
}

}  // namespace tidemark
