#pragma once

#include <asio/io_context.hpp>
#include <deque>
#include <map>

#include "common/posix.h"
#include "protocol/types/replay_host.h"
#include "snapshot/disk_thread.h"

namespace tidemark {

class ChunkPool;
struct ExternalChunks;

// What a replay reads. Each descriptor is read-only and has its own offset.
struct ReplayFiles {
  FileDescriptor checkpoint;
  FileDescriptor log;
  // The file may continue with later checkpoints.
  uint64_t checkpoint_size = 0;
  // The log may grow beyond this while the replay runs.
  uint64_t log_size = 0;
  // The longest time from a commit of this log to an input of the next interval.
  std::chrono::steady_clock::duration longest_input_gap{};
  // Only under CheckpointAccess::mapped. `checkpoint` then has holes.
  std::shared_ptr<const ExternalChunks> external_chunks;
  // If it is not empty, the other members are unset.
  std::string error;
};

// The checkpoints and input logs of one incarnation of a node, as ReplayHost describes them. They
// are files without names, so nothing remains when the node ends in any way. They are never synced,
// because they are of no use once their node has lost its memory.
//
// One thread does all disk I/O in the order of the calls. The calls and the callbacks are on the
// thread of `io_context`.
class CheckpointStore {
 public:
  struct Options {
    std::string directory;
    // The size of the inputs that wait for the disk, from which has_input_backlog() holds.
    size_t max_queued_bytes = 0;
    // The bound on all files if the directory is on a tmpfs, where they take memory. It also bounds
    // the inputs that a shard keeps after an error.
    uint64_t max_memory_bytes = UINT64_MAX;
    // A disk that completes no task for this long has failed.
    std::chrono::seconds write_timeout{30};
    // A replay waits this long for such a disk, which may have the only copy of its checkpoint.
    std::chrono::milliseconds replay_timeout = write_timeout;
  };

  CheckpointStore(asio::io_context& io_context, Options options,
                  std::function<void(ShardId)> on_error);
  // Fails all shards after `write_timeout`, and the waiting replays after `replay_timeout`. It
  // counts ticks, so the time in which the whole node was stopped does not count.
  void advance_time(std::chrono::steady_clock::duration tick);

  void open_checkpoint(ShardId shard, CheckpointId checkpoint,
                       const InputLogSummary& earlier_inputs = {});
  InputLogSummary summarize_input_log(ShardId shard, CheckpointId checkpoint) const;
  // The first `size` bytes of `file` replace the contents of an open checkpoint. If it
  // `is_extensible` and an older one has the same file, the destinations of its parts extend their
  // files too. Any other file shares its chunks with all checkpoints; see ChunkPool.
  void adopt_checkpoint(ShardId shard, CheckpointId checkpoint, FileDescriptor file, uint64_t size,
                        bool is_extensible = true);
  // See ReplayHost.
  uint64_t count_shared_bytes(const PartAddress& address) const;
  void read_part(const PartAddress& address, size_t size, std::function<void(Bytes)> on_read);
  void store_part(const PartAddress& address, Bytes bytes, std::function<void()> on_stored,
                  std::function<void()> on_missing_chunk = {});
  void store_inputs(ShardId shard, const Bytes& bytes);
  void record_commit(ShardId shard);
  // An event of `io_context` follows when the disk has reduced the backlog.
  bool has_input_backlog() const;
  bool is_write_overdue() const { return stall_time_ >= options_.write_timeout; }
  std::chrono::steady_clock::duration get_stall_time() const { return stall_time_; }
  // Postpones both timeouts, as if the disk had stalled for only `stall_time`.
  void set_stall_time(std::chrono::steady_clock::duration stall_time) { stall_time_ = stall_time; }
  void retain_checkpoints(ShardId shard, const std::vector<CheckpointId>& checkpoints);
  std::string get_error(ShardId shard) const;

  // Calls `on_opened` in any case.
  void open_replay_files(ShardId shard, CheckpointId checkpoint,
                         std::function<void(ReplayFiles)> on_opened,
                         CheckpointAccess access = CheckpointAccess::verified);
  // Closes a file in the background, because freeing a large one blocks.
  void release_file(FileDescriptor file);
  // The size of all files.
  uint64_t count_bytes() const;

 private:
  using Clock = std::chrono::steady_clock;
  struct Files;
  struct StoredCheckpoint {
    std::shared_ptr<Files> files;
    // Equal for the checkpoints of a shard that share one file.
    CheckpointId file_id{};
    // That of an adopted file, or 0.
    ino_t inode = 0;
    uint64_t size = 0;
    uint64_t log_size = 0;
    Clock::time_point last_commit_time;
    Clock::duration longest_input_gap{};
    // The shard's error has dropped a part of it, or an input.
    bool is_incomplete = false;
  };
  struct Shard {
    std::map<CheckpointId, StoredCheckpoint> checkpoints;
    // These are the end of each checkpoint's log, and are counted in its size.
    std::vector<std::byte> buffered_inputs;
    std::string error;
    // A rebuild of unsent pages needs these inputs, until the primary has sent the pages.
    uint64_t input_bytes_since_error = 0;
  };

  // Runs `task` on the disk thread, and then its result. `task` may outlive this object.
  void post_task(std::function<DiskThread::Continuation()> task);
  // Drops `files` on the disk thread, because closing an unnamed file writes to its disk.
  void release_files(std::shared_ptr<void> files);
  // Runs `task` on the disk thread, and then `on_done`, unless the checkpoint has had an error.
  void run_task(ShardId shard, CheckpointId checkpoint, std::function<void(Files&)> task,
                std::function<void()> on_done = {});
  // The argument of `on_finished` is false if a chunk is missing.
  void store_chunked_part(const PartAddress& address, const Bytes& bytes,
                          std::function<void(bool)> on_finished);
  bool is_open(ShardId shard, CheckpointId checkpoint) const;
  void fail_checkpoint(ShardId shard, CheckpointId checkpoint, const std::string& error);
  // Reports an error that the caller has found, after the current event.
  void fail_shard(ShardId shard, std::string error);
  // Returns false if the shard has an error, or gets one because the files have become too large
  // or the disk hangs.
  bool check_size(ShardId shard);
  // Makes all checkpoints of the shard incomplete.
  void drop_inputs(ShardId shard);
  // Writes the buffered inputs, followed by `last_bytes`.
  void write_inputs(ShardId shard, const Bytes& last_bytes);
  bool is_queue_full() const { return queued_bytes_ >= options_.max_queued_bytes; }
  std::string describe_timeout() const;

  asio::io_context& io_context_;
  const Options options_;
  const std::function<void(ShardId)> on_error_;
  const bool is_in_memory_;
  std::map<ShardId, Shard> shards_;
  size_t queued_bytes_ = 0;
  size_t queued_task_count_ = 0;
  // For how long tasks have been queued and none has ended.
  Clock::duration stall_time_{};
  // The callbacks of the queued open_replay_files() calls. Those that have timed out are empty.
  std::deque<std::function<void(ReplayFiles)>> opening_callbacks_;
  const std::shared_ptr<ChunkPool> chunk_pool_;
  DiskThread disk_thread_;
};

}  // namespace tidemark
