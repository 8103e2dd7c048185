#include "snapshot/local_disks.h"

#include "snapshot/local_journal.h"

namespace tidemark {

LocalDisks::LocalDisks(asio::io_context& io_context, PeerCalls& calls, DiskThread& disk_thread,
                       JobLineage& lineage, Settings settings)
    : calls_(calls),
      disk_thread_(disk_thread),
      lineage_(lineage),
      settings_(std::move(settings)),
      replicator_(io_context, calls, settings_.self, lineage, settings_.find_termination),
      fetcher_(calls, disk_thread, settings_.self, settings_.options.resume_directory),
      epoch_recorder_(io_context, lineage,
                      {settings_.self, settings_.options.get_journal_directory(),
                       settings_.write_timeout, settings_.on_write_timeout}) {}

void LocalDisks::handle_configuration() {
  // The requests in the directory of a trial job are those of the real job.
  if (!settings_.options.accepts_used_directory) replicator_.handle_configuration();
  fetcher_.handle_configuration();
  for (const auto& handle_request : std::exchange(early_requests_, {})) handle_request();
}

bool LocalDisks::try_handle_request(Epoch epoch, const PeerRequest& request,
                                    const PeerCalls::ReplyHandler& send_reply) {
  if (const auto* mark = std::get_if<MarkRequest>(&request)) {
    replicator_.handle_request(*mark, send_reply);
  } else if (const auto* rollback = std::get_if<RollbackRequest>(&request)) {
    run_in_epoch(epoch, std::bind_front(&LocalDisks::roll_back_disk, this, *rollback, send_reply));
  } else if (const auto* trial = std::get_if<TrialRequest>(&request)) {
    run_in_epoch(epoch, std::bind_front(&LocalDisks::run_trials, this, *trial, send_reply));
  } else if (const auto* query = std::get_if<DiskQuery>(&request)) {
    run_in_epoch(epoch, std::bind_front(&LocalDisks::answer_query, this, *query, send_reply));
  } else if (const auto* removal = std::get_if<MarkRemoval>(&request)) {
    // The ranks of a later epoch may have made new marks.
    if (epoch != calls_.get_epoch()) return true;
    answer_on_disk_thread(
        removal->lineage_id,
        [removal = *removal](const auto& journal) {
          remove_marks(journal, removal);
          return Acknowledgement{};
        },
        send_reply);
  } else {
    return false;
  }
  return true;
}

void LocalDisks::run_in_epoch(Epoch epoch, std::function<void()> task) {
  if (epoch == calls_.get_epoch()) return task();
  if (epoch > calls_.get_epoch())
    early_requests_.emplace_back([=, this] { run_in_epoch(epoch, task); });
}

void LocalDisks::prepare_publication(const PublishRequest& request,
                                     std::function<void()> on_prepared) {
  const Manifest manifest = decode_manifest(request.manifest_text);
  if (!manifest.processes || !manifest.processes->has_images()) return on_prepared();
  const uint64_t barrier_count = manifest.header.barrier_count;
  epoch_recorder_.add_barriers(barrier_count, barrier_count, std::move(on_prepared));
}

// A later resume considers this job only once all members have their records; see roll_back_disk().
void LocalDisks::answer_query(const DiskQuery& query, const PeerCalls::ReplyHandler& send_reply) {
  lineage_.set_resumed_lineage(query.lineage_id);
  const auto send_survey = [=, this] {
    answer_on_disk_thread(
        query.lineage_id, [query](const auto& journal) { return survey_disk(journal, query); },
        send_reply);
  };
  query.needs_rollback ? epoch_recorder_.add_barriers(0, 0, send_survey) : send_survey();
}

void LocalDisks::roll_back_disk(const RollbackRequest& request,
                                const PeerCalls::ReplyHandler& send_reply) {
  const Manifest manifest = decode_manifest(request.manifest_text);
  const auto start_rollback = [=, this, epoch = calls_.get_epoch()] {
    if (epoch != calls_.get_epoch()) return;
    settings_.prepare_processes(
        {.manifest_name = request.manifest_name,
         .manifest = manifest,
         .needs_rollback = request.needs_rollback,
         .stage = request.stage,
         .has_other_journals = request.has_other_journals},
        [send_reply](const ProcessOutcome& outcome) {
          // Other disks may have been rolled back by now.
          send_reply(RollbackReply{outcome.error + outcome.damage, outcome.unverified_reason});
        });
  };
  if (!request.needs_rollback || request.stage == ProcessStage::shared_files)
    return start_rollback();
  epoch_recorder_.add_barriers(0, manifest.header.barrier_count, start_rollback);
}

void LocalDisks::run_trials(const TrialRequest& request,
                            const PeerCalls::ReplyHandler& send_reply) const {
  settings_.prepare_processes(
      {.manifest = decode_manifest(request.manifest_text),
       .stage = ProcessStage::trial,
       .restored_paths = request.restored_paths},
      [send_reply](const ProcessOutcome& outcome) { send_reply(RollbackReply{outcome.error}); });
}

void LocalDisks::answer_on_disk_thread(uint64_t lineage_id,
                                       std::function<PeerReply(const UndoDirectory&)> task,
                                       const PeerCalls::ReplyHandler& send_reply) {
  disk_thread_.post_task_with_continuation(
      [task = std::move(task),
       journal = UndoDirectory(settings_.options.resume_directory, lineage_id), send_reply] {
        PeerReply reply;
        try {
          reply = task(journal);
        } catch (const std::exception& error) {
          reply = PeerError{error.what()};
        }
        return [send_reply, reply] { send_reply(reply); };
      });
}

}  // namespace tidemark
