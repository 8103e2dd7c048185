#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <thread>

#include "stdio/output_pipe.h"

namespace tidemark {

// Writes text to a stream that other processes may share, so that short lines stay whole. Blocks,
// also if the descriptor is non-blocking. Returns errno, or 0 after success.
int write_output(int descriptor, std::string_view text);

// Copies workers' output to the node's, through a StreamMerger for each stream. It has its own
// thread, so a reader that is slow blocks the workers that print and never the node. Output that
// cannot be written is dropped, and finish_output() returns the error.
class OutputForwarder {
 public:
  // Receives the ranks' streams instead of the node's output, on the forwarder's thread. It may
  // block.
  using StreamHandler = std::function<void(const StreamText&)>;

  explicit OutputForwarder(bool is_interactive, StreamHandler on_stream_text = {});
  ~OutputForwarder();

  // Copies what the pipes still hold, and stops. Returns errno of the first failed write other than
  // to a closed pipe, or 0.
  int finish_output();

  // Copies the pipe until its writers have closed it.
  void add_pipe(std::shared_ptr<OutputPipe> pipe);

 private:
  struct Source;

  void await_output(std::list<Source>::iterator source);
  // Returns the result of one read().
  ssize_t forward_text(Source& source);
  void finish_line(Source& source);
  void print_text(int target, std::string_view text);
  void schedule_flush();

  asio::io_context io_context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_;
  // The key is the target descriptor.
  std::map<int, StreamMerger> mergers_;
  const StreamHandler on_stream_text_;
  std::list<Source> sources_;
  asio::steady_timer flush_timer_{io_context_};
  bool is_flush_scheduled_ = false;
  int write_error_ = 0;
  std::thread thread_;
};

}  // namespace tidemark
