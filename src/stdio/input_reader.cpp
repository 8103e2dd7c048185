#include "stdio/input_reader.h"

#include <poll.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <mutex>
#include <thread>

namespace tidemark {

ssize_t read_input(int descriptor, std::span<char> buffer) {
  // With SIGTTIN blocked, a read in the background fails with EIO and stops no process.
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTTIN);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  for (;;) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor, buffer.data(), buffer.size()));
    if (size >= 0) return size;
    const int error = errno;
    if (error == EAGAIN) {
      pollfd readable{descriptor, POLLIN, 0};
      ::poll(&readable, 1, -1);
    } else if (error == EIO && ::isatty(descriptor) != 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    } else {
      errno = error;
      return -1;
    }
  }
}

struct InputReader::State {
  explicit State(int input_descriptor)
      : descriptor(input_descriptor), start_position(::lseek(descriptor, 0, SEEK_CUR)) {}

  InputChunk read_chunk(uint64_t offset, size_t max_size) {
    const bool is_seekable = start_position >= 0 && ::isatty(descriptor) == 0;
    if (offset != read_size && !is_seekable) {
      return {offset, {}, "the rank has restarted, and a pipe cannot be read again; use a file"};
    }
    std::string bytes(max_size, '\0');
    const ssize_t size = offset == read_size ? read_input(descriptor, bytes)
                                             : ::pread(descriptor, bytes.data(), bytes.size(),
                                                       start_position + static_cast<off_t>(offset));
    // A hangup, and the write-only descriptor that nohup provides, are the end of the input.
    if (size < 0 && is_seekable && errno != EBADF) {
      return {offset, {}, std::generic_category().message(errno)};
    }
    bytes.resize(std::max<ssize_t>(size, 0));
    if (offset == read_size) {
      read_size += bytes.size();
    } else if (offset + bytes.size() > read_size) {
      bytes.resize(read_size - offset);
    }
    bytes.shrink_to_fit();
    return {offset, std::move(bytes)};
  }

  // Returns false if the InputReader has been destroyed.
  bool deliver_chunk(const Handler& on_chunk, InputChunk chunk) {
    const std::scoped_lock lock(mutex);
    if (!tasks.stopped()) on_chunk(std::move(chunk));
    return !tasks.stopped();
  }

  void read_replicated_part(const Handler& on_chunk) {
    while (read_size < kReplicatedInputSize) {
      const InputChunk chunk = read_chunk(read_size, kReplicatedInputSize - read_size);
      if (!deliver_chunk(on_chunk, chunk) || chunk.bytes.empty()) return;
    }
  }

  // Requests take turns with the chunks, so that they are answered.
  void discard_chunk() {
    if (read_chunk(read_size, kReplicatedInputSize).bytes.empty()) return;
    asio::post(tasks, [this] { discard_chunk(); });
  }

  const int descriptor;
  // The position is negative for a pipe or a socket.
  const off_t start_position;
  uint64_t read_size = 0;
  // The mutex orders the calls of handlers with the destructor.
  std::mutex mutex;
  asio::io_context tasks{1};
};

InputReader::InputReader(int descriptor, Handler on_chunk)
    : state_(std::make_shared<State>(descriptor)) {
  std::thread([state = state_, on_chunk = std::move(on_chunk)] {
    const auto work = asio::make_work_guard(state->tasks);
    state->read_replicated_part(on_chunk);
    state->tasks.run();
  }).detach();
}

InputReader::~InputReader() {
  const std::scoped_lock lock(state_->mutex);
  state_->tasks.stop();
}

void InputReader::discard_remainder() {
  if (state_->start_position >= 0) return;
  asio::post(state_->tasks, [state = state_.get()] { state->discard_chunk(); });
}

void InputReader::request_chunk(uint64_t offset, Handler on_chunk) {
  asio::post(state_->tasks, [state = state_.get(), offset, on_chunk = std::move(on_chunk)] {
    state->deliver_chunk(on_chunk, state->read_chunk(offset, kReplicatedInputSize));
  });
}

}  // namespace tidemark
