#include "snapshot/local_disks.h"

#include "snapshot/local_journal.h"

namespace tidemark {

LocalDisks::LocalDisks(asio::io_context& io_context, PeerCalls& calls, DiskThread& disk_thread,
                       Settings settings)
    : calls_(calls),
      disk_thread_(disk_thread),
      settings_(std::move(settings)),
      replicator_(io_context, calls, settings_.self, settings_.options.get_journal_directory(),
                  settings_.find_termination),
      fetcher_(calls, disk_thread, settings_.self, settings_.options.resume_directory) {}

void LocalDisks::handle_configuration() {
  // The requests in the directory of a trial job are those of the real job.
  if (!settings_.options.accepts_used_directory) replicator_.handle_configuration();
  fetcher_.handle_configuration();
  if (early_rollback_) std::exchange(early_rollback_, {})();
}

bool LocalDisks::try_handle_request(Epoch epoch, const PeerRequest& request,
                                    const PeerCalls::ReplyHandler& send_reply) {
  if (const auto* mark = std::get_if<MarkRequest>(&request)) {
    replicator_.handle_request(*mark, send_reply);
  } else if (const auto* rollback = std::get_if<RollbackRequest>(&request)) {
    roll_back_disk(epoch, *rollback, send_reply);
  } else if (const auto* query = std::get_if<DiskQuery>(&request)) {
    answer_on_disk_thread(
        [query = *query](const auto& directory) { return survey_disk(directory, query); },
        send_reply);
  } else if (const auto* removal = std::get_if<MarkRemoval>(&request)) {
    // The ranks of a later epoch may have made new marks.
    if (epoch != calls_.get_epoch()) return true;
    answer_on_disk_thread(
        [removal = *removal](const auto& directory) {
          remove_marks(directory, removal);
          return Acknowledgement{};
        },
        send_reply);
  } else {
    return false;
  }
  return true;
}

void LocalDisks::roll_back_disk(Epoch epoch, const RollbackRequest& request,
                                const PeerCalls::ReplyHandler& send_reply) {
  if (epoch > calls_.get_epoch())
    early_rollback_ = [=, this] { roll_back_disk(epoch, request, send_reply); };
  if (epoch != calls_.get_epoch()) return;
  settings_.prepare_processes(
      {.manifest_name = request.manifest_name,
       .manifest = decode_manifest(request.manifest_text),
       .needs_rollback = request.needs_rollback,
       .stage = ProcessStage::own_disk},
      [send_reply](const ProcessOutcome& outcome) {
        // Other disks may have been rolled back by now.
        send_reply(RollbackReply{outcome.error + outcome.damage, outcome.unverified_reason});
      });
}

void LocalDisks::answer_on_disk_thread(std::function<PeerReply(const std::filesystem::path&)> task,
                                       const PeerCalls::ReplyHandler& send_reply) {
  disk_thread_.post_task_with_continuation(
      [task = std::move(task), directory = settings_.options.resume_directory, send_reply] {
        PeerReply reply;
        try {
          reply = task(directory);
        } catch (const std::exception& error) {
          reply = PeerError{error.what()};
        }
        return [send_reply, reply] { send_reply(reply); };
      });
}

}  // namespace tidemark
