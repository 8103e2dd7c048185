#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "stdio/output_index.h"

namespace tidemark {

// Stores the streams of one node's ranks in the run directory; see output_index.h. It is
// thread-safe. Its own thread makes all calls on the file system, in the order of the requests.
class OutputFiles {
 public:
  struct Options {
    std::filesystem::path run_directory;
    NodeId node{};
    // If false, the job has only this host, so the page cache outlasts each failure that the job
    // survives.
    bool is_durable = true;
    // Runs on the thread after each change of a Progress or of the error.
    std::function<void()> on_progress;
  };

  struct Progress {
    // The bytes before this offset are stored, or get_error() is not empty.
    uint64_t stored_offset = 0;
    // Whether this node has found the files of the rank's previous process. It is set only after
    // open_stream() has taken effect.
    std::optional<bool> has_earlier_output;
  };

  explicit OutputFiles(Options options);
  OutputFiles(const OutputFiles&) = delete;
  // No handler runs after the destructor, which does not wait for a blocked call.
  ~OutputFiles();

  // Precedes the job's streams. The run directory counts as shared if it has the process tokens of
  // `peers`, which maps nodes to their incarnations. Otherwise `on_unshared_directory` runs on the
  // thread.
  void open_job(uint64_t job_id, std::map<NodeId, uint64_t> peers,
                std::function<void()> on_unshared_directory);
  // The writer's first byte has `start_offset`.
  void open_stream(const StreamWriter& writer, uint64_t start_offset);
  // Blocks while too many bytes are queued. Text that is not numbered is appended.
  void store_text(const StreamWriter& writer, uint64_t offset, std::string text);
  // Stores the first bytes of a stream; see StoredStream::resumed_size_bytes.
  void store_resumed_line(const StreamWriter& writer, std::string line);
  void finish_stream(const StreamWriter& writer);
  // Precedes the cuts of a snapshot, and follows an eviction. A stream with an earlier cut may have
  // a successor by now.
  void clear_cuts();
  // Reads the incomplete line before `end_offset` for a snapshot. The files have that text.
  void cut_stream(const StreamWriter& writer, uint64_t end_offset);
  // The result of the last such call, once it has taken effect.
  std::optional<std::string> find_cut_line(const StreamWriter& writer) const;
  // The job has stopped at that snapshot, so the streams lose those lines.
  void stop_streams();
  // Has the text before `end_offset` made durable as soon as it arrives, instead of periodically.
  void request_storage(const StreamWriter& writer, uint64_t end_offset);
  // Waits until all text is stored. Records an error if the thread makes no progress for `timeout`.
  void flush_text(std::chrono::milliseconds timeout);

  Progress get_progress(const StreamWriter& writer) const;
  bool is_directory_shared() const;
  // Describes the first failure to store text, or is empty. All later text is dropped.
  std::string get_error() const;

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace tidemark
