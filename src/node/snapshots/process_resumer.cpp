#include "node/snapshots/process_resumer.h"

#include <spdlog/spdlog.h>

#include "node/snapshots/resume_context.h"

namespace tidemark {

ProcessResumer::ProcessResumer(const DetachedReplay::Context& context,
                               const ResumePoint& resume_point,
                               std::shared_ptr<const StoredRuntime> runtime,
                               std::shared_ptr<JournalOwnership> ownership,
                               std::function<bool()> has_lease)
    : replay_context_(context),
      resume_point_(resume_point),
      context_(new Context{context.options, resume_point.get_directory(), std::move(runtime),
                           std::move(ownership), std::move(has_lease)}),
      disk_thread_(context.io_context, "--resume " + resume_point.get_directory().string()) {}

void ProcessResumer::handle_configuration(const Configuration& configuration) {
  cancel_preparation();
  local_ranks_.clear();
  for (uint32_t index = 0; index < context_->options.layout.worker_count; ++index) {
    if (configuration.get_primary(to_shard(Rank{index})) == context_->options.node)
      local_ranks_.insert(Rank{index});
  }
}

void ProcessResumer::cancel_preparation() {
  trials_.reset();
  const std::shared_ptr<Preparation> preparation = std::exchange(preparation_, nullptr);
  if (preparation) {
    const std::scoped_lock lock(preparation->mutex);
    preparation->is_cancelled = true;
  }
  // The next epoch may have another coordinator.
  disk_thread_.post_task([context = context_] { context->rollback_lock.reset(); });
}

void ProcessResumer::run_step(std::function<void(Context&, Preparation&)> task,
                              std::function<void()> continuation) {
  disk_thread_.post_task_with_continuation([this, task = std::move(task),
                                            continuation = std::move(continuation),
                                            context = context_, preparation = preparation_] {
    std::optional<ProcessOutcome> failure;
    try {
      task(*context, *preparation);
    } catch (const DamagedSnapshot& error) {
      failure = {.damage = error.what()};
    } catch (const std::exception& error) {
      failure = {.error = error.what()};
    }
    return [this, continuation, preparation, failure] {
      if (preparation != preparation_) return;
      if (failure) return finish_preparation(*failure);
      continuation();
    };
  });
}

void ProcessResumer::prepare_processes(const ProcessRequest& request, ProcessHandler on_prepared) {
  if (request.stage == ProcessStage::trial) return run_trials(request, std::move(on_prepared));
  preparation_ = std::make_shared<Preparation>();
  preparation_->request = request;
  on_prepared_ = std::move(on_prepared);
  if (request.stage != ProcessStage::all) return prepare_on_local_disks();
  run_step(
      [](Context& context, Preparation& preparation) {
        context.verify_images(preparation);
        if (!preparation.request.needs_rollback) return;
        context.lock_exclusively(preparation);
        context.check_generation(preparation);
        preparation.rollback.emplace(context.get_journal(preparation),
                                     preparation.get_barrier_count(),
                                     /*has_other_journals=*/false);
      },
      [this] {
        if (!preparation_->rollback) return finish_trials({});
        preparation_->request.request_trials(
            preparation_->rollback->list_restored_paths(),
            [this, preparation = std::weak_ptr(preparation_)](const std::string& error) {
              if (preparation_ && preparation.lock() == preparation_) finish_trials(error);
            });
      });
}

void ProcessResumer::prepare_on_local_disks() {
  run_step(
      [](Context& context, Preparation& preparation) {
        context.check_job(preparation);
        const ProcessStage stage = preparation.request.stage;
        if (stage == ProcessStage::plan) return context.plan_own_disk(preparation);
        if (stage == ProcessStage::own_disk) context.roll_back_own_disk(preparation);
        std::string& reason = preparation.unverified_reason;
        if (stage == ProcessStage::job || !reason.empty()) return;
        const UndoDirectory journal = context.get_journal(preparation);
        const uint64_t barrier_count = preparation.get_barrier_count();
        reason = find_changed_file(
            journal, barrier_count, preparation.images,
            stage == ProcessStage::own_disk ? FileScope::host_local : FileScope::all);
        if (!reason.empty()) journal.mark_changed_file(barrier_count, reason);
      },
      [this] { finish_preparation({.unverified_reason = preparation_->unverified_reason}); });
}

void ProcessResumer::run_trials(const ProcessRequest& request, ProcessHandler on_finished) {
  std::vector<RankImage> images =
      decode_image_set(request.manifest.processes.value().image_set).images;
  std::erase_if(images, [&](const RankImage& image) { return !local_ranks_.contains(image.rank); });
  trials_.emplace(
      replay_context_, disk_thread_,
      TrialRestores::Settings{context_->directory, std::move(images), request.restored_paths},
      [on_finished = std::move(on_finished)](const std::string& error) {
        on_finished({.error = error});
      });
}

void ProcessResumer::finish_trials(const std::string& error) {
  if (!error.empty()) return finish_preparation({.error = error});
  run_step(&Context::roll_back_files,
           [this] { finish_preparation({.unverified_reason = preparation_->unverified_reason}); });
}

void ProcessResumer::finish_preparation(ProcessOutcome outcome) {
  if (outcome.damage.empty() && outcome.error.empty()) {
    preparation_.reset();
  } else {
    cancel_preparation();
  }
  std::exchange(on_prepared_, {})(std::move(outcome));
}

void ProcessResumer::advance_time(ReplayWatchdog::Duration tick) {
  if (trials_) trials_->advance_time(tick);
}

void ProcessResumer::lock_journal(Rank rank,
                                  std::function<void(bool may_have_snapshot)> on_locked) {
  starts_[rank] = std::make_shared<bool>();
  disk_thread_.post_task_with_continuation(
      [context = context_, has_images = has_images(), on_locked = std::move(on_locked),
       token = std::weak_ptr(starts_[rank])]() -> DiskThread::Continuation {
        bool may_have_snapshot = true;
        try {
          context->lock_shared(has_images);
          may_have_snapshot = context->may_have_snapshot();
        } catch (const SupersededJob&) {
          return {};
        } catch (const std::exception& error) {
          // The rank's first undo record fails likewise, which makes every resume unverified.
          spdlog::warn("locking the undo journal: {}", error.what());
        }
        return [=] {
          if (!token.expired()) on_locked(may_have_snapshot);
        };
      });
}

void ProcessResumer::record_start_in_main(const UndoDirectory& own_journal) {
  if (!context_->options.snapshots.ignores_images) return;
  disk_thread_.post_task([context = context_, id = resume_point_.get_id(), own_journal] {
    context->leave_journal(id, own_journal);
  });
}

void ProcessResumer::check_local_files(std::function<void(std::string reason)> on_change) {
  disk_thread_.post_task_with_continuation(
      [context = context_, on_change = std::move(on_change), id = resume_point_.get_id()] {
        std::optional<std::string>& reason = context->local_change;
        try {
          if (!reason) reason = context->find_local_change(id);
        } catch (const std::exception& error) {
          reason = error.what();
        }
        return reason->empty() ? DiskThread::Continuation() : std::bind_front(on_change, *reason);
      });
}

void ProcessResumer::open_image(
    Rank rank, WorkerStart start, const UndoDirectory& own_journal,
    std::function<void(const std::vector<PathUse>&)> on_path_uses,
    std::function<void(const WorkerStart&, const ReplayFiles&)> on_opened) {
  const ResumePoint::GenerationId& id = resume_point_.get_id();
  starts_[rank] = std::make_shared<bool>();
  disk_thread_.post_task_with_continuation(
      [context = context_, id, own_journal, rank, start = std::move(start),
       on_opened = std::move(on_opened), on_path_uses = std::move(on_path_uses),
       token = std::weak_ptr(starts_[rank])]() mutable {
        const auto files = std::make_shared<ReplayFiles>();
        ImageSet images;
        try {
          context->lock_shared(/*has_images=*/true);
          context->leave_journal(id, own_journal);
          images = context->read_images(id);
          for (const RankImage& image : images.images) {
            if (image.rank != rank) continue;
            *files = open_image_files(context->directory, image);
            start.replay = ReplayPlan{.shard = to_shard(rank), .commit_count = image.commit_count};
            start.checkpoint_streams = image.checkpoint_streams;
            start.snapshot_streams = image.final_streams;
            // The job's executable may load another build of the library by now.
            if (auto& wrapper = start.checkpoint_streams.wrapper)
              wrapper->is_job_executable = false;
          }
        } catch (const std::exception& error) {
          files->error = error.what();
        }
        std::vector<PathUse> path_uses;
        std::ranges::copy_if(images.path_uses, std::back_inserter(path_uses),
                             [rank](const PathUse& use) {
                               return use.kind == PathUseKind::change || use.rank == rank;
                             });
        return [=] {
          if (token.expired()) return;
          on_path_uses(path_uses);
          if (!token.expired()) on_opened(start, *files);
        };
      });
}

}  // namespace tidemark
