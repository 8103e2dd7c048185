// The harness buffers 1 MiB of records, so an interval logs at most 16 MiB of file contents.
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "restart_calls/program/scenarios.h"

namespace tidemark::test {
namespace {

// Reads ../input.bin in parts of `part_size` bytes, with each kind of call in turn, and writes a
// line after every `line_interval` parts.
void hash_input(size_t part_size, int line_interval) {
  take_checkpoint();
  std::ofstream result("result.txt");
  const int input = ::open("../input.bin", O_RDONLY);
  std::string part(part_size, '\0');
  const std::array<iovec, 2> segments{{{part.data(), 1}, {&part[1], part_size - 1}}};
  size_t hash = 0;
  for (int index = 1;; ++index) {
    const ssize_t size = index % 3 == 0   ? ::read(input, part.data(), part_size)
                         : index % 3 == 1 ? ::readv(input, segments.data(), segments.size())
                                          : ::pread(input, part.data(), part_size, index);
    REQUIRE(size >= 0);
    if (size == 0) break;
    hash = 31 * hash + std::hash<std::string_view>()({part.data(), static_cast<size_t>(size)});
    if (index % line_interval == 0) result << hash << std::endl;
  }
  ::close(input);
  result << hash << std::endl;
}

}  // namespace

Scenarios get_large_read_scenarios() {
  return {{"read_beyond_buffer", [] { hash_input(300'000, 20); }},
          {"read_between_outputs", [] { hash_input(300'000, 3); }},
          {"read_in_large_calls", [] { hash_input(3'000'000, 2); }},
          {"read_in_small_calls", [] { hash_input(400, 20'000); }}};
}

}  // namespace tidemark::test
