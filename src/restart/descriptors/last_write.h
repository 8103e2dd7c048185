// The program's last write to a file. A replay repeats no write whose result it has, because other
// descriptors and other ranks may have changed the same bytes since. That write is therefore synced
// before each transfer of records to the backup.
#pragma once

#include <atomic>

namespace tidemark {

class LastWrite {
 public:
  void record_write(int descriptor);
  // Stops the log if the file cannot be synced.
  void sync_file();
  bool is_synced() const { return unsynced_descriptor_ < 0; }
  // Returns the descriptor of the last write since the last commit, or -1.
  int get_interval_descriptor() const { return interval_descriptor_; }
  void finish_interval();

 private:
  // The only descriptor that can have writes that are not synced, or -1.
  std::atomic<int> unsynced_descriptor_ = -1;
  std::atomic<int> interval_descriptor_ = -1;
};

inline constinit LastWrite last_write;

// Syncs the last write, and returns once the backup has all records.
void replicate_synced_records();

}  // namespace tidemark
