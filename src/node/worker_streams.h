#pragma once

#include "common/subprocess.h"
#include "node/node.h"
#include "protocol/types/replay_host.h"
#include "stdio/input_pipe.h"
#include "stdio/output_forwarder.h"

namespace tidemark {

// The pipes of one worker's standard streams, and their offsets in the streams of its rank.
class WorkerStreams {
 public:
  // `on_input_error` is that of InputPipeWriter. Throws std::system_error.
  WorkerStreams(asio::io_context& io_context, const NodeOptions& options, OutputForwarder& output,
                Rank rank, const WorkerStart& start,
                std::function<void(const std::string&)> on_input_error);

  // Returns the process's ends of the pipes, by their numbers in the process.
  std::map<int, FileDescriptor> take_worker_ends() { return std::move(worker_ends_); }
  // Answers ReplayStarted.
  void start_repetition();
  // The positions of the worker's next read and writes.
  StreamOffsets get_offsets() const;

 private:
  const WorkerStart start_;
  // Without a launcher, nobody knows what another node has printed.
  const bool has_launcher_;
  std::map<int, FileDescriptor> worker_ends_;
  std::unique_ptr<InputPipeWriter> input_;
  // The write end closes at the end of the input, while bytes may still be unread.
  FileDescriptor input_read_end_;
  std::shared_ptr<OutputPipe> output_;
  std::shared_ptr<OutputPipe> error_;
};

}  // namespace tidemark
