#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <set>
#include <thread>

#include "stdio/delivery_tracker.h"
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

  // With `on_stream_text`, its receiver records the deliveries. Otherwise the forwarder does.
  OutputForwarder(bool is_interactive, DeliveryTracker& deliveries,
                  StreamHandler on_stream_text = {});
  ~OutputForwarder();

  // Copies what the pipes still hold, and stops. Returns errno of the first failed write other than
  // to a closed pipe, or 0. With `has_successors`, other nodes write the incomplete lines
  // of the streams that have not finished here.
  int finish_output(bool has_successors);
  // Follows finish_output(). Returns the last result of StreamMerger::take_error(), or "".
  const std::string& get_stream_error() const { return stream_error_; }

  // Copies the pipe until its writers have closed it.
  void add_pipe(std::shared_ptr<OutputPipe> pipe);
  // Copies `piece` before the bytes that are written to any pipe from now on.
  void add_stream_text(StreamText piece);
  // Copies what the stream's pipe holds, and completes its last line. A StreamHandler gets an end
  // marker at `end_offset` instead.
  void finish_stream(const StreamId& stream, uint64_t end_offset);
  // The stream's process has ended. Its incomplete line waits for the next pipe of that stream, or
  // for the failure of the job.
  void suspend_stream(const StreamId& stream);
  DeliveryTracker& get_deliveries() const { return deliveries_; }

 private:
  struct Source;

  void await_output(std::list<Source>::iterator source);
  // Returns the result of one read().
  ssize_t forward_text(Source& source);
  void forward_remaining_text(Source& source);
  void forward_stream_text(const StreamText& piece);
  void record_delivery(const StreamId& stream, uint64_t end_offset = 0);
  void finish_line(Source& source);
  void print_text(int target, std::string_view text);
  void schedule_flush();

  asio::io_context io_context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_;
  // The key is the target descriptor.
  std::map<int, StreamMerger> mergers_;
  DeliveryTracker& deliveries_;
  const StreamHandler on_stream_text_;
  // The streams that this node has printed, and that have not finished.
  std::set<StreamId> open_streams_;
  std::list<Source> sources_;
  asio::steady_timer flush_timer_{io_context_};
  bool is_flush_scheduled_ = false;
  int write_error_ = 0;
  std::string stream_error_;
  std::thread thread_;
};

}  // namespace tidemark
