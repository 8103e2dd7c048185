#include "node/checkpoints/checkpoint_store.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <asio/post.hpp>

#include "channel/unnamed_file.h"
#include "common/files.h"
#include "common/serialization.h"
#include "node/checkpoints/chunked_file.h"
#include "node/checkpoints/descriptor_reserve.h"
#include "node/checkpoints/file_delta.h"
#include "restart/image/process_image.h"

namespace tidemark {
namespace {

// Smaller inputs are collected, so that a commit does not wake the disk thread.
constexpr size_t kInputBufferSize = size_t{64} << 10;

StoredFile create_stored_file(const std::string& directory) {
  check_descriptor_reserve();
  return {create_unnamed_file(directory)};
}

}  // namespace

// Only the disk thread accesses these.
struct CheckpointStore::Files {
  // A log gets its file at kInputBufferSize, which a pending checkpoint usually does not reach.
  // All ranks of a node may have one at once, and each file takes a descriptor.
  StoredFile& get_file(CheckpointFile file) {
    if (file == CheckpointFile::image) return checkpoint.get_file();
    if (!has_log_file()) {
      StoredFile created = create_stored_file(directory);
      created.write_at(0, Bytes::copy_from(short_log), directory);
      log = std::move(created);
      short_log = std::vector<std::byte>();
    }
    return log;
  }

  bool has_log_file() const { return log.descriptor.get() >= 0; }

  // A recovery reads logs, so this must not create a file, which the directory may refuse by then.
  Bytes read_short_log(uint64_t offset, size_t size) const {
    if (offset + size > short_log.size()) throw std::runtime_error("the input log is incomplete");
    return Bytes::copy_from(std::span(short_log).subspan(offset, size));
  }

  Bytes read_at(CheckpointFile file, uint64_t offset, size_t size) {
    return file == CheckpointFile::image || has_log_file() ? get_file(file).read_at(offset, size)
                                                           : read_short_log(offset, size);
  }

  BaseReader get_base_reader() const {
    return std::bind_front(&ChunkedFile::read_bytes, &checkpoint);
  }

  // Both checkpoints were adopted as extensible, so neither has chunks on any node.
  void share_file(const Files& base) {
    if (!base.error.empty()) throw std::runtime_error(base.error);
    if (!std::exchange(has_file_of_base, true))
      checkpoint.get_file() = {base.checkpoint.get_file().open_again(O_RDWR)};
  }

  // Keeps `bytes` in memory if this or an earlier call fails to write them. Returns the first
  // error.
  std::optional<std::string> append_inputs(uint64_t offset, const Bytes& bytes) {
    if (bytes.empty()) return std::nullopt;
    if (!has_log_file() && offset + bytes.size() < kInputBufferSize) {
      short_log.resize(offset);
      short_log.insert(short_log.end(), bytes.data(), bytes.data() + bytes.size());
      return std::nullopt;
    }
    try {
      if (unwritten_inputs.empty()) {
        get_file(CheckpointFile::input_log).write_at(offset, bytes, directory);
        return std::nullopt;
      }
    } catch (const std::exception& write_error) {
      unwritten_inputs[offset] = bytes;
      return write_error.what();
    }
    unwritten_inputs[offset] = bytes;
    return std::nullopt;
  }

  FileDescriptor open_log() const {
    if (unwritten_inputs.empty() && has_log_file()) return log.open_again();
    StoredFile copy{create_memory_file("tidemark-input-log", 0)};
    const uint64_t written_size =
        unwritten_inputs.empty() ? short_log.size() : unwritten_inputs.begin()->first;
    for (uint64_t offset = 0; offset < written_size; offset += kInputBufferSize) {
      const size_t size = std::min<uint64_t>(kInputBufferSize, written_size - offset);
      copy.write_at(offset,
                    has_log_file() ? log.read_cached(offset, size) : read_short_log(offset, size),
                    "memory");
    }
    for (const auto& [offset, bytes] : unwritten_inputs) copy.write_at(offset, bytes, "memory");
    return copy.open_again();
  }

  std::string directory;
  ChunkedFile checkpoint;
  bool has_file_of_base = false;
  // It exists once a newer checkpoint has used this one as its base.
  std::optional<FileDeltaEncoder> encoder;
  StoredFile log;
  // The contents of the log until it has a file.
  std::vector<std::byte> short_log;
  // The end of the log, by offset.
  std::map<uint64_t, Bytes> unwritten_inputs;
  std::string error;
};

CheckpointStore::CheckpointStore(asio::io_context& io_context, Options options,
                                 std::function<void(ShardId)> on_error)
    : io_context_(io_context),
      options_(std::move(options)),
      on_error_(std::move(on_error)),
      is_in_memory_(is_memory_file_system(options_.directory)),
      chunk_pool_(std::make_shared<ChunkPool>(options_.directory)),
      disk_thread_(io_context, options_.directory) {}

void CheckpointStore::post_task(std::function<DiskThread::Continuation()> task) {
  ++queued_task_count_;
  disk_thread_.post_task_with_continuation([this, task = std::move(task)] {
    return [this, on_done = task()] {
      --queued_task_count_;
      stall_time_ = {};
      if (on_done) on_done();
    };
  });
}

void CheckpointStore::release_files(std::shared_ptr<void> files) {
  post_task([files = std::move(files)]() mutable {
    files.reset();
    return DiskThread::Continuation();
  });
}

void CheckpointStore::run_task(ShardId shard, CheckpointId checkpoint,
                               std::function<void(Files&)> task, std::function<void()> on_done) {
  post_task([=, this, files = shards_.at(shard).checkpoints.at(checkpoint).files,
             task = std::move(task), on_done = std::move(on_done)]() -> DiskThread::Continuation {
    if (!files->error.empty()) return {};
    try {
      task(*files);
      return on_done;
    } catch (const std::exception& error) {
      files->error = error.what();
      return std::bind_front(&CheckpointStore::fail_checkpoint, this, shard, checkpoint,
                             files->error);
    }
  });
}

std::string CheckpointStore::describe_timeout() const {
  return fmt::format("the disk of {} has completed no write for {} s", options_.directory,
                     std::chrono::floor<std::chrono::seconds>(stall_time_).count());
}

void CheckpointStore::advance_time(Clock::duration tick) {
  if (queued_task_count_ == 0) return;
  stall_time_ += tick;
  if (!is_write_overdue()) return;
  for (const auto& [shard, entry] : shards_) check_size(shard);
  if (stall_time_ < options_.replay_timeout) return;
  // A callback may call open_replay_files().
  for (size_t index = 0, count = opening_callbacks_.size(); index < count; ++index) {
    if (const auto on_opened = std::exchange(opening_callbacks_[index], {}))
      on_opened({.error = describe_timeout()});
  }
}

bool CheckpointStore::is_open(ShardId shard, CheckpointId checkpoint) const {
  const auto entry = shards_.find(shard);
  return entry != shards_.end() && entry->second.checkpoints.contains(checkpoint);
}

void CheckpointStore::fail_checkpoint(ShardId shard, CheckpointId checkpoint,
                                      const std::string& error) {
  if (!is_open(shard, checkpoint) || !get_error(shard).empty()) return;
  shards_.at(shard).error = error;
  on_error_(shard);
}

void CheckpointStore::fail_shard(ShardId shard, std::string error) {
  shards_.at(shard).error = std::move(error);
  asio::post(io_context_, [this, shard] {
    if (shards_.contains(shard)) on_error_(shard);
  });
}

bool CheckpointStore::check_size(ShardId shard) {
  if (!shards_.at(shard).error.empty()) return false;
  if (is_write_overdue()) return fail_shard(shard, describe_timeout()), false;
  if (!is_in_memory_ || count_bytes() <= options_.max_memory_bytes) return true;
  fail_shard(shard, fmt::format("{} is in memory, where --memory-limit allows them {} MiB; set "
                                "--checkpoint-directory to a local disk",
                                options_.directory, options_.max_memory_bytes >> 20));
  return false;
}

void CheckpointStore::open_checkpoint(ShardId shard, CheckpointId checkpoint,
                                      const InputLogSummary& earlier_inputs) {
  if (shards_.contains(shard)) write_inputs(shard, {});
  shards_[shard].checkpoints[checkpoint] = {
      .files = std::make_shared<Files>(),
      .file_id = checkpoint,
      .log_size = earlier_inputs.size_bytes,
      .last_commit_time = Clock::now() - std::chrono::nanoseconds(earlier_inputs.current_gap_ns),
      .longest_input_gap = std::chrono::nanoseconds(earlier_inputs.longest_gap_ns)};
  if (is_write_overdue()) {
    shards_[shard].checkpoints[checkpoint].is_incomplete = !check_size(shard);
    return;
  }
  run_task(shard, checkpoint, [directory = options_.directory](Files& files) {
    files.directory = directory;
    files.checkpoint.get_file() = create_stored_file(directory);
  });
}

InputLogSummary CheckpointStore::summarize_input_log(ShardId shard, CheckpointId checkpoint) const {
  const StoredCheckpoint& stored = shards_.at(shard).checkpoints.at(checkpoint);
  const auto to_nanoseconds = [](std::chrono::nanoseconds duration) {
    return static_cast<uint64_t>(duration.count());
  };
  return {stored.log_size, to_nanoseconds(stored.longest_input_gap),
          to_nanoseconds(Clock::now() - stored.last_commit_time)};
}

void CheckpointStore::adopt_checkpoint(ShardId shard, CheckpointId checkpoint, FileDescriptor file,
                                       uint64_t size, bool is_extensible) {
  auto& checkpoints = shards_.at(shard).checkpoints;
  StoredCheckpoint& stored = checkpoints.at(checkpoint);
  stored.size = size;
  stored.is_incomplete |= !check_size(shard);
  if (stored.is_incomplete) return release_file(std::move(file));
  // The store may close any other file, whose inode number a later one then gets.
  if (struct stat status{}; is_extensible && ::fstat(file.get(), &status) == 0) {
    for (const auto& [id, other] : checkpoints) {
      if (other.inode == status.st_ino) stored.file_id = other.file_id;
    }
    stored.inode = status.st_ino;
  }
  run_task(shard, checkpoint,
           [file = std::make_shared<FileDescriptor>(std::move(file)), pool = chunk_pool_, size,
            is_extensible](Files& files) {
             if (file->get() < 0) throw std::runtime_error("it has no free descriptor (ulimit -n)");
             files.checkpoint.get_file() = {std::move(*file)};
             if (!is_extensible) files.checkpoint.share_chunks(*pool, size);
           });
}

uint64_t CheckpointStore::count_shared_bytes(const PartAddress& address) const {
  const auto& checkpoints = shards_.at(address.shard).checkpoints;
  const StoredCheckpoint& base = checkpoints.at(address.base.value());
  return base.file_id == checkpoints.at(address.checkpoint).file_id ? base.size : 0;
}

void CheckpointStore::read_part(const PartAddress& address, size_t size,
                                std::function<void(Bytes)> on_read) {
  if (address.file == CheckpointFile::input_log) write_inputs(address.shard, {});
  if (!get_error(address.shard).empty()) return;
  const auto& checkpoints = shards_.at(address.shard).checkpoints;
  const StoredCheckpoint base = address.base ? checkpoints.at(*address.base) : StoredCheckpoint{};
  // The shared pages at the end of a regular checkpoint are of no use.
  const uint64_t base_size = std::min(base.size, 2 * checkpoints.at(address.checkpoint).size);
  const bool extends_base =
      base.files && base.file_id == checkpoints.at(address.checkpoint).file_id;
  const auto part = std::make_shared<Bytes>();
  run_task(
      address.shard, address.checkpoint,
      [=](Files& files) {
        if (address.encoding != PartEncoding::plain) {
          *part = encode_value(files.checkpoint.encode_part(
              address.offset, size, address.encoding == PartEncoding::chunk_contents));
          return;
        }
        const auto shared_size = static_cast<uint32_t>(
            extends_base
                ? std::clamp(base.size, address.offset, address.offset + size) - address.offset
                : 0);
        *part = files.read_at(address.file, address.offset + shared_size, size - shared_size);
        if (extends_base) *part = encode_value(FileDelta{{{*part}}, shared_size});
        if (extends_base || !base.files) return;
        std::optional<FileDeltaEncoder>& encoder = base.files->encoder;
        if (!encoder) encoder.emplace(base.files->get_base_reader(), base_size);
        *part = encode_value(encoder->encode_bytes(*part));
      },
      [part, on_read = std::move(on_read)] { on_read(*part); });
}

void CheckpointStore::store_chunked_part(const PartAddress& address, const Bytes& bytes,
                                         std::function<void(bool)> on_finished) {
  StoredCheckpoint& stored = shards_.at(address.shard).checkpoints.at(address.checkpoint);
  std::optional<ChunkedPart> part = decode_value<ChunkedPart>(bytes);
  if (!part) {
    stored.is_incomplete = true;
    return fail_shard(address.shard, "a part of the checkpoint is malformed");
  }
  stored.size = std::max(stored.size, part->get_end_offset());
  stored.is_incomplete |= !check_size(address.shard);
  if (stored.is_incomplete) return;
  const auto is_stored = std::make_shared<bool>();
  run_task(
      address.shard, address.checkpoint,
      [is_stored, pool = chunk_pool_, part = std::move(*part)](Files& files) {
        if (!part.pieces.empty() && part.pieces.front().offset == 0)
          check_image_processor(part.pieces.front().contents.get_view());
        *is_stored = files.checkpoint.store_part(*pool, part);
      },
      [is_stored, on_finished = std::move(on_finished)] { on_finished(*is_stored); });
}

void CheckpointStore::store_part(const PartAddress& address, Bytes bytes,
                                 std::function<void()> on_stored,
                                 std::function<void()> on_missing_chunk) {
  if (!is_open(address.shard, address.checkpoint)) return;
  if (address.encoding != PartEncoding::plain) {
    return store_chunked_part(
        address, bytes, [=](bool is_stored) { is_stored ? on_stored() : on_missing_chunk(); });
  }
  const bool is_image = address.file == CheckpointFile::image;
  auto& checkpoints = shards_.at(address.shard).checkpoints;
  StoredCheckpoint& stored = checkpoints.at(address.checkpoint);
  const std::optional<FileDelta> delta =
      address.base ? decode_value<FileDelta>(bytes) : FileDelta{{{bytes}}};
  if (!delta || (address.base && !is_open(address.shard, *address.base))) {
    stored.is_incomplete = true;
    return fail_shard(address.shard, "a part of the checkpoint is malformed or lacks its base");
  }
  const std::shared_ptr<Files> base = address.base ? checkpoints.at(*address.base).files : nullptr;
  const uint64_t offset = address.offset + delta->shared_size.value_or(0);
  if (delta->shared_size) stored.file_id = checkpoints.at(*address.base).file_id;
  if (is_image) stored.size = std::max(stored.size, offset + delta->get_decoded_size());
  stored.is_incomplete |= !check_size(address.shard);
  if (stored.is_incomplete) return;
  run_task(
      address.shard, address.checkpoint,
      [address, offset, is_image, base, delta = *delta,
       bytes = std::move(bytes)](Files& files) mutable {
        if (delta.shared_size) files.share_file(*base);
        if (base) bytes = delta.decode_bytes(base->get_base_reader());
        // A backup that could not restore the checkpoint says so while the rank is healthy.
        if (is_image && offset == 0) check_image_processor(bytes.get_view());
        files.get_file(address.file).write_at(offset, bytes, files.directory);
      },
      std::move(on_stored));
}

bool CheckpointStore::has_input_backlog() const { return is_queue_full() && !is_write_overdue(); }

void CheckpointStore::store_inputs(ShardId shard, const Bytes& bytes) {
  const auto entry = shards_.find(shard);
  if (entry == shards_.end()) return;
  if (!check_size(shard)) entry->second.input_bytes_since_error += bytes.size();
  if (entry->second.input_bytes_since_error > options_.max_memory_bytes) return drop_inputs(shard);
  const Clock::time_point now = Clock::now();
  // A failure to create a log's file must show now, and not in a recovery that flushes the buffer.
  bool needs_log_file = false;
  for (auto& [checkpoint, stored] : entry->second.checkpoints) {
    needs_log_file |=
        stored.log_size < kInputBufferSize && stored.log_size + bytes.size() >= kInputBufferSize;
    stored.log_size += bytes.size();
    stored.longest_input_gap = std::max(stored.longest_input_gap, now - stored.last_commit_time);
  }
  if (needs_log_file || bytes.size() >= kInputBufferSize) return write_inputs(shard, bytes);
  std::vector<std::byte>& buffer = entry->second.buffered_inputs;
  buffer.insert(buffer.end(), bytes.data(), bytes.data() + bytes.size());
  if (buffer.size() >= kInputBufferSize) write_inputs(shard, {});
}

void CheckpointStore::record_commit(ShardId shard) {
  const auto entry = shards_.find(shard);
  if (entry == shards_.end()) return;
  const Clock::time_point now = Clock::now();
  for (auto& [checkpoint, stored] : entry->second.checkpoints) stored.last_commit_time = now;
}

void CheckpointStore::drop_inputs(ShardId shard) {
  for (auto& [checkpoint, stored] : shards_.at(shard).checkpoints) stored.is_incomplete = true;
}

// While a checkpoint is pending, the inputs go into two logs. A replay thus reads a single file.
void CheckpointStore::write_inputs(ShardId shard, const Bytes& last_bytes) {
  Shard& entry = shards_.at(shard);
  const Bytes buffered = Bytes::copy_from(std::exchange(entry.buffered_inputs, {}));
  const size_t size = buffered.size() + last_bytes.size();
  if (size == 0) return;
  if (is_queue_full() && is_write_overdue()) {
    check_size(shard);
    return drop_inputs(shard);
  }
  for (const auto& [checkpoint, stored] : entry.checkpoints) {
    if (stored.is_incomplete) continue;
    const auto error = std::make_shared<std::optional<std::string>>();
    run_task(
        shard, checkpoint,
        [buffered, last_bytes, error, offset = stored.log_size - size](Files& files) mutable {
          for (const Bytes& bytes : {buffered, last_bytes}) {
            if (auto reason = files.append_inputs(offset, bytes)) *error = reason;
            offset += bytes.size();
          }
        },
        [this, shard, id = checkpoint, error] {
          if (*error) fail_checkpoint(shard, id, **error);
        });
  }
  queued_bytes_ += size;
  post_task([this, size] { return [this, size] { queued_bytes_ -= size; }; });
}

void CheckpointStore::retain_checkpoints(ShardId shard,
                                         const std::vector<CheckpointId>& checkpoints) {
  const auto entry = shards_.find(shard);
  if (entry == shards_.end()) return;
  auto& stored = entry->second.checkpoints;
  for (auto next = stored.begin(); next != stored.end();) {
    const auto candidate = next++;
    if (std::ranges::find(checkpoints, candidate->first) != checkpoints.end()) continue;
    spdlog::debug("freed a checkpoint of shard {} with {} bytes and a log of {}", to_index(shard),
                  candidate->second.size, candidate->second.log_size);
    release_files(std::move(stored.extract(candidate).mapped().files));
  }
  if (stored.empty()) shards_.erase(entry);
}

std::string CheckpointStore::get_error(ShardId shard) const {
  const auto entry = shards_.find(shard);
  return entry == shards_.end() ? "" : entry->second.error;
}

void CheckpointStore::open_replay_files(ShardId shard, CheckpointId checkpoint,
                                        std::function<void(ReplayFiles)> on_opened,
                                        CheckpointAccess access) {
  write_inputs(shard, {});
  const StoredCheckpoint stored = shards_.at(shard).checkpoints.at(checkpoint);
  opening_callbacks_.push_back(std::move(on_opened));
  post_task([this, stored, access, pool = chunk_pool_, shard_error = get_error(shard)] {
    ReplayFiles files{.error = stored.is_incomplete ? shard_error : stored.files->error};
    try {
      if (files.error.empty()) {
        check_descriptor_reserve();
        ChunkedFile& image = stored.files->checkpoint;
        const bool is_mapped = access == CheckpointAccess::mapped;
        files = {is_mapped ? image.get_file().open_again()
                           : image.open_complete_file(stored.size, pool->get_directory()),
                 stored.files->open_log(),
                 stored.size,
                 stored.log_size,
                 stored.longest_input_gap,
                 is_mapped ? std::make_shared<ExternalChunks>(image.open_chunks(*pool)) : nullptr};
      }
    } catch (const std::exception& error) {
      files.error = error.what();
    }
    return [this, result = std::make_shared<ReplayFiles>(std::move(files))] {
      const auto callback = std::move(opening_callbacks_.front());
      opening_callbacks_.pop_front();
      if (callback) callback(std::move(*result));
    };
  });
}

void CheckpointStore::release_file(FileDescriptor file) {
  if (file.get() >= 0) release_files(std::make_shared<FileDescriptor>(std::move(file)));
}

uint64_t CheckpointStore::count_bytes() const {
  uint64_t size = chunk_pool_->count_bytes();
  for (const auto& [shard, entry] : shards_) {
    std::map<CheckpointId, uint64_t> file_sizes;
    for (const auto& [checkpoint, stored] : entry.checkpoints) {
      file_sizes[stored.file_id] = std::max(
          file_sizes[stored.file_id], stored.size - stored.files->checkpoint.count_hole_bytes());
      size += stored.log_size;
    }
    for (const auto& [file_id, file_size] : file_sizes) size += file_size;
  }
  return size;
}

}  // namespace tidemark
