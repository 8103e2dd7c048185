#include "simulator/mark_checker.h"

namespace tidemark::simulator {

void MarkChecker::record_request(Rank rank, ProcessIndex process, const WorkerRequest& request) {
  Process& state = processes_[process];
  const auto* commit = std::get_if<CommitRequest>(&request);
  const bool is_mark = std::holds_alternative<UnverifiedRequest>(request);
  const bool is_effect = commit != nullptr || std::holds_alternative<OutputRequest>(request) ||
                         std::holds_alternative<UnprotectRequest>(request) ||
                         std::holds_alternative<SetupEffectRequest>(request);
  if (!is_mark && !is_effect) return;
  permits_mark_ |= is_mark;
  state.has_cause |= is_mark;
  state.awaits_effect = is_effect;
  state.awaits_durable_mark = state.has_cause;
  state.awaits_arrival = commit != nullptr && commit->kind == CommitKind::barrier;
  if (is_effect && !ranks_[rank].first_requester) ranks_[rank].first_requester = process;
}

void MarkChecker::record_reply(Rank rank, ProcessIndex process, const WorkerReply& reply) {
  Process& state = processes_[process];
  if (const auto* granted = std::get_if<Granted>(&reply))
    state.barrier_count = std::max(state.barrier_count, granted->barrier_count);
  if (const auto* initialized = std::get_if<Initialized>(&reply))
    state.barrier_count = initialized->barrier_count;
  if (!std::holds_alternative<Committed>(reply) && !std::holds_alternative<Acknowledged>(reply))
    return;
  if (std::exchange(state.awaits_effect, false) && !ranks_[rank].first_writer)
    ranks_[rank].first_writer = process;
  if (!std::exchange(state.awaits_durable_mark, false)) return;
  requires_mark_ = true;
  if (state.awaits_arrival)
    first_marked_barrier_ = std::min(first_marked_barrier_, state.barrier_count + 1);
}

void MarkChecker::record_node_mark(ProcessIndex process) {
  loop_.count_branch("mark: set by a node");
  processes_[process].has_cause = permits_mark_ = true;
}

void MarkChecker::record_start_in_main(Rank rank, ProcessIndex process) {
  const RankHistory& history = ranks_[rank];
  permits_mark_ |= history.first_requester.has_value();
  if (!history.first_writer || *history.first_writer > process) return;
  loop_.count_branch("mark: repeated effects");
  processes_[process].has_cause = true;
}

void MarkChecker::check_committed_usage(Rank rank, const StreamUsage& usage) {
  loop_.count_branch("streams: usage committed");
  const uint64_t count = usage.input.prefix_size;
  if (std::exchange(ranks_[rank].committed_usage_count, count) < count) return;
  loop_.report_violation(
      "streams", fmt::format("rank {} has lost its StreamUsage number {}", to_index(rank), count));
}

void MarkChecker::check_core_count(Rank rank, uint32_t core_count) {
  RankHistory& history = ranks_[rank];
  const uint32_t previous_count = std::exchange(history.core_count, core_count);
  if (!history.first_writer || previous_count == 0) return;
  loop_.count_branch("start: inherited a core count");
  if (core_count == previous_count) return;
  loop_.report_violation("marks", fmt::format("rank {} starts with {} cores instead of {}",
                                              to_index(rank), core_count, previous_count));
}

void MarkChecker::check_snapshot(const SnapshotHeader& header) {
  if (header.barrier_count < first_marked_barrier_) return;
  loop_.count_branch("mark: in a snapshot");
  if (header.unverified_result) return;
  loop_.report_violation(
      "marks", fmt::format("the snapshot of barrier {} lacks a mark", header.barrier_count));
}

void MarkChecker::check_job_end(int exit_status) {
  if (exit_status == 0 && requires_mark_)
    loop_.report_violation("marks", "the job has lost a mark, and exits with 0");
  if (exit_status == kUnverifiedJobStatus && !permits_mark_)
    loop_.report_violation("marks", "the job is unverified without a cause");
}

}  // namespace tidemark::simulator
