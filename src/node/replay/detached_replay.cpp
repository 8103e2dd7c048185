#include "node/replay/detached_replay.h"

#include <spdlog/spdlog.h>

#include "common/overloaded.h"
#include "node/workers/worker_exit.h"

namespace tidemark {
namespace {

// The delay before a killed rebuild starts again doubles, so that a memory shortage can end.
constexpr ReplayWatchdog::Duration kMinRetryDelay = std::chrono::milliseconds(50);
constexpr ReplayWatchdog::Duration kMaxRetryDelay = std::chrono::seconds(10);

}  // namespace

void DetachedReplay::start_process(ReplayFiles files) try {
  if (!files.error.empty()) return finish_replay(files.error);
  WorkerSettings settings = build_worker_settings(context_.options, rank_);
  settings_.log_size = files.log_size;
  settings.replay = settings_;
  channel_ = std::make_unique<NodeChannel>(
      context_.io_context, settings, context_.node_memory_descriptor,
      [this](const WorkerRequest&) { finish_replay("the program started instead of its replay"); },
      std::bind_front(&DetachedReplay::handle_report, this));
  // The image replaces any program that loads libtidemark. The job's own command might repeat what
  // it does before that, such as truncating a file in a wrapper.
  SubprocessOptions options{.command = {get_trial_program()}};
  add_replay_files(options, files);
  external_chunks_ = files.external_chunks;
  process_ = context_.launcher.start_process(std::move(options), *channel_,
                                             std::bind_front(&DetachedReplay::handle_exit, this));
  channel_->close_worker_descriptors();
  watchdog_.emplace(context_.options.start_timeout, files.longest_input_gap);
  storage_waits_.emplace(*process_, context_.options.start_timeout,
                         context_.options.unavailable_timeout);
  // A failed audit loses no data, and its files may be retired while it runs.
  if (!settings_.pages.empty()) rebuild_files_ = std::move(files);
} catch (const std::system_error& error) {
  finish_replay(error.what());
}

void DetachedReplay::handle_report(ReplayReport report) {
  watchdog_->record_progress();
  storage_waits_->record_progress();
  std::visit(
      Overloaded{[&](ReplayStarted) { channel_->send_reply(Acknowledged{}); },
                 [](ReplayProgress) {}, [](const PhaseOutputReport&) {},
                 [](const LocalOutputReport&) {}, [](const HostLocalOutput&) {},
                 [](const HostDependency&) {}, [](ShellCommandStarted) {}, [](ShellCommandEnded) {},
                 [](const SnapshotCut&) {},
                 [&](ReplayedPages& replayed) { pages_.push_back(std::move(replayed.image)); },
                 [&](ReplayFailed& failed) { finish_replay(std::move(failed.reason)); },
                 [&](ReplayFinished) { finish_replay({}); }},
      report);
}

void DetachedReplay::handle_exit(int wait_status) { wait_status_ = wait_status; }

void DetachedReplay::handle_early_exit(int wait_status) {
  const std::string description = "its process " + describe_wait_status(wait_status);
  if (!rebuild_files_ || retry_time_ >= context_.options.unavailable_timeout ||
      classify_worker_exit(rank_, wait_status, false).kind != WorkerExit::Kind::killed) {
    return finish_replay(description);
  }
  spdlog::warn("the rebuild of the pages of rank {} starts again: {}", to_index(rank_),
               description);
  wait_status_.reset();
  pages_.clear();
  process_.reset();
  channel_.reset();
  watchdog_.reset();
  retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
  next_start_time_ = retry_time_ + retry_delay_;
}

void DetachedReplay::advance_time(ReplayWatchdog::Duration tick) {
  if (retry_delay_.count() != 0) retry_time_ += tick;
  if (next_start_time_ && retry_time_ >= *next_start_time_) {
    next_start_time_.reset();
    return start_process(std::move(*rebuild_files_));
  }
  if (!watchdog_) return;
  if (wait_status_ && !channel_->has_unread_requests()) return handle_early_exit(*wait_status_);
  if (auto reason = watchdog_->advance_time(tick - storage_waits_->advance_time(tick)))
    finish_replay(std::move(*reason));
}

void DetachedReplay::finish_replay(std::string error) {
  watchdog_.reset();
  process_.reset();
  channel_.reset();
  if (!error.empty()) pages_.clear();
  std::exchange(on_finished_, {})({std::move(error), std::move(pages_)});
}

}  // namespace tidemark
