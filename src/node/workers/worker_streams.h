#pragma once

#include "channel/replay_messages.h"
#include "common/subprocess.h"
#include "node/options/node_options.h"
#include "node/workers/output_checker.h"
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
                std::function<void(const std::string&)> on_input_error,
                std::function<void(const std::string&)> on_unverified_result);
  WorkerStreams(const WorkerStreams&) = delete;
  ~WorkerStreams();

  // Returns the process's ends of the pipes, by their numbers in the process.
  std::map<int, FileDescriptor> take_worker_ends() { return std::move(worker_ends_); }
  // Answers ReplayStarted. Until then the input has its first bytes, for a wrapper that reads them.
  void start_repetition();
  // See kPipeInodesVariable and kProgramPipesVariable.
  void add_environment_entries(std::vector<std::string>& entries) const;
  // For a program that is the node's own child, and has initialized. Frees two descriptors.
  void close_unused_program_pipes() {
    output_->close_unused_program_pipe();
    error_->close_unused_program_pipe();
  }
  // No replay will repeat the incomplete lines, so the destructor has them written.
  void record_missing_protection() { has_replays_ = false; }
  // The positions of the worker's next read and writes.
  StreamOffsets get_offsets() const;
  // Returns whether no byte has passed the process's standard streams since get_offsets() was
  // `offsets`. It is false if one is a pipe, a socket or a terminal that the node does not see,
  // unless /proc has `unused_pipe_name` for it.
  bool are_unused_since(const StreamOffsets& offsets, pid_t process_id,
                        const std::string& unused_pipe_name) const;
  // Whether the process has received input that the other nodes lack, or could not compare.
  bool has_unreplicated_input() const;
  // Whether the rank gets this node's own input, whose end no other node could compare yet.
  bool has_open_own_input() const;
  // Returns whether the output before `offsets` is delivered, apart from incomplete lines.
  bool is_delivered(const StreamOffsets& offsets) const;
  // Returns whether the files in the run directory, if there are any, have that output.
  bool is_stored(const StreamOffsets& offsets) const {
    return !checker_ || checker_->is_stored(offsets);
  }
  void set_phase_outputs(PhaseOutputs outputs) { phase_outputs_ = std::move(outputs); }
  void set_sample_output(SampleOutput output);
  // Precedes the handling of `request`. Returns the rank's usage if the backups need it first.
  std::optional<StreamUsage> record_request(const WorkerRequest& request);
  // Returns the rank's usage if it differs from the last result.
  std::optional<StreamUsage> take_changed_usage();
  // Follows the delivery of the output of a rank that has finished. Returns the usage that the
  // backups need before its exit; see Recovery::record_failures().
  std::optional<StreamUsage> record_exit();
  // For a periodic call; see OutputChecker::check_output(). It also reports a launcher's error.
  void check_output();
  // See InputPipeWriter::check_sentinel().
  bool has_read_other_input() const { return input_ && input_->check_sentinel(); }
  bool can_move_output() const { return !checker_ || checker_->can_move(); }
  // Like get_offsets(), but an output offset is that of the first byte which is not delivered.
  StreamOffsets get_delivered_offsets() const;
  // Like get_offsets(), but with the incomplete lines as bytes, which a replay writes first.
  StreamOffsets record_checkpoint();
  // For a SnapshotCut, once the worker's output is delivered: has the receivers withhold their
  // incomplete lines until end_cut(), which does nothing without such a cut.
  void begin_cut();
  void end_cut();
  bool is_cut() const { return cut_offsets_.has_value(); }
  // Returns the offsets with those lines once all earlier text is written. The forwarder's
  // DeliveryTracker calls its listener then.
  std::optional<StreamOffsets> find_cut_offsets() const;
  // For a rank that has finished: has its incomplete lines written, or sends the launcher its end
  // markers. Returns the offsets whose delivery completes that.
  StreamOffsets finish_output();
  bool is_output_finished(const StreamOffsets& end_offsets) const;

 private:
  // Starts the outputs at offset 0, without what the job of a snapshot has printed.
  void continue_snapshot_streams();
  // Calls `function` with each pipe and its offset, unless that is 0.
  void for_each_cut_stream(const std::function<void(const StreamId&, uint64_t)>& function) const;
  void seek_input(uint64_t offset);
  void check_input();

  OutputForwarder& forwarder_;
  const WorkerStart start_;
  // Without a launcher, nobody knows what another node has printed.
  const bool has_launcher_;
  bool has_replays_;
  std::map<int, FileDescriptor> worker_ends_;
  std::function<void(const std::string&)> on_unverified_result_;
  // These three are unused with a launcher. Only rank 0 has the cache.
  std::optional<OutputChecker> checker_;
  InputCache* own_input_ = nullptr;
  StreamUsage replicated_usage_ = start_.stream_usage;
  PhaseOutputs phase_outputs_ = start_.stream_usage.phase_outputs;
  SampleOutput sample_output_ = start_.stream_usage.sample_output;
  std::string sample_host_id_ = start_.stream_usage.sample_host_id;
  bool has_reported_sample_ = false;
  bool has_reported_input_ = false;
  bool has_reported_launcher_error_ = false;
  std::optional<StreamOffsets> cut_offsets_;
  // Assigns `input_`, which must be empty.
  std::function<void(FileDescriptor write_end, uint64_t offset)> start_input_;
  std::unique_ptr<InputPipeWriter> input_;
  // The write end closes at the end of the input, while bytes may still be unread.
  FileDescriptor input_read_end_;
  std::shared_ptr<OutputPipe> output_;
  std::shared_ptr<OutputPipe> error_;
};

}  // namespace tidemark
