#include "worker/restart/replay_records.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "restart/log/record_memory.h"

namespace tidemark {
namespace {

// A restore has two copies of the records for a moment.
constexpr uint64_t kMemoryLimitDivisor = 16;

}  // namespace

Mapping map_replay_records(const WorkerChannel& channel, size_t size_bytes) {
  if (size_bytes <= channel.get_settings().memory_limit_bytes / kMemoryLimitDivisor)
    return map_anonymous_memory(size_bytes);
  const FileDescriptor file = channel.create_checkpoint_file();
  // A store into a hole would raise SIGBUS on a full disk.
  if (const int error = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size_bytes))) {
    throw std::system_error(error, std::generic_category(),
                            fmt::format("cannot store {} bytes of logged system calls in {}",
                                        size_bytes, channel.get_settings().restart.directory));
  }
  return {size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get()};
}

}  // namespace tidemark
