#pragma once

#include "channel/replay_messages.h"
#include "common/subprocess.h"
#include "node/node.h"
#include "node/output_filters.h"
#include "node/setup_pipe.h"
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
  WorkerStreams(const WorkerStreams&) = delete;
  ~WorkerStreams();

  // Returns the process's ends of the pipes, by their numbers in the process.
  std::map<int, FileDescriptor> take_worker_ends() { return std::move(worker_ends_); }
  // Answers ReplayStarted. Until then the input has its first bytes, for a wrapper that reads them.
  void start_repetition(const ReplayStarted& report, pid_t process_id);
  // See kPipeInodesVariable and kProgramPipesVariable.
  void add_environment_entries(std::vector<std::string>& entries) const;
  // `process_id` is that of the initialized program. See OutputFilters.
  void record_filters(pid_t process_id);
  bool has_unfinished_filter() const { return filters_.has_unfinished_filter(); }
  // See FilterInputGap.
  void record_filter_input_gap() { has_filter_input_gap_ = true; }
  // Keeps the result of add_output_guard(). See resolve_shadow_files() for `follows_epilogue`.
  void set_guard_table(FileDescriptor table, bool follows_epilogue) {
    guard_table_ = std::move(table);
    follows_epilogue_ = follows_epilogue;
  }
  void record_finalization();
  // No replay will repeat the incomplete lines, so the destructor has them written.
  void record_missing_protection() { has_replays_ = false; }
  // Returns false if a restart could have that effect.
  bool can_restart_filters() const;
  // The positions of the worker's next read and writes.
  StreamOffsets get_offsets() const;
  // Returns whether no byte has passed the process's standard streams since get_offsets() was
  // `offsets`. It is false if one is a pipe, a socket or a terminal that the node does not see.
  bool are_unused_since(const StreamOffsets& offsets, pid_t process_id) const;
  // Whether the process has received input that the other nodes lack.
  bool has_unreplicated_input() const {
    return input_ && input_->get_offset() > kReplicatedInputSize;
  }
  // Returns whether the output before `offsets` is delivered, apart from incomplete lines.
  bool is_delivered(const StreamOffsets& offsets) const;
  // Like get_offsets(), but an output offset is that of the first byte which is not delivered.
  StreamOffsets get_delivered_offsets() const;
  // Like get_offsets(), but with the incomplete lines as bytes, which a replay writes first.
  // For `output_transcript_size`, see CheckpointRequest.
  StreamOffsets record_checkpoint(std::optional<uint64_t> output_transcript_size);
  // For a rank that has finished: has its incomplete lines written, or sends the launcher its end
  // markers. Returns the offsets whose delivery completes that.
  StreamOffsets finish_output();
  bool is_output_finished(const StreamOffsets& end_offsets) const;

 private:
  void seek_input(uint64_t offset);
  // Whether a filter appends to the file of its predecessor.
  bool is_continued_file(const OutputFilters::File& file) const;
  // Reports each file of a filter in which this restart loses or repeats output, once.
  void check_filter_files();
  void send_filter_event(FilterEvent event);
  void report_filter_file(const std::string& path, bool has_repetition);

  OutputForwarder& forwarder_;
  const WorkerStart start_;
  // Without a launcher, nobody knows what another node has printed.
  const bool has_launcher_;
  bool has_replays_;
  std::map<int, FileDescriptor> worker_ends_;
  OutputFilters filters_;
  FileDescriptor guard_table_;
  bool follows_epilogue_ = false;
  bool has_finished_ = false;
  bool has_filter_input_gap_ = false;
  // How the input of this process's filters relates to that of its predecessor's.
  bool lacks_filter_input_ = false;
  bool repeats_filter_input_ = false;
  std::set<std::string> checked_paths_;
  // The files that the filters appended to before they got their input again, with their sizes
  // then.
  std::map<std::string, uint64_t> appended_file_sizes_;
  // The offsets at which the program had not yet written to a filter.
  StreamOffsets transcript_origin_ = start_.checkpoint_streams;
  // Assigns `input_`, which must be empty.
  std::function<void(FileDescriptor write_end, uint64_t offset)> start_input_;
  std::unique_ptr<InputPipeWriter> input_;
  // The write end closes at the end of the input, while bytes may still be unread.
  FileDescriptor input_read_end_;
  std::shared_ptr<OutputPipe> output_;
  std::shared_ptr<OutputPipe> error_;
  std::shared_ptr<SetupPipe> setup_pipe_;
};

}  // namespace tidemark
