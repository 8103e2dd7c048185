#include "stdio/input_pipe.h"

#include <fmt/format.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>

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

std::optional<uint64_t> InputCache::poll_stalled_offset() {
  const std::scoped_lock lock(mutex_);
  const bool is_stalled = std::exchange(polled_offset_, requested_offset_) == requested_offset_;
  return is_stalled && unblock_source_ ? requested_offset_ : std::nullopt;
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
    write_chunk();
  }

  // `offset` is exact between the handlers of the event loop, which asio::async_write would not
  // allow.
  void write_chunk() {
    pipe.async_wait(asio::posix::descriptor_base::wait_write,
                    [state = shared_from_this()](std::error_code wait_error) {
                      if (wait_error || !state->pipe.is_open()) return;
                      std::string& bytes = state->current_chunk->bytes;
                      asio::error_code error;
                      const size_t size = state->pipe.write_some(asio::buffer(bytes), error);
                      if (error && error != asio::error::would_block) return;
                      state->offset += size;
                      bytes.erase(0, size);
                      if (!bytes.empty()) return state->write_chunk();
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
                                 std::function<void(const std::string&)> on_error, uint64_t offset)
    : state_(std::make_shared<State>(io_context, cache, std::move(pipe))) {
  state_->on_error = std::move(on_error);
  state_->offset = offset;
  state_->pipe.non_blocking(true);
  const auto schedule_write = [&io_context, state = state_] {
    asio::post(io_context, [state] { state->write_next_chunk(); });
  };
  cache.set_listener(schedule_write);
  schedule_write();
}

uint64_t InputPipeWriter::get_offset() const { return state_->offset; }

InputPipeWriter::~InputPipeWriter() {
  state_->cache.set_listener({});
  asio::error_code ignored_error;
  state_->pipe.close(ignored_error);
}

}  // namespace tidemark
