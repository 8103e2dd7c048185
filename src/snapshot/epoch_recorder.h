#pragma once

#include <asio/steady_timer.hpp>
#include <filesystem>

#include "snapshot/disk_thread.h"
#include "snapshot/epoch_record.h"
#include "snapshot/job_lineage.h"

namespace tidemark {

// Keeps this incarnation's EpochRecord in the undo journal on its host's own disk. It writes
// nothing before the first call of add_barriers(). Continuations run in the order of the calls.
class EpochRecorder {
 public:
  using Continuation = std::function<void()>;
  struct Settings {
    NodeId self{};
    std::filesystem::path snapshot_directory;
    // `on_timeout` is called if a record is not durable after `timeout`.
    std::chrono::milliseconds timeout{};
    std::function<void(const std::string& reason)> on_timeout;
  };

  EpochRecorder(asio::io_context& io_context, const JobLineage& lineage, Settings settings);

  bool is_recording() const { return is_recording_; }
  // The node must not enter the epoch before `on_recorded`.
  void record_epoch(const Configuration& configuration, Continuation on_recorded);
  // Extends the record's range of barriers, in which the node is a member.
  void add_barriers(uint64_t first_barrier_count, uint64_t last_barrier_count,
                    Continuation on_recorded);
  // The job has stopped at a barrier of this node's present epoch.
  void record_stop();

 private:
  void write_record(Continuation on_recorded);

  asio::io_context& io_context_;
  const JobLineage& lineage_;
  const Settings settings_;
  EpochRecord record_;
  bool is_recording_ = false;
  // Of the last record. Only the disk thread accesses it.
  const std::shared_ptr<std::filesystem::path> path_ = std::make_shared<std::filesystem::path>();
  // Writing a snapshot does not delay it.
  DiskThread disk_thread_;
};

}  // namespace tidemark
