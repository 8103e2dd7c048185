#pragma once

#include "common/stream_usage.h"
#include "node/options/node_options.h"
#include "protocol/types/replay_host.h"
#include "stdio/output_forwarder.h"

namespace tidemark {

// Decides whether the output of one worker is exact in a job without a launcher.
//
// Bytes that a node has written to its own output may be lost with its machine, and no other node
// knows which they are. So a rank that has printed continues exactly on another node only if that
// finds the files of OutputFiles. A write error makes the result unverified too.
class OutputChecker {
 public:
  OutputChecker(const NodeOptions& options, OutputForwarder& forwarder, Rank rank,
                const WorkerStart& start,
                std::function<void(const std::string& reason)> on_unverified_result);

  // The worker's first bytes have `start_offsets` in these streams.
  void open_streams(const StreamId& output, const StreamId& error,
                    const StreamOffsets& start_offsets);
  // Returns whether the files have the bytes before `offsets`. If not, they store them soon, and
  // the forwarder's DeliveryTracker calls its listener.
  bool is_stored(const StreamOffsets& offsets) const;

  // Precedes the handling of each request. `get_offsets` returns those of the worker.
  void record_request(const WorkerRequest& request,
                      const std::function<StreamOffsets()>& get_offsets);
  void record_exit(const StreamOffsets& offsets);
  // Reports what has become known without a request.
  void check_output();
  // The rank's usage, apart from its input.
  const StreamUsage& get_usage() const { return usage_; }
  // Whether a restart on another node would be exact, unless the rank prints first.
  bool can_move() const;

 private:
  void record_offsets(const StreamOffsets& offsets);
  void check_restart();
  void finish_restart_check();

  OutputForwarder& forwarder_;
  OutputFiles* const files_;
  const Rank rank_;
  const uint32_t incarnation_;
  const bool has_replays_;
  const std::filesystem::path run_directory_;
  const std::function<void(const std::string&)> on_unverified_result_;
  StreamUsage usage_;
  // They are empty before open_streams(), and without files.
  std::vector<StreamWriter> writers_;
  // The previous process ran on another node, and its output is not yet found or marked.
  bool is_restart_unchecked_;
  const bool has_committed_output_;
  bool has_predecessor_printed_ = has_committed_output_;
  // That process may have printed after its last commit. This one repeats that before its first.
  bool may_repeat_output_;
  bool has_reported_error_ = false;
};

// Follows each change of the job's members. Opens the job in the forwarder's files, and has the
// first member say once if a restart would be unverified.
void prepare_job_output(const NodeOptions& options, OutputForwarder& forwarder,
                        const Configuration& configuration);

}  // namespace tidemark
