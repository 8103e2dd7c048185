#pragma once

#include <functional>
#include <mutex>

#include "stdio/stream_merger.h"

namespace tidemark {

// Records how much of each rank's stream no longer depends on this node: the launcher has received
// it, or, without a launcher, the node has written it. It is thread-safe.
class DeliveryTracker {
 public:
  struct Progress {
    uint64_t end_offset = 0;
    // The bytes from here to `end_offset` are an incomplete line that the node has not written.
    uint64_t written_offset = 0;
  };

  // `incomplete_line` ends at `end_offset`. The recorded end offset never decreases.
  void record_delivery(const StreamId& stream, uint64_t end_offset,
                       std::string_view incomplete_line = {});
  Progress get_progress(const StreamId& stream);
  // Returns the bytes of the incomplete line from `min_offset` on, if it reaches `end_offset`.
  std::string get_incomplete_line(const StreamId& stream, uint64_t min_offset, uint64_t end_offset);
  // The next record_delivery() calls `on_delivery`, which may be empty, with the tracker locked.
  void set_listener(std::function<void()> on_delivery);
  // Calls the listener for other progress, such as that of OutputFiles.
  void notify_listener();

 private:
  struct Stream {
    Progress progress;
    std::string incomplete_line;
  };

  std::mutex mutex_;
  std::map<StreamId, Stream> streams_;
  std::function<void()> on_delivery_;
};

}  // namespace tidemark
