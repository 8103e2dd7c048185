#include "stdio/input_pipe.h"

#include <fmt/format.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>

namespace tidemark {

void InputCache::add_chunk(InputChunk chunk) {
  const std::scoped_lock lock(mutex_);
  if (chunk.offset < kReplicatedInputSize && !chunk.bytes.empty()) {
    replicated_bytes_ += chunk.bytes;
  } else {
    if (requested_offset_ == chunk.offset) requested_offset_.reset();
    last_chunk_ = std::move(chunk);
  }
  if (on_chunk_) on_chunk_();
}

std::optional<InputChunk> InputCache::find_chunk(uint64_t offset) {
  std::unique_lock lock(mutex_);
  if (offset < replicated_bytes_.size())
    return InputChunk{offset, replicated_bytes_.substr(offset)};
  if (last_chunk_ && last_chunk_->offset == offset) return last_chunk_;
  if (offset >= kReplicatedInputSize && std::exchange(requested_offset_, offset) != offset) {
    lock.unlock();
    request_chunk_(offset);
  }
  return std::nullopt;
}

void InputCache::set_listener(std::function<void()> on_chunk) {
  const std::scoped_lock lock(mutex_);
  on_chunk_ = std::move(on_chunk);
}

struct InputPipeWriter::State : std::enable_shared_from_this<State> {
  State(asio::io_context& io_context, InputCache& input_cache, FileDescriptor write_end)
      : cache(input_cache), pipe(io_context, write_end.release()) {}

  void write_next_chunk() {
    if (current_chunk || !pipe.is_open()) return;
    current_chunk = cache.find_chunk(offset);
    if (!current_chunk) return;
    if (!current_chunk->error.empty()) {
      return on_error(fmt::format("the standard input of rank 0 is unavailable after {} bytes: {}",
                                  offset, current_chunk->error));
    }
    if (current_chunk->bytes.empty()) return pipe.close();
    asio::async_write(pipe, asio::buffer(current_chunk->bytes),
                      [state = shared_from_this()](std::error_code error, size_t size) {
                        if (error) return;
                        state->offset += size;
                        state->current_chunk.reset();
                        state->write_next_chunk();
                      });
  }

  InputCache& cache;
  asio::posix::stream_descriptor pipe;
  std::function<void(const std::string&)> on_error;
  uint64_t offset = 0;
  // The chunk stays set after the end of the input, and after an error.
  std::optional<InputChunk> current_chunk;
};

InputPipeWriter::InputPipeWriter(asio::io_context& io_context, InputCache& cache,
                                 FileDescriptor pipe,
                                 std::function<void(const std::string&)> on_error)
    : state_(std::make_shared<State>(io_context, cache, std::move(pipe))) {
  state_->on_error = std::move(on_error);
  const auto schedule_write = [&io_context, state = state_] {
    asio::post(io_context, [state] { state->write_next_chunk(); });
  };
  cache.set_listener(schedule_write);
  schedule_write();
}

InputPipeWriter::~InputPipeWriter() {
  state_->cache.set_listener({});
  asio::error_code ignored_error;
  state_->pipe.close(ignored_error);
}

}  // namespace tidemark
