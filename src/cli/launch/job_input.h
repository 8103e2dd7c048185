#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "stdio/input_reader.h"

namespace tidemark {

// The launcher's standard input, which each attempt of a job gets from its first byte. Handlers run
// on other threads.
class JobInput {
 public:
  // Passes the replicated part to `on_chunk`. The first call starts to read; see InputReader.
  void begin_attempt(size_t retained_size, InputReader::Handler on_chunk);
  void request_chunk(uint64_t offset, InputReader::Handler on_chunk);
  // No handler of the attempt runs after this call.
  void end_attempt();

 private:
  std::mutex mutex_;
  uint64_t attempt_count_ = 0;
  InputReader::Handler on_replicated_chunk_;
  std::vector<InputChunk> replicated_chunks_;
  std::optional<InputReader> reader_;
};

}  // namespace tidemark
