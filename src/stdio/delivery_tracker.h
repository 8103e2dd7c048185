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
  // All text before the cut at `end_offset` is written, apart from the withheld `line`.
  void record_cut(const StreamId& stream, uint64_t end_offset, std::string line);
  void clear_cut(const StreamId& stream);
  // Returns that line, if record_cut() has followed clear_cut().
  std::optional<std::string> find_cut_line(const StreamId& stream, uint64_t end_offset);
  // The launcher has lost text that it had received or awaited. The result is empty until then.
  void record_error(std::string error);
  std::string get_error();
  // The next record_delivery() or record_cut() calls `on_delivery`, which may be empty, with the
  // tracker locked.
  void set_listener(std::function<void()> on_delivery);
  // Calls the listener for other progress, such as that of OutputFiles.
  void notify_listener();

 private:
  struct Stream {
    Progress progress;
    std::string incomplete_line;
    std::optional<std::pair<uint64_t, std::string>> cut;
  };

  std::mutex mutex_;
  std::map<StreamId, Stream> streams_;
  std::string error_;
  std::function<void()> on_delivery_;
};

}  // namespace tidemark
