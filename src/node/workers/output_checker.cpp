#include "node/workers/output_checker.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/types/configuration.h"

namespace tidemark {
namespace {

constexpr std::string_view kRemedy =
    "give all nodes the same --run-directory on a shared file system";

uint64_t get_offset(const StreamOffsets& offsets, const StreamWriter& writer) {
  return writer.stream.target == STDOUT_FILENO ? offsets.output : offsets.error;
}

}  // namespace

OutputChecker::OutputChecker(const NodeOptions& options, OutputForwarder& forwarder, Rank rank,
                             const WorkerStart& start,
                             std::function<void(const std::string&)> on_unverified_result)
    : forwarder_(forwarder),
      files_(forwarder.get_files()),
      rank_(rank),
      incarnation_(start.incarnation),
      has_replays_(options.restart.mode == RestartMode::automatic),
      run_directory_(options.output_directory),
      on_unverified_result_(std::move(on_unverified_result)),
      usage_(start.stream_usage),
      is_restart_unchecked_(incarnation_ != 0 &&
                            !forwarder.has_checked_process(rank, incarnation_ - 1)),
      has_committed_output_(usage_.has_printed),
      // Under --restart phases, a successor prints the interrupted phase again in any case.
      may_repeat_output_(has_replays_ && usage_.has_requested_output) {
  if (!is_restart_unchecked_) finish_restart_check();
}

void OutputChecker::open_streams(const StreamId& output, const StreamId& error,
                                 const StreamOffsets& start_offsets) {
  if (files_ == nullptr) return;
  writers_ = {{output, incarnation_}, {error, incarnation_}};
  for (const StreamWriter& writer : writers_) {
    files_->open_stream(writer, get_offset(start_offsets, writer));
  }
}

bool OutputChecker::is_stored(const StreamOffsets& offsets) const {
  bool is_stored = true;
  for (const StreamWriter& writer : writers_) {
    const uint64_t offset = get_offset(offsets, writer);
    const OutputFiles::Progress progress = files_->get_progress(writer);
    if (progress.stored_offset < offset) files_->request_storage(writer, offset);
    const bool is_awaiting_check =
        (offset != 0 || has_predecessor_printed_) && !progress.has_earlier_output;
    is_stored &= progress.stored_offset >= offset && !is_awaiting_check;
  }
  return is_stored;
}

void OutputChecker::record_request(const WorkerRequest& request,
                                   const std::function<StreamOffsets()>& get_offsets) {
  usage_.has_requested_output |= std::holds_alternative<OutputRequest>(request);
  const bool is_commit = std::holds_alternative<CommitRequest>(request);
  const bool is_checkpoint = std::holds_alternative<CheckpointRequest>(request);
  if (!is_commit && !is_checkpoint) return;
  // A protected rank announces each output, so a silent one commits without these system calls.
  const bool may_have_printed =
      is_checkpoint || !has_replays_ || usage_.has_requested_output || is_restart_unchecked_;
  if (!usage_.has_printed && may_have_printed) record_offsets(get_offsets());
  if (is_commit && is_restart_unchecked_ && !has_predecessor_printed_) finish_restart_check();
  check_output();
}

void OutputChecker::record_exit(const StreamOffsets& offsets) {
  record_offsets(offsets);
  check_output();
  for (const StreamWriter& writer : writers_) files_->finish_stream(writer);
}

void OutputChecker::record_offsets(const StreamOffsets& offsets) {
  if (offsets.output == 0 && offsets.error == 0) return;
  usage_.has_printed = true;
  has_predecessor_printed_ |= may_repeat_output_;
}

void OutputChecker::check_output() {
  if (is_restart_unchecked_ && has_predecessor_printed_) check_restart();
  if (has_reported_error_) return;
  std::string error = forwarder_.get_write_error();
  if (error.empty() && !forwarder_.is_copying() && usage_.has_printed &&
      !files_->is_directory_shared()) {
    error = fmt::format("its output is only in a directory that other nodes lack; {}", kRemedy);
  }
  has_reported_error_ = !error.empty();
  if (has_reported_error_) on_unverified_result_(error);
}

void OutputChecker::check_restart() {
  bool has_earlier_output = files_ != nullptr;
  if (has_earlier_output && writers_.empty()) return;
  for (const StreamWriter& writer : writers_) {
    const std::optional<bool> is_found = files_->get_progress(writer).has_earlier_output;
    if (!is_found) return;
    has_earlier_output &= *is_found;
  }
  // A process that fails at once may have left no file. Its successor then stores all its bytes.
  has_earlier_output |=
      files_ != nullptr && !has_committed_output_ && files_->is_directory_shared();
  finish_restart_check();
  if (!has_earlier_output) {
    on_unverified_result_(fmt::format(
        "it has printed on another node, so its output may lack or repeat lines; {}", kRemedy));
  } else if (forwarder_.is_copying()) {
    spdlog::warn(
        "rank {} has printed on another node, so the nodes' copy of its output may lack or repeat "
        "lines; `tidemark output --run-directory {}` prints the exact output",
        to_index(rank_), run_directory_.string());
  }
}

void OutputChecker::finish_restart_check() {
  is_restart_unchecked_ = false;
  forwarder_.record_checked_process(rank_, incarnation_);
}

bool OutputChecker::can_move() const {
  return !usage_.has_printed || (files_ != nullptr && files_->is_directory_shared());
}

void prepare_job_output(const NodeOptions& options, OutputForwarder& forwarder,
                        const Configuration& configuration) {
  if (options.send_stream_text || configuration.members.empty()) return;
  const NodeId first_node = configuration.members.front().node;
  const bool is_reporting = options.node == first_node && configuration.epoch == Epoch{1} &&
                            options.layout.replica_count > 1;
  const auto report_missing_receiver = [is_reporting] {
    if (!is_reporting) return;
    spdlog::warn("if a node fails whose ranks have printed, the result will be unverified; {}",
                 kRemedy);
  };
  OutputFiles* const files = forwarder.get_files();
  if (files == nullptr) return report_missing_receiver();
  std::map<NodeId, uint64_t> peers;
  for (const Member& member : configuration.members) {
    if (options.node == first_node || member.node == first_node)
      peers[member.node] = member.incarnation;
  }
  files->open_job(configuration.job_id, std::move(peers), report_missing_receiver);
}

}  // namespace tidemark
