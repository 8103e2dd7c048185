#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <map>

namespace tidemark {

// Measures the time in which a starting process and its descendants wait for storage, and so cannot
// report progress. No timeout counts that time. Like ReplayWatchdog, it counts its owner's ticks.
//
// A period counts if they have read at least 1 MiB in it. It also counts if one of them is blocked
// in a file system at its end, as during the lease of an NFS server, but those periods add up to at
// most `unavailable_timeout` between two signs of progress.
class StorageWaitMeter {
 public:
  using Duration = std::chrono::steady_clock::duration;

  // The period is a fraction of `start_timeout`.
  StorageWaitMeter(pid_t process_id, Duration start_timeout, Duration unavailable_timeout);

  void record_progress() { period_time_ = blocked_time_ = {}; }
  // Returns the length of a period that counts, at its end, and otherwise zero.
  Duration advance_time(Duration tick);

 private:
  pid_t process_id_;
  Duration period_;
  Duration unavailable_timeout_;
  Duration period_time_{};
  Duration blocked_time_{};
  // The bytes that each process had read at the end of the previous period.
  std::map<pid_t, uint64_t> read_bytes_;
};

}  // namespace tidemark
