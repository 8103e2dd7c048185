#pragma once

#include "cli/job/job_description.h"
#include "cli/launch/control_message.h"

namespace tidemark {

// The file node-I.log, which receives a node's output and result while the launcher is unreachable.
// It is in the run directory, or else in ~/.local/state/tidemark/JOB_ID.
class NodeLog {
 public:
  // `on_message` receives the file's path, and its first error, for a launcher that returns.
  NodeLog(const JobDescription& job, NodeId node,
          std::function<void(const std::string&)> on_message);
  NodeLog(const NodeLog&) = delete;
  ~NodeLog();

  // For the kinds `output`, `error_output`, `stream_text` and `result`.
  void append_event(const ControlMessage& event);

 private:
  void append_text(std::string_view text);

  const std::function<void(const std::string&)> on_message_;
  std::filesystem::path path_;
  FileDescriptor file_;
  bool has_failed_ = false;
  // The key is the descriptor of the rank's stream.
  std::map<int, StreamMerger> mergers_;
};

}  // namespace tidemark
