// Readers of /proc that allocate nothing and take no lock of the C library.
#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <array>
#include <charconv>
#include <cstring>
#include <string_view>
#include <utility>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// A read-only descriptor for the duration of one function. The call filter does not see it.
class RawFile {
 public:
  explicit RawFile(const char* path)
      : descriptor_(call_kernel(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC)) {}
  RawFile(const RawFile&) = delete;
  RawFile& operator=(const RawFile&) = delete;
  ~RawFile() {
    if (is_open()) call_kernel(SYS_close, descriptor_);
  }

  bool is_open() const { return descriptor_ >= 0; }
  long get() const { return descriptor_; }

 private:
  long descriptor_;
};

// Removes the first word, and the separator after it, from `text`, and returns it.
inline std::string_view take_word(std::string_view& text, std::string_view separators = " \t") {
  text.remove_prefix(std::min(text.find_first_not_of(separators), text.size()));
  const std::string_view word = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

// Returns 0 if `word` does not begin with a number.
template <class Integer = unsigned long>
Integer parse_integer(std::string_view word, int base = 10) {
  Integer value = 0;
  std::from_chars(word.data(), word.data() + word.size(), value, base);
  return value;
}

// Calls `visit` with each line, without its newline. It skips a line of over 8,191 bytes, such as
// "Groups:" of a user with many groups. Returns false after that, or if the file is unreadable.
template <class Visitor>
bool for_each_line(const char* path, Visitor&& visit) {
  const RawFile file(path);
  std::array<char, 8192> buffer;
  bool is_in_long_line = false;
  bool has_long_line = false;
  for (size_t size = 0;;) {
    const long count = call_kernel(SYS_read, file.get(), &buffer[size], buffer.size() - size);
    if (count <= 0) return count == 0 && !has_long_line;
    std::string_view text(buffer.data(), size + count);
    for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos;) {
      if (!std::exchange(is_in_long_line, false)) visit(text.substr(0, end));
      text.remove_prefix(end + 1);
    }
    if (text.size() == buffer.size()) {
      is_in_long_line = has_long_line = true;
      text.remove_prefix(text.size());
    }
    size = text.size();
    std::memmove(buffer.data(), text.data(), size);
  }
}

// Calls `visit` with the name and the d_type of each entry of a directory. Returns false if that is
// unreadable.
template <class Visitor>
bool for_each_typed_entry(const char* path, Visitor&& visit) {
  const RawFile directory(path);
  alignas(dirent64) std::array<char, 4096> buffer;
  while (true) {
    const long size = call_kernel(SYS_getdents64, directory.get(), buffer.data(), buffer.size());
    if (size <= 0) return size == 0;
    for (long offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      visit(entry->d_name, entry->d_type);
      offset += entry->d_reclen;
    }
  }
}

// Likewise with the name alone.
template <class Visitor>
bool for_each_entry(const char* path, Visitor&& visit) {
  return for_each_typed_entry(path, [&](const char* name, unsigned char) { visit(name); });
}

// Likewise with the number of each entry of a directory such as /proc/self/task.
template <class Visitor>
bool for_each_numeric_entry(const char* path, Visitor&& visit) {
  return for_each_entry(path, [&](const char* name) {
    if (name[0] != '.') visit(parse_integer<int>(name));
  });
}

// The number after `key`, such as "TracerPid:", in /proc/self/status, or 0.
inline unsigned long read_status_field(std::string_view key, int base) {
  unsigned long value = 0;
  for_each_line("/proc/thread-self/status", [&](std::string_view line) {
    if (take_word(line) == key) value = parse_integer(take_word(line), base);
  });
  return value;
}

}  // namespace tidemark
