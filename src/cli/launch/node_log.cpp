#include "cli/launch/node_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "cli/job/files.h"
#include "common/files.h"
#include "stdio/output_forwarder.h"

namespace tidemark {

NodeLog::NodeLog(const JobDescription& job, NodeId node,
                 std::function<void(const std::string&)> on_message)
    : on_message_(std::move(on_message)),
      mergers_{{STDOUT_FILENO, StreamMerger(false)}, {STDERR_FILENO, StreamMerger(false)}} {
  try {
    const std::filesystem::path directory = job.run_directory.empty()
                                                ? get_state_directory() / job.job_id
                                                : std::filesystem::path(job.run_directory);
    std::filesystem::create_directories(directory);
    path_ = get_node_file_path(directory, node, "log");
    // The output was meant for the user's terminal, so a new log is private.
    file_ = open_own_file(path_, O_APPEND);
    on_message_(fmt::format("node {} has lost contact with the launcher, and logs to {}",
                            to_index(node), path_.string()));
  } catch (const std::exception& error) {
    has_failed_ = true;
    on_message_(fmt::format("node {} cannot log its output: {}", to_index(node), error.what()));
  }
  append_text("tidemark: the launcher is silent; this node's output continues here\n");
}

NodeLog::~NodeLog() {
  for (auto& [target, merger] : mergers_) write_output(file_.get(), merger.close_streams());
}

void NodeLog::append_event(const ControlMessage& event) {
  if (event.kind == ControlKind::stream_text) {
    const StreamText piece = decode_stream_event(event);
    append_text(mergers_.at(piece.stream.target)
                    .append_stream_text(piece, std::chrono::steady_clock::now()));
  } else {
    append_text(event.kind == ControlKind::result ? "tidemark: result " + event.text + "\n"
                                                  : event.text);
  }
}

void NodeLog::append_text(std::string_view text) {
  const int error = write_output(file_.get(), text);
  if (error == 0 || std::exchange(has_failed_, true)) return;
  on_message_(
      fmt::format("writing {}: {}", path_.string(), std::generic_category().message(error)));
}

}  // namespace tidemark
