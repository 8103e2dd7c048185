#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <list>
#include <set>
#include <thread>

#include "stdio/delivery_tracker.h"
#include "stdio/output_files.h"
#include "stdio/output_pipe.h"

namespace tidemark {

// Writes text to a stream that other processes may share, so that short lines stay whole. Blocks,
// also if the descriptor is non-blocking. Returns errno, or 0 after success.
int write_output(int descriptor, std::string_view text);
// Returns errno of a write to the standard output or error that a network file system had accepted
// and has failed since, or 0.
int find_delayed_write_error();
// Makes the standard output and error durable if they are files. Returns errno, or 0.
int sync_output();
// Returns whether no other text can follow this process's standard output; see LineMerger.
bool is_sole_output_writer();

// Passes the workers' output to its receiver, a launcher or OutputFiles. Without a launcher it also
// copies it to the node's output, through a StreamMerger for each stream. It has its own thread, so
// a reader that is slow blocks the workers that print and never the node. Output that cannot be
// written is dropped; see get_write_error().
class OutputForwarder {
 public:
  // Receives the ranks' streams instead of the node's output, on the forwarder's thread. It may
  // block.
  using StreamHandler = std::function<void(const StreamText&)>;

  struct Options {
    bool is_interactive = false;
    // If set, its receiver records the deliveries. Otherwise the forwarder does.
    StreamHandler on_stream_text;
    // It must outlive the forwarder.
    OutputFiles* files = nullptr;
    // If false, only `files` gets the text.
    bool is_copying = true;
  };

  OutputForwarder(Options options, DeliveryTracker& deliveries);
  ~OutputForwarder();

  // Copies what the pipes still hold, and stops. With `has_successors`, other nodes write the
  // incomplete lines of the streams that have not finished here.
  void finish_output(bool has_successors);
  // Describes the first failed write other than to a closed pipe, or is empty.
  std::string get_write_error() const;
  // Follows finish_output(). Returns the last result of StreamMerger::take_error(), or "".
  const std::string& get_stream_error() const { return stream_error_; }

  // Forwards the pipe of the rank's process `incarnation` until its writers have closed it.
  void add_pipe(std::shared_ptr<OutputPipe> pipe, uint32_t incarnation);
  // Copies `piece`, which the files have, before the bytes that are written to any pipe from now
  // on.
  void add_stream_text(StreamText piece);
  // Likewise gives the files the incomplete line of a snapshot, with which the stream begins.
  void store_resumed_line(const StreamWriter& writer, std::string line);
  // Copies what the stream's pipe holds, and completes its last line. A StreamHandler gets an end
  // marker at `end_offset` instead.
  void finish_stream(const StreamId& stream, uint64_t end_offset);
  // The stream's process has ended. Its incomplete line waits for the next pipe of that stream, or
  // for the failure of the job.
  void suspend_stream(const StreamId& stream);
  DeliveryTracker& get_deliveries() const { return deliveries_; }
  OutputFiles* get_files() const { return options_.files; }
  bool is_copying() const { return options_.is_copying; }

  // For one thread. The output up to the rank's process `incarnation` is exact or marked, and this
  // node knows which bytes that process has printed.
  void record_checked_process(Rank rank, uint32_t incarnation) {
    checked_processes_.emplace(rank, incarnation);
  }
  bool has_checked_process(Rank rank, uint32_t incarnation) const {
    return checked_processes_.contains({rank, incarnation});
  }

 private:
  struct Source;

  void await_output();
  void forward_ready_sources();
  // Returns the result of one read().
  ssize_t forward_text(Source& source);
  void store_piece(const Source& source, const OutputPipe::Piece& piece);
  void forward_remaining_text(Source& source);
  void forward_stream_text(const StreamText& piece);
  void print_stream_text(StreamMerger& merger, const StreamText& piece);
  void record_delivery(const StreamId& stream, uint64_t end_offset = 0);
  void finish_line(Source& source);
  void print_text(int target, std::string_view text);
  void schedule_flush();

  asio::io_context io_context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_;
  // The key is the target descriptor.
  std::map<int, StreamMerger> mergers_;
  DeliveryTracker& deliveries_;
  const Options options_;
  std::set<std::pair<Rank, uint32_t>> checked_processes_;
  // The latest incarnation whose text the files have received.
  std::map<StreamId, uint32_t> stored_incarnations_;
  // The streams that this node has printed, and that have not finished.
  std::set<StreamId> open_streams_;
  // An epoll instance with the pipes of all sources.
  asio::posix::stream_descriptor pipe_events_;
  std::list<Source> sources_;
  asio::steady_timer flush_timer_{io_context_};
  bool is_flush_scheduled_ = false;
  bool has_printed_ = false;
  std::atomic<int> write_error_ = 0;
  std::string stream_error_;
  std::thread thread_;
};

}  // namespace tidemark
