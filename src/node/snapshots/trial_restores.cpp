#include "node/snapshots/trial_restores.h"

#include <asio/post.hpp>

#include "node/snapshots/resume_context.h"

namespace tidemark {
namespace {

constexpr size_t kMaxTrialCount = 4;

}  // namespace

TrialRestores::TrialRestores(const DetachedReplay::Context& context, DiskThread& disk_thread,
                             Settings settings,
                             std::function<void(const std::string& error)> on_finished)
    : context_(context),
      disk_thread_(disk_thread),
      settings_(std::move(settings)),
      on_finished_(std::move(on_finished)) {
  asio::post(context_.io_context, [this, token = std::weak_ptr(token_)] {
    if (!token.expired()) start_trials();
  });
}

void TrialRestores::start_trials() {
  while (trials_.size() < kMaxTrialCount && started_count_ < settings_.images.size())
    start_trial(settings_.images[started_count_++]);
  if (trials_.empty()) finish_trials({});
}

void TrialRestores::start_trial(const RankImage& image) {
  const Rank rank = image.rank;
  trials_[rank] = nullptr;
  // A log may move the files that the checkpoint has open.
  const ReplaySettings settings{.is_detached = true,
                                .is_from_snapshot = true,
                                .checks_files = image.log.size_bytes == 0,
                                .restored_paths = settings_.restored_paths};
  const auto finish_trial = [this, rank](const ReplayOutcome& outcome) {
    trials_.erase(rank);
    if (outcome.error.empty()) return start_trials();
    finish_trials(fmt::format("rank {} cannot continue, so no file was changed: {}", to_index(rank),
                              outcome.error));
  };
  disk_thread_.post_task_with_continuation([=, this, directory = settings_.directory,
                                            checkpoint = image.checkpoint,
                                            token = std::weak_ptr(token_)] {
    const auto files = std::make_shared<ReplayFiles>();
    try {
      *files = open_image_files(directory, {.checkpoint = checkpoint});
    } catch (const std::exception& error) {
      files->error = error.what();
    }
    return [=, this] {
      if (token.expired()) return;
      trials_[rank] = std::make_unique<DetachedReplay>(context_, rank, settings, finish_trial);
      trials_[rank]->start_process(std::move(*files));
    };
  });
}

void TrialRestores::finish_trials(const std::string& error) {
  token_.reset();
  trials_.clear();
  std::exchange(on_finished_, {})(error);
}

void TrialRestores::advance_time(ReplayWatchdog::Duration tick) {
  std::vector<Rank> ranks;
  ranks.reserve(trials_.size());
  for (const auto& [rank, trial] : trials_) ranks.push_back(rank);
  // The end of a trial may remove any of them, and destroy this object.
  const std::weak_ptr token = token_;
  for (const Rank rank : ranks) {
    if (token.expired()) return;
    if (trials_.contains(rank) && trials_.at(rank)) trials_.at(rank)->advance_time(tick);
  }
}

}  // namespace tidemark
