#include "cli/launch/async_stream.h"

#include <sys/socket.h>

#include <array>
#include <asio/posix/stream_descriptor.hpp>
#include <deque>

namespace tidemark {

struct AsyncStream::State : std::enable_shared_from_this<State> {
  using Descriptor = asio::posix::stream_descriptor;

  State(asio::io_context& io_context, FileDescriptor descriptor, DataHandler handler)
      : stream(io_context, descriptor.release()), on_data(std::move(handler)) {
    stream.non_blocking(true);
  }

  void await_input() {
    if (!on_data || is_paused || std::exchange(is_awaiting_input, true)) return;
    stream.async_wait(Descriptor::wait_read, [weak_state = weak_from_this()](std::error_code) {
      const std::shared_ptr<State> state = weak_state.lock();
      if (!state) return;
      state->is_awaiting_input = false;
      if (!state->is_paused) state->read_chunk();
      state->await_input();
    });
  }

  size_t read_chunk() {
    if (!on_data) return 0;
    std::array<char, 65536> buffer;
    asio::error_code error;
    const size_t size = stream.read_some(asio::buffer(buffer), error);
    if (size != 0) {
      on_data({buffer.data(), size});
    } else if (error != asio::error::would_block) {
      std::exchange(on_data, {})({});
    }
    return size;
  }

  void write_queue() {
    asio::error_code error;
    while (!queue.empty() && !error) {
      const size_t size = stream.write_some(asio::buffer(queue.front()), error);
      queued_size -= size;
      if (queue.front().erase(0, size).empty()) queue.pop_front();
    }
    if (error != asio::error::would_block) {
      queue.clear();
      queued_size = 0;
      return;
    }
    stream.async_wait(Descriptor::wait_write, [weak_state = weak_from_this()](std::error_code) {
      if (const std::shared_ptr<State> state = weak_state.lock()) state->write_queue();
    });
  }

  Descriptor stream;
  // The handler is empty after the end of the stream.
  DataHandler on_data;
  bool is_paused = false;
  bool is_awaiting_input = false;
  std::deque<std::string> queue;
  size_t queued_size = 0;
};

AsyncStream::AsyncStream(asio::io_context& io_context, FileDescriptor descriptor,
                         DataHandler on_data)
    : state_(std::make_shared<State>(io_context, std::move(descriptor), std::move(on_data))) {
  state_->await_input();
}

void AsyncStream::set_reading_paused(bool is_paused) {
  state_->is_paused = is_paused;
  state_->await_input();
}

void AsyncStream::drain_input() {
  // Reading to the end would never finish if a daemon has inherited the other end.
  State::Descriptor::bytes_readable command;
  state_->stream.io_control(command);
  for (size_t drained_size = 0; drained_size < command.get();) {
    const size_t size = state_->read_chunk();
    if (size == 0) return;
    drained_size += size;
  }
}

void AsyncStream::write_bytes(std::string_view bytes) {
  state_->queue.emplace_back(bytes);
  state_->queued_size += bytes.size();
  if (state_->queue.size() == 1) state_->write_queue();
}

size_t AsyncStream::get_queued_size() const { return state_->queued_size; }

int AsyncStream::get_descriptor() const { return state_->stream.native_handle(); }

void AsyncStream::shut_down_output() { ::shutdown(get_descriptor(), SHUT_WR); }

}  // namespace tidemark
