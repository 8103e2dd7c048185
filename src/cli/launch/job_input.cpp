#include "cli/launch/job_input.h"

#include <unistd.h>

namespace tidemark {

void JobInput::begin_attempt(size_t retained_size, InputReader::Handler on_chunk) {
  const std::scoped_lock lock(mutex_);
  on_replicated_chunk_ = std::move(on_chunk);
  for (const InputChunk& chunk : replicated_chunks_) on_replicated_chunk_(chunk);
  if (reader_) return;
  reader_.emplace(STDIN_FILENO, retained_size, [this](const InputChunk& chunk) {
    const std::scoped_lock chunk_lock(mutex_);
    replicated_chunks_.push_back(chunk);
    if (on_replicated_chunk_) on_replicated_chunk_(chunk);
  });
}

void JobInput::request_chunk(uint64_t offset, InputReader::Handler on_chunk) {
  reader_.value().request_chunk(offset, [this, attempt_count = attempt_count_,
                                         on_chunk = std::move(on_chunk)](InputChunk chunk) {
    const std::scoped_lock lock(mutex_);
    if (attempt_count == attempt_count_) on_chunk(std::move(chunk));
  });
}

void JobInput::end_attempt() {
  const std::scoped_lock lock(mutex_);
  ++attempt_count_;
  on_replicated_chunk_ = {};
}

}  // namespace tidemark
