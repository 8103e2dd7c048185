#include "stdio/input_pipe.h"

#include <fmt/format.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>

#include "common/checksum.h"
#include "stdio/output_pipe.h"

namespace tidemark {
namespace {

uint64_t get_size_bytes(const InputDigest& digest) {
  return std::max(digest.prefix_size, digest.file_size);
}

}  // namespace

void InputCache::set_source(std::function<InputExtent()> get_extent,
                            std::function<void(uint64_t)> request_hash) {
  const std::scoped_lock lock(mutex_);
  get_extent_ = std::move(get_extent);
  request_hash_ = std::move(request_hash);
}

void InputCache::add_hash(uint64_t size_bytes, uint64_t hash) {
  const std::scoped_lock lock(mutex_);
  hashes_[size_bytes] = hash;
  if (on_chunk_) on_chunk_();
}

void InputCache::expect_input(const InputDigest& digest) {
  const std::scoped_lock lock(mutex_);
  expected_digest_ = digest;
  comparison_ = Comparison::pending;
  compare_input();
}

InputCache::Comparison InputCache::compare_input() {
  if (comparison_ != Comparison::pending) return comparison_;
  const InputDigest& expected = *expected_digest_;
  const auto decide = [this](bool is_equal) {
    return comparison_ = is_equal ? Comparison::equal : Comparison::different;
  };
  if (expected.file_size != 0) {
    // The earlier node has failed before it had read the whole file.
    if (expected.file_hash == 0 || !request_hash_) return decide(false);
    const auto [entry, is_new] = hashes_.try_emplace(expected.file_size);
    if (is_new) request_hash_(expected.file_size);
    return entry->second ? decide(entry->second == expected.file_hash) : comparison_;
  }
  // An input that had neither bytes nor an end, such as a terminal, is not an empty one.
  if (digest_.prefix_size < std::max<uint64_t>(expected.prefix_size, expected.has_ended ? 0 : 1))
    return last_chunk_ ? decide(false) : comparison_;
  return decide(expected.prefix_size == 0 ||
                compute_checksum(replicated_bytes_.data(), expected.prefix_size, 0) ==
                    expected.prefix_hash);
}

InputDigest InputCache::get_digest() {
  const std::scoped_lock lock(mutex_);
  if (expected_digest_) return *expected_digest_;
  if (const InputExtent extent = get_extent_ ? get_extent_() : InputExtent{};
      extent.size_bytes >= kReplicatedInputSize) {
    return {
        .has_ended = extent.has_ended, .file_size = extent.size_bytes, .file_hash = extent.hash};
  }
  if (digest_.prefix_hash == 0)
    digest_.prefix_hash = compute_checksum(replicated_bytes_.data(), digest_.prefix_size, 0);
  return digest_;
}

std::optional<uint64_t> InputCache::get_comparison_limit() {
  const std::scoped_lock lock(mutex_);
  if (!expected_digest_ || expected_digest_->has_ended) return std::nullopt;
  return get_size_bytes(*expected_digest_);
}

bool InputCache::has_other_input() {
  const std::scoped_lock lock(mutex_);
  return compare_input() == Comparison::different;
}

void InputCache::add_chunk(InputChunk chunk) {
  const std::scoped_lock lock(mutex_);
  if (chunk.offset < kReplicatedInputSize && !chunk.bytes.empty()) {
    replicated_bytes_ += chunk.bytes;
    digest_.prefix_size = replicated_bytes_.size();
    // get_digest() computes it.
    digest_.prefix_hash = 0;
  } else {
    digest_.has_ended |= chunk.offset < kReplicatedInputSize && chunk.error.empty();
    if (requested_offset_ == chunk.offset) requested_offset_.reset();
    last_chunk_ = std::move(chunk);
  }
  if (on_chunk_) on_chunk_();
}

std::optional<InputChunk> InputCache::find_chunk(uint64_t offset) {
  std::unique_lock lock(mutex_);
  if (compare_input() != Comparison::equal) return std::nullopt;
  const uint64_t end_offset = expected_digest_ && expected_digest_->has_ended
                                  ? get_size_bytes(*expected_digest_)
                                  : UINT64_MAX;
  if (offset >= end_offset) return InputChunk{offset};
  if (offset < replicated_bytes_.size())
    return InputChunk{offset, replicated_bytes_.substr(offset, end_offset - offset)};
  if (last_chunk_ && last_chunk_->offset == offset)
    return InputChunk{offset, last_chunk_->bytes.substr(0, end_offset - offset),
                      last_chunk_->error};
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
    if (!current_chunk) return write_sentinel();
    if (!current_chunk->error.empty()) {
      return on_error(fmt::format("the standard input of rank 0 is unavailable after {} bytes: {}",
                                  offset, current_chunk->error));
    }
    if (current_chunk->bytes.empty()) return pipe.close();
    write_chunk();
  }

  void write_sentinel() {
    if (has_sentinel || !cache.has_other_input()) return;
    has_sentinel = ::write(pipe.native_handle(), "", 1) == 1;
    offset += has_sentinel ? 1 : 0;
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
  uint64_t start_offset = 0;
  uint64_t offset = 0;
  bool has_sentinel = false;
  // The chunk stays set after the end of the input, and after an error.
  std::optional<InputChunk> current_chunk;
};

InputPipeWriter::InputPipeWriter(asio::io_context& io_context, InputCache& cache,
                                 FileDescriptor pipe,
                                 std::function<void(const std::string&)> on_error, uint64_t offset)
    : state_(std::make_shared<State>(io_context, cache, std::move(pipe))) {
  state_->on_error = std::move(on_error);
  state_->start_offset = state_->offset = offset;
  state_->pipe.non_blocking(true);
  const auto schedule_write = [&io_context, state = state_] {
    asio::post(io_context, [state] { state->write_next_chunk(); });
  };
  cache.set_listener(schedule_write);
  schedule_write();
}

uint64_t InputPipeWriter::get_offset() const { return state_->offset; }

bool InputPipeWriter::check_sentinel() {
  if (!state_->has_sentinel || count_unread_bytes(state_->pipe.native_handle()) != 0) return false;
  state_->on_error(
      "rank 0 has restarted on a node with another standard input, or one that cannot be compared, "
      "and reads it; give every "
      "`tidemark node` the same input");
  return true;
}

bool InputPipeWriter::has_exceeded_comparison_limit(uint64_t read_offset) const {
  const std::optional<uint64_t> limit = state_->cache.get_comparison_limit();
  if (!limit || state_->has_sentinel) return false;
  // A read at the end of the input is invisible to the node.
  const bool is_at_end = !state_->pipe.is_open() && read_offset == state_->offset;
  return is_at_end || read_offset > std::max(*limit, state_->start_offset);
}

InputPipeWriter::~InputPipeWriter() {
  state_->cache.set_listener({});
  asio::error_code ignored_error;
  state_->pipe.close(ignored_error);
}

}  // namespace tidemark
