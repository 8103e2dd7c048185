#include "node/worker_streams.h"

#include <fcntl.h>

namespace tidemark {

WorkerStreams::WorkerStreams(asio::io_context& io_context, const NodeOptions& options,
                             OutputForwarder& output, Rank rank, const WorkerStart& start,
                             std::function<void(const std::string&)> on_input_error)
    : start_(start), has_launcher_(options.send_stream_text != nullptr) {
  using enum OutputPipe::Kind;
  OutputPipe::Kind kind = start.replay ? replayed : original;
  if (options.restart.mode == RestartMode::phases) kind = unnumbered;
  const auto open_output = [&](int target) {
    Pipe pipe = create_pipe();
    worker_ends_[target] = std::move(pipe.write_end);
    auto read_end = std::make_shared<OutputPipe>(
        std::move(pipe.read_end), StreamId{rank, start.first_incarnation, target}, kind);
    output.add_pipe(read_end);
    return read_end;
  };
  output_ = open_output(STDOUT_FILENO);
  error_ = open_output(STDERR_FILENO);
  if (rank != Rank{0} || options.input == nullptr) return;
  Pipe pipe = create_pipe();
  input_ = std::make_unique<InputPipeWriter>(io_context, *options.input, std::move(pipe.write_end),
                                             std::move(on_input_error), start.logged_streams.input);
  input_read_end_ = FileDescriptor(check_system_call(
      ::fcntl(pipe.read_end.get(), F_DUPFD_CLOEXEC, 0), "duplicating a descriptor"));
  worker_ends_[STDIN_FILENO] = std::move(pipe.read_end);
}

void WorkerStreams::start_repetition() {
  const StreamOffsets printed = has_launcher_ ? StreamOffsets{} : start_.logged_streams;
  output_->start_repetition(start_.checkpoint_streams.output, printed.output);
  error_->start_repetition(start_.checkpoint_streams.error, printed.error);
}

StreamOffsets WorkerStreams::get_offsets() const {
  return {input_ ? input_->get_offset() - count_unread_bytes(input_read_end_.get()) : 0,
          output_->get_end_offset(), error_->get_end_offset()};
}

}  // namespace tidemark
