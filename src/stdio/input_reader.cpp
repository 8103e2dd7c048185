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
#include <vector>

#include "common/checksum.h"

namespace tidemark {
namespace {

// The hash of each block is the seed of the next one.
constexpr uint64_t kHashBlockSize = kReplicatedInputSize;
constexpr uint64_t kEmptyInputHash = 1;
// A smaller probe might fit into the buffers between a shared source and its readers.
constexpr size_t kMinConclusiveProbeSize = size_t{16} << 20;
// Announcements that the network has delayed arrive within a shorter time.
constexpr std::chrono::seconds kMinStallAfterProbe{1};

uint64_t extend_hash(uint64_t hash, std::string_view block) {
  return block.empty() ? hash : compute_checksum(block.data(), block.size(), hash);
}

uint64_t get_regular_file_size(int descriptor, off_t start_position) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  return std::max<off_t>(status.st_size - start_position, 0);
}

}  // namespace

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
  struct HashRequest {
    uint64_t size_bytes = 0;
    std::function<void(uint64_t hash)> on_hash;
  };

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
    if (!is_seekable()) record_pipe_bytes(bytes);
    const uint64_t offset = std::exchange(read_size, read_size + bytes.size());
    return {offset, std::move(bytes)};
  }

  // Requires `position_mutex`. `bytes` follow `read_size`, and are empty at the end of the pipe.
  void record_pipe_bytes(std::string_view bytes) {
    has_ended |= bytes.empty();
    if (!hash_requests.empty()) asio::post(repetitions, [this] { answer_hash_requests(); });
    for (uint64_t offset = read_size; offset < max_hashed_size && !bytes.empty();) {
      const size_t size = std::min<size_t>(bytes.size(), kHashBlockSize - partial_block.size());
      partial_block += bytes.substr(0, size);
      bytes.remove_prefix(size);
      offset += size;
      extent_hash = 0;
      if (partial_block.size() < kHashBlockSize) return;
      block_hashes.push_back(extend_hash(block_hashes.back(), partial_block));
      partial_block.clear();
    }
  }

  // Returns 0 unless the first `size_bytes` have been hashed, and their last block is retained.
  uint64_t compute_pipe_hash(uint64_t size_bytes) {
    std::unique_lock lock(position_mutex);
    if (size_bytes > std::min(read_size, max_hashed_size)) return 0;
    const uint64_t hash = block_hashes[size_bytes / kHashBlockSize];
    lock.unlock();
    const size_t tail_size = size_bytes % kHashBlockSize;
    if (tail_size == 0) return hash;
    const InputChunk tail = repeat_chunk(size_bytes - tail_size, tail_size);
    return tail.error.empty() ? extend_hash(hash, tail.bytes) : 0;
  }

  // Returns 0 if the file is shorter than `size_bytes`, and after an error.
  uint64_t compute_file_hash(uint64_t size_bytes) const {
    uint64_t hash = kEmptyInputHash;
    std::string block;
    for (uint64_t offset = 0; offset < size_bytes; offset += block.size()) {
      block.resize(std::min(kHashBlockSize, size_bytes - offset));
      if (read_file(offset, block) != std::ssize(block)) return 0;
      hash = extend_hash(hash, block);
    }
    return hash;
  }

  void answer_hash_requests() {
    std::unique_lock lock(position_mutex);
    std::vector<HashRequest> due_requests;
    for (HashRequest& request : std::exchange(hash_requests, {})) {
      const bool is_due =
          has_ended || request.size_bytes <= read_size || request.size_bytes > max_hashed_size;
      (is_due ? due_requests : hash_requests).push_back(std::move(request));
    }
    lock.unlock();
    for (const HashRequest& request : due_requests)
      deliver_hash(request, compute_pipe_hash(request.size_bytes));
  }

  void deliver_hash(const HashRequest& request, uint64_t hash) {
    deliver_chunk([&](const InputChunk&) { request.on_hash(hash); }, {});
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
    if (has_ended || read_size >= end_offset ||
        read_next_chunk(std::min(kReplicatedInputSize, end_offset - read_size)).bytes.empty()) {
      return;
    }
    asio::post(tasks, [this, end_offset] { consume_chunks(end_offset); });
  }

  // The other reader waits at `probed_offset` at `call_time`.
  void evaluate_probe(std::chrono::steady_clock::time_point call_time) {
    if (base_retained_size < kMinConclusiveProbeSize ||
        read_size < kReplicatedInputSize + 2 * base_retained_size) {
      return;
    }
    // The call may have waited in the queue since before the probe's end.
    if (!probe_end_time) probe_end_time = std::chrono::steady_clock::now();
    has_separate_source |= call_time - *probe_end_time >= kMinStallAfterProbe;
  }

  const int descriptor;
  // The position is negative for a pipe or a socket.
  const off_t start_position;
  const size_t base_retained_size;
  const uint64_t max_hashed_size =
      kReplicatedInputSize + base_retained_size / kHashBlockSize * kHashBlockSize;
  const uint64_t file_size = get_regular_file_size(descriptor, start_position);
  size_t max_retained_size = base_retained_size;
  // The last argument of unblock_source(), and the time of the first call with it.
  uint64_t stalled_offset = 0;
  std::chrono::steady_clock::time_point stall_time;
  // The argument of unblock_source() for which it has consumed only what can be retained.
  std::optional<uint64_t> probed_offset;
  // The time of the first call with `probed_offset` after that consumption.
  std::optional<std::chrono::steady_clock::time_point> probe_end_time;
  // The other reader has waited although this one has consumed more than any buffer holds.
  bool has_separate_source = false;
  // Only the thread of `tasks` changes the next five members, with this mutex.
  std::mutex position_mutex;
  uint64_t read_size = 0;
  // The last bytes of a pipe before `read_size`.
  std::deque<char> retained_bytes;
  bool has_ended = false;
  // The hash of the pipe before each block, and the bytes of the last block.
  std::vector<uint64_t> block_hashes{kEmptyInputHash};
  std::string partial_block;
  // Any thread changes the next three members, with `position_mutex`. The hash is 0 if unknown.
  uint64_t extent_hash = 0;
  bool has_requested_file_hash = false;
  std::vector<HashRequest> hash_requests;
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
    if (offset == state->probed_offset) state->evaluate_probe(call_time);
    if (state->has_separate_source || state->read_size >= offset + kReplicatedInputSize) return;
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

InputExtent InputReader::get_extent() {
  State& state = *state_;
  const std::scoped_lock lock(state.position_mutex);
  if (!state.is_seekable()) {
    if (state.extent_hash == 0)
      state.extent_hash = extend_hash(state.block_hashes.back(), state.partial_block);
    return {std::min(state.read_size, state.max_hashed_size), state.extent_hash,
            state.has_ended && state.read_size <= state.max_hashed_size};
  }
  if (!std::exchange(state.has_requested_file_hash, true)) {
    std::thread([state = state_] {
      const uint64_t hash = state->compute_file_hash(state->file_size);
      const std::scoped_lock hash_lock(state->position_mutex);
      state->extent_hash = hash;
    }).detach();
  }
  // The file may have grown.
  return {state.file_size, state.extent_hash, state.read_size <= state.file_size};
}

void InputReader::request_hash(uint64_t size_bytes, std::function<void(uint64_t hash)> on_hash) {
  State::HashRequest request{size_bytes, std::move(on_hash)};
  if (state_->is_seekable()) {
    return std::thread([state = state_, request = std::move(request)] {
             state->deliver_hash(request, state->compute_file_hash(request.size_bytes));
           })
        .detach();
  }
  const std::scoped_lock lock(state_->position_mutex);
  state_->hash_requests.push_back(std::move(request));
  asio::post(state_->repetitions, [state = state_.get()] { state->answer_hash_requests(); });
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
