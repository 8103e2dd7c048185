#include "node/detached_replay.h"

#include "common/overloaded.h"

namespace tidemark {

void DetachedReplay::start_process(const ReplayFiles& files) try {
  if (!files.error.empty()) return finish_replay(files.error);
  WorkerSettings settings = build_worker_settings(context_.options, rank_);
  settings_.log_size = files.log_size;
  settings.replay = std::move(settings_);
  channel_ = std::make_unique<NodeChannel>(
      context_.io_context, settings, context_.node_memory_descriptor,
      [this](const WorkerRequest&) { finish_replay("the program started instead of its replay"); },
      std::bind_front(&DetachedReplay::handle_report, this));
  // The image replaces any program that loads libtidemark. The job's own command might repeat what
  // it does before that, such as truncating a file in a wrapper.
  SubprocessOptions options{.command = {get_trial_program()}};
  add_replay_files(options, files);
  process_ = context_.launcher.start_process(std::move(options), *channel_,
                                             std::bind_front(&DetachedReplay::handle_exit, this));
  channel_->close_worker_descriptors();
  watchdog_.emplace(context_.options.start_timeout, files.longest_input_gap);
} catch (const std::system_error& error) {
  finish_replay(error.what());
}

void DetachedReplay::handle_report(ReplayReport report) {
  watchdog_->record_progress();
  std::visit(
      Overloaded{[&](ReplayStarted) { channel_->send_reply(Acknowledged{}); },
                 [](ReplayProgress) {}, [](const HostLocalOutput&) {},
                 [&](ReplayedPages& replayed) { pages_.push_back(std::move(replayed.image)); },
                 [&](ReplayFailed& failed) { finish_replay(std::move(failed.reason)); },
                 [&](ReplayFinished) { finish_replay({}); }},
      report);
}

void DetachedReplay::handle_exit(int wait_status) {
  exit_description_ = "its process " + describe_wait_status(wait_status);
}

void DetachedReplay::advance_time(ReplayWatchdog::Duration tick) {
  if (!watchdog_) return;
  if (exit_description_ && !channel_->has_unread_requests())
    return finish_replay(*exit_description_);
  if (auto reason = watchdog_->advance_time(tick)) finish_replay(std::move(*reason));
}

void DetachedReplay::finish_replay(std::string error) {
  watchdog_.reset();
  process_.reset();
  channel_.reset();
  if (!error.empty()) pages_.clear();
  std::exchange(on_finished_, {})({std::move(error), std::move(pages_)});
}

}  // namespace tidemark
