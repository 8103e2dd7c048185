// Shows the values of the program's output to an observer, wherever in memory they are.
#pragma once

#include <atomic>
#include <cstddef>
#include <span>

namespace tidemark {

// The functions run on any thread, perhaps in a signal handler or a child, and preserve errno.
struct ValueObserver {
  // The data of one call. `item_size` is that of fwrite(), and otherwise 1.
  void (*observe_bytes)(std::span<const std::byte> bytes, size_t item_size);
  // Real numbers of 4 or 8 bytes that `function` got, before it converts or compresses them.
  void (*observe_numbers)(const char* function, std::span<const std::byte> numbers,
                          size_t number_size);
  // Follows each attempt to open a file for writing, by when the library that writes it is loaded.
  void (*observe_output_file)();
};

// Once it is set, it never changes.
inline std::atomic<const ValueObserver*> value_observer = nullptr;

inline void report_bytes(const void* bytes, size_t size, size_t item_size = 1) {
  if (const ValueObserver* observer = value_observer)
    observer->observe_bytes({static_cast<const std::byte*>(bytes), size}, item_size);
}

// Ignores other numbers than those of 4 or 8 bytes.
inline void report_numbers(const char* function, const void* numbers, size_t count,
                           size_t number_size) {
  const ValueObserver* observer = value_observer;
  if (observer == nullptr || numbers == nullptr || (number_size != 4 && number_size != 8)) return;
  observer->observe_numbers(function, {static_cast<const std::byte*>(numbers), count * number_size},
                            number_size);
}

inline void report_output_file() {
  if (const ValueObserver* observer = value_observer) observer->observe_output_file();
}

// Makes the output functions of libgfortran, HDF5 and NetCDF call report_numbers(), and the
// compressors of zlib, bzip2 and xz report_bytes(), in the libraries that have been loaded since
// the last call. One thread at a time calls it. Throws std::system_error.
void redirect_number_writers();

}  // namespace tidemark
