// The kernel does not raise SIGSEGV for a protected page but fails with EFAULT, so I/O on shared
// memory goes through local buffers. docs/reference/system-calls.md states the semantics.
#pragma once

#include <fcntl.h>

#include <cstddef>
#include <cstdint>

namespace tidemark {

// Redirects the C library's I/O and mapping functions; see redirect_functions(). Call once, with
// the start of the shared address range. Throws std::system_error.
void interpose_system_calls(uint64_t base_address);

// `observer` precedes each output of `size` bytes at `address`, if that address is shared. It must
// preserve errno.
using OutputObserver = void (*)(const void* address, size_t size);
void set_output_observer(OutputObserver observer);

enum class SetupPathUse {
  file,             // The call opens the file to which its path resolves, for writing.
  new_file,         // Likewise, and it discards that file's contents, or has created it.
  attributes,       // It changes the size or another attribute of that file.
  directory_entry,  // It changes the last name of its path, or the link of that name.
  new_directory,
  input,  // It opens its path only for reading.
};
// `path` is relative to the descriptor `directory`, which may be AT_FDCWD. It must preserve errno.
using PathObserver = void (*)(int directory, const char* path, SetupPathUse use);
// `observer`, unless it is null, follows each successful call of a function of the C library that
// creates, changes or removes a path, or opens a file. It may precede
// interpose_system_calls(), and has the same requirements.
void set_path_observer(PathObserver observer);

// Whether open() with `flags` allows a change of a file that has a name.
inline bool is_modifying_open(int flags) {
  return (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != 0 && (flags & O_TMPFILE) != O_TMPFILE;
}

}  // namespace tidemark
