#pragma once

#include "node/replay/detached_replay.h"
#include "snapshot/disk_thread.h"
#include "snapshot/process_images.h"

namespace tidemark {

// Restores images of a snapshot on trial, a few at a time. Its processes are killed with this
// object.
class TrialRestores {
 public:
  struct Settings {
    std::filesystem::path directory;
    std::vector<RankImage> images;
    // The rollback will restore these, so the trials do not look for files at or below them.
    std::vector<std::string> restored_paths;
  };

  // `on_finished` gets the first error, or "". It runs at most once, never in this constructor, and
  // may destroy this object.
  TrialRestores(const DetachedReplay::Context& context, DiskThread& disk_thread, Settings settings,
                std::function<void(const std::string& error)> on_finished);

  void advance_time(ReplayWatchdog::Duration tick);

 private:
  void start_trials();
  void start_trial(const RankImage& image);
  void finish_trials(const std::string& error);

  const DetachedReplay::Context& context_;
  DiskThread& disk_thread_;
  const Settings settings_;
  std::function<void(const std::string& error)> on_finished_;
  // A null entry waits for its files.
  std::map<Rank, std::unique_ptr<DetachedReplay>> trials_;
  size_t started_count_ = 0;
  // The continuations of the disk thread have weak references to it. It is null after the end.
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace tidemark
