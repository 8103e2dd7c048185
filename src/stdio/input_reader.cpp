#include "stdio/input_reader.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "common/checksum.h"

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
  State(int input_descriptor, size_t retained_size)
      : descriptor(input_descriptor),
        start_position(::lseek(descriptor, 0, SEEK_CUR)),
        base_retained_size(retained_size) {}

  bool is_seekable() const { return start_position >= 0 && ::isatty(descriptor) == 0; }

  bool has_whole_input() const { return read_size <= kReplicatedInputSize + retained_bytes.size(); }

  // Other nodes may share the descriptor's file offset.
  ssize_t read_file(uint64_t offset, std::span<char> buffer) const {
    return TEMP_FAILURE_RETRY(::pread(descriptor, buffer.data(), buffer.size(),
                                      start_position + static_cast<off_t>(offset)));
  }

  InputChunk read_chunk(uint64_t offset, size_t max_size) {
    // Rank 0 has read the bytes before `offset` from another node's copy of the input.
    while (read_size < offset) {
      InputChunk skipped = read_next_chunk(std::min<uint64_t>(offset - read_size, max_size));
      if (!skipped.bytes.empty()) continue;
      return {offset,
              {},
              skipped.error.empty() ? "the rank has moved to a node whose standard input is shorter"
                                    : skipped.error};
    }
    if (offset == read_size) return read_next_chunk(max_size);
    return repeat_chunk(offset, max_size);
  }

  InputChunk read_next_chunk(size_t max_size) {
    std::string bytes(max_size, '\0');
    const ssize_t size =
        is_seekable() ? read_file(read_size, bytes) : read_input(descriptor, bytes);
    // A hangup, and the write-only descriptor that nohup provides, are the end of the input.
    if (size < 0 && errno != EBADF && is_seekable()) {
      return {read_size, {}, std::generic_category().message(errno)};
    }
    bytes.resize(std::max<ssize_t>(size, 0));
    bytes.shrink_to_fit();
    const std::scoped_lock lock(position_mutex);
    if (!is_seekable() && max_retained_size != 0) {
      retained_bytes.insert(retained_bytes.end(), bytes.begin(), bytes.end());
      const auto retained_size =
          static_cast<ptrdiff_t>(std::min(retained_bytes.size(), max_retained_size));
      retained_bytes.erase(retained_bytes.begin(), retained_bytes.end() - retained_size);
    }
    const uint64_t offset = std::exchange(read_size, read_size + bytes.size());
    return {offset, std::move(bytes)};
  }

  // `offset` is below `read_size`.
  InputChunk repeat_chunk(uint64_t offset, size_t max_size) {
    std::unique_lock lock(position_mutex);
    const size_t size = std::min<uint64_t>(read_size - offset, max_size);
    if (read_size - offset <= retained_bytes.size()) {
      const auto first = retained_bytes.end() - static_cast<ptrdiff_t>(read_size - offset);
      return {offset, std::string(first, first + static_cast<ptrdiff_t>(size))};
    }
    lock.unlock();
    if (!is_seekable()) {
      return {offset, {}, "the rank has restarted, and a pipe cannot be read again; use a file"};
    }
    std::string bytes(size, '\0');
    const ssize_t result = read_file(offset, bytes);
    if (result < 0) return {offset, {}, std::generic_category().message(errno)};
    bytes.resize(result);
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
  void consume_chunks(uint64_t end_offset) {
    if (read_size >= end_offset ||
        read_next_chunk(std::min(kReplicatedInputSize, end_offset - read_size)).bytes.empty()) {
      return;
    }
    asio::post(tasks, [this, end_offset] { consume_chunks(end_offset); });
  }

  const int descriptor;
  // The position is negative for a pipe or a socket.
  const off_t start_position;
  const size_t base_retained_size;
  size_t max_retained_size = base_retained_size;
  // The last argument of unblock_source(), and the time of the first call with it.
  uint64_t stalled_offset = 0;
  std::chrono::steady_clock::time_point stall_time;
  // The argument of unblock_source() for which it has consumed only what can be retained.
  std::optional<uint64_t> probed_offset;
  // Only the thread of `tasks` changes the next two members, with this mutex.
  std::mutex position_mutex;
  uint64_t read_size = 0;
  // The last bytes of a pipe before `read_size`.
  std::deque<char> retained_bytes;
  // The mutex orders the calls of handlers with the destructor.
  std::mutex mutex;
  asio::io_context tasks{1};
  asio::io_context repetitions{1};
};

InputReader::InputReader(int descriptor, size_t retained_size, Handler on_chunk)
    : state_(std::make_shared<State>(descriptor, retained_size)) {
  std::thread([state = state_, on_chunk = std::move(on_chunk)] {
    const auto work = asio::make_work_guard(state->tasks);
    state->read_replicated_part(on_chunk);
    state->tasks.run();
  }).detach();
  std::thread([state = state_] {
    const auto work = asio::make_work_guard(state->repetitions);
    state->repetitions.run();
  }).detach();
}

InputReader::~InputReader() {
  const std::scoped_lock lock(state_->mutex);
  state_->tasks.stop();
  state_->repetitions.stop();
}

void InputReader::consume_pipe(uint64_t end_offset) {
  if (state_->start_position >= 0) return;
  asio::post(state_->tasks,
             [state = state_.get(), end_offset] { state->consume_chunks(end_offset); });
}

void InputReader::unblock_source(uint64_t offset, std::chrono::milliseconds discard_delay) {
  if (state_->start_position >= 0) return;
  const auto call_time = std::chrono::steady_clock::now();
  asio::post(state_->tasks, [state = state_.get(), offset, discard_delay, call_time] {
    if (state->read_size >= offset + kReplicatedInputSize) return;
    if (std::exchange(state->stalled_offset, offset) != offset) state->stall_time = call_time;
    const bool needs_whole_input =
        discard_delay.count() != 0 && state->has_whole_input() && !state->probed_offset;
    if (needs_whole_input && call_time - state->stall_time < discard_delay) return;
    const size_t size = state->base_retained_size;
    const uint64_t max_whole_size = kReplicatedInputSize + 2 * size;
    const bool is_first_extension = std::exchange(state->max_retained_size, 2 * size) == size;
    // If the other reader still waits at `offset` after `size` more bytes, it has another source.
    if (needs_whole_input && is_first_extension && offset + size > max_whole_size)
      state->probed_offset = offset;
    state->consume_chunks(offset == state->probed_offset ? max_whole_size : offset + size);
  });
}

uint64_t InputReader::get_file_size() const {
  struct stat status {};
  if (::fstat(state_->descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  return std::max<off_t>(status.st_size - state_->start_position, 0);
}

void InputReader::request_file_hash(std::function<void(uint64_t hash)> on_hash) {
  std::thread([state = state_, on_hash = std::move(on_hash)] {
    std::string bytes(kReplicatedInputSize, '\0');
    uint64_t hash = 1;
    ssize_t size = 0;
    for (uint64_t offset = 0; (size = state->read_file(offset, bytes)) > 0; offset += size) {
      hash = compute_checksum(bytes.data(), size, hash);
    }
    state->deliver_chunk([&](const InputChunk&) { on_hash(size == 0 ? hash : 0); }, {});
  }).detach();
}

void InputReader::request_chunk(uint64_t offset, Handler on_chunk) {
  const std::scoped_lock lock(state_->position_mutex);
  const bool is_repetition = offset < state_->read_size;
  asio::post(is_repetition ? state_->repetitions : state_->tasks,
             [state = state_.get(), offset, is_repetition, on_chunk = std::move(on_chunk)] {
               state->deliver_chunk(
                   on_chunk, is_repetition ? state->repeat_chunk(offset, kReplicatedInputSize)
                                           : state->read_chunk(offset, kReplicatedInputSize));
             });
}

}  // namespace tidemark
