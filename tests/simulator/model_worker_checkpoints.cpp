// The part of ModelWorker that serves automatic restart.
#include "simulator/model_worker.h"

namespace tidemark::simulator {

void ModelWorker::continue_replay(ReplayPoint point) {
  const CommitState& state = checker_.get_commit_states().at(point.state_index);
  checker_.record_replay(process_, state);
  log_.emplace(loop_.get_random(), point);
  has_replayed_ = true;
  needs_commit_checkpoint_ = point.is_inside_interval;
  if (point.is_inside_interval) loop_.count_branch("replay: from an interval checkpoint");
  held_locks_ = state.held_locks;
  unreproducible_state_index_ = state.unreproducible_state_index;
  if (!state.position) return;
  position_ = *state.position;
  has_position_ = true;
  is_awaiting_barrier_ = rank_program_.instructions.at(position_ - 1).opcode != Opcode::release;
  awaits_granted_ = is_awaiting_barrier_;
}

bool ModelWorker::run_setup() {
  if (std::exchange(has_run_setup_, true) || has_replayed_ || !checkpoints_) return false;
  checker_.record_start_in_main(process_);
  const unsigned percent = checkpoints_->setup_effect_percent;
  if (percent == 0 || !loop_.get_random().draw_chance(percent)) return false;
  send_request(SetupEffectRequest{});
  return true;
}

void ModelWorker::start_log() {
  if (!checkpoints_) return;
  if (!has_replayed_) {
    log_.emplace(loop_.get_random(), LogPosition{add_commit_state({.interval = {process_, 0}})});
    return;
  }
  send_request(log_->record_restart());
  // No second thread runs in the final barrier.
  if (is_awaiting_barrier_ && position_ < rank_program_.instructions.size()) await_granted();
}

uint64_t ModelWorker::add_commit_state(CommitState state) {
  CommitStates& states = checker_.get_commit_states();
  states.push_back(std::move(state));
  return states.size() - 1;
}

void ModelWorker::take_regular_checkpoint() {
  is_checkpoint_due_ = false;
  checkpoint_ = log_->create_checkpoint();
  send_request(CheckpointRequest{checkpoint_.size()});
}

bool ModelWorker::take_commit_checkpoint() {
  if (!log_ || has_commit_checkpoint_ || checkpoints_->unlogged_interval_percent == 0 ||
      (!std::exchange(needs_commit_checkpoint_, false) &&
       !loop_.get_random().draw_chance(checkpoints_->unlogged_interval_percent))) {
    return false;
  }
  loop_.count_branch("checkpoint: part of a commit");
  has_commit_checkpoint_ = true;
  is_checkpoint_due_ = false;
  checkpoint_ = log_->create_checkpoint(/*is_part_of_commit=*/true);
  send_request(CheckpointRequest{.size_bytes = checkpoint_.size(), .is_part_of_commit = true});
  return true;
}

// Some processes have events before the outputs of every second interval.
bool ModelWorker::take_interval_checkpoint() {
  if (checkpoints_->unlogged_interval_percent == 0 || uses_exclusive_pages_ || process_ % 3 != 2 ||
      commit_count_ % 2 == 0) {
    return false;
  }
  needs_commit_checkpoint_ = true;
  is_checkpoint_due_ = false;
  checkpoint_ = log_->create_interval_checkpoint();
  send_request(CheckpointRequest{.size_bytes = checkpoint_.size(), .is_part_of_commit = true});
  file_requests_ = {OutputRequest{.selects_checkpoint = true}};
  return true;
}

// Some processes run a parallel region in each interval. A real worker follows an event with a
// commit checkpoint, which the model does not.
bool ModelWorker::needs_audit() const {
  return process_ % 4 == 1 && !has_commit_checkpoint_ && !needs_commit_checkpoint_ &&
         checkpoints_->unreproducible_events_per_mille == 0;
}

// The other processes with regions leave their first audit to the backup.
bool ModelWorker::request_commit_audit() {
  if (!log_ || !needs_audit() || process_ % 8 != 5 || std::exchange(has_requested_audit_, true))
    return false;
  send_request(log_->record_trial_commit());
  send_request(CommitAuditRequest{});
  return true;
}

void ModelWorker::log_commit(CommitRequest& request) {
  if (request.kind == CommitKind::release) held_locks_.erase(request.lock);
  has_acquired_since_commit_ = false;
  if (!log_) return;
  CommitState state{{process_, ++commit_count_}, position_ + 1, held_locks_};
  request.needs_audit = needs_audit();
  if (keeps_replayed_pages_) {
    if (!has_commit_checkpoint_) state.pages = memory_.copy_usable_pages();
    if (loop_.get_random().draw_below(1000) < checkpoints_->unreproducible_events_per_mille) {
      loop_.count_branch("unsent: unreproducible event");
      request.unreproducible_event = "it has handled a signal";
      unreproducible_state_index_ = checker_.get_commit_states().size();
    }
    state.unreproducible_state_index = unreproducible_state_index_;
  }
  send_request(log_->record_commit(add_commit_state(std::move(state)),
                                   std::exchange(has_commit_checkpoint_, false)));
}

bool ModelWorker::run_checkpoint_actions() {
  if (!log_ || has_commit_checkpoint_) return false;
  Random& random = loop_.get_random();
  const bool can_checkpoint = is_checkpoint_due_ && !has_acquired_since_commit_;
  if (random.draw_below(1000) < checkpoints_->refusals_per_mille) {
    loop_.count_branch("checkpoint: unprotected worker");
    is_checkpoint_due_ = false;
    send_request(UnprotectRequest{"it has called fork"});
  } else if (checkpoints_->marks_per_mille != 0 &&
             random.draw_below(1000) < checkpoints_->marks_per_mille) {
    send_request(UnverifiedRequest{"it has used a local file"});
  } else if (can_checkpoint) {
    take_regular_checkpoint();
  } else if (random.draw_chance(checkpoints_->output_percent)) {
    send_request(log_->record_input());
    if (take_interval_checkpoint()) return true;
    if (checkpoints_->file_lock_percent != 0 &&
        random.draw_chance(checkpoints_->file_lock_percent)) {
      file_requests_ = {FileLockRequest{LockId{UINT64_MAX - random.draw_below(2)}}, OutputRequest{},
                        FileLockRequest{}};
    } else if (random.draw_chance(70)) {
      const unsigned percent = checkpoints_->last_output_percent;
      send_request(OutputRequest{.is_last = percent != 0 && random.draw_chance(percent)});
    }
  } else {
    return false;
  }
  return true;
}

}  // namespace tidemark::simulator
