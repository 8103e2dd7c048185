// The source of rank 0's standard input.
//
// Rank 0 may restart on any node, and then reads its input again from the start. Every node
// therefore receives the first kReplicatedInputSize bytes, and needs no other machine to repeat
// them. The node of rank 0 requests the rest chunk by chunk, as the rank consumes it.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "common/fields.h"

namespace tidemark {

inline constexpr uint64_t kReplicatedInputSize = uint64_t{256} << 10;

struct InputChunk {
  uint64_t offset = 0;
  // The bytes are empty at the end of the input.
  std::string bytes;
  // If not empty, this says why the bytes at `offset` are unavailable.
  std::string error;
  TIDEMARK_FIELDS(offset, bytes, error)
};

// The first `size_bytes` of an input.
struct InputExtent {
  uint64_t size_bytes = 0;
  // It is 0 while it is unknown.
  uint64_t hash = 0;
  // The input ends at `size_bytes`.
  bool has_ended = false;
};

// Works like a blocking read(). On a terminal it also waits until this process is in the
// foreground.
ssize_t read_input(int descriptor, std::span<char> buffer);

// Reads a descriptor on a thread of its own, because neither a regular file nor a descriptor that
// other processes share allows asynchronous reads. A second thread repeats earlier bytes, also
// while a read blocks. Handlers run on those threads, one at a time.
class InputReader {
 public:
  using Handler = std::function<void(InputChunk)>;

  // Passes the replicated part of the input to `on_chunk` as it arrives. Keeps the last
  // `retained_size` bytes of a pipe.
  InputReader(int descriptor, size_t retained_size, Handler on_chunk);
  InputReader(const InputReader&) = delete;
  // No handler runs after the destructor, which does not wait for a blocked read.
  ~InputReader();

  // Consumes a pipe up to `end_offset`. A source that broadcasts the input, such as srun,
  // stalls for all its readers if one of them does not read.
  void consume_pipe(uint64_t end_offset);

  // Another reader of the same source waits for the byte at `offset`. If this one could be the
  // cause, it consumes beyond that, and doubles its retained size so that it loses none of the
  // retained bytes before. A reader that still has the whole input does so only once the calls have
  // repeated one `offset` for `discard_delay`. The first time, it keeps the whole input until a
  // call has another `offset`, and for good if the calls continue although it has consumed more.
  void unblock_source(uint64_t offset, std::chrono::milliseconds discard_delay);

  // Returns all of a regular file, whose hash the first call starts to compute. For a pipe, returns
  // the bytes that have been read, up to kReplicatedInputSize + `retained_size`.
  InputExtent get_extent();
  // Passes the InputExtent::hash of the first `size_bytes`, or 0 if they are unavailable. For a
  // pipe, the answer waits until consume_pipe() has read them.
  void request_hash(uint64_t size_bytes, std::function<void(uint64_t hash)> on_hash);

  // A pipe can repeat only its retained bytes. Any thread may call this.
  void request_chunk(uint64_t offset, Handler on_chunk);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace tidemark
