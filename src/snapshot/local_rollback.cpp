#include "snapshot/local_rollback.h"

#include <spdlog/spdlog.h>

#include "snapshot/local_journal.h"

namespace tidemark {

LocalRollback::LocalRollback(PeerCalls& calls, ProcessPreparer prepare_processes,
                             ProcessRequest request, ProcessHandler on_finished)
    : calls_(calls),
      prepare_processes_(std::move(prepare_processes)),
      request_(std::move(request)),
      on_finished_(std::move(on_finished)) {
  // Only the build that has written the images can decode their description.
  request_.stage = ProcessStage::job;
  prepare_processes_(request_, [this](const ProcessOutcome& outcome) {
    add_outcome(outcome);
    outcome_.is_failure() ? report_outcome() : survey_disks();
  });
}

void LocalRollback::add_outcome(const ProcessOutcome& outcome) {
  for (const auto member :
       {&ProcessOutcome::damage, &ProcessOutcome::error, &ProcessOutcome::unverified_reason}) {
    if ((outcome_.*member).empty()) outcome_.*member = outcome.*member;
  }
}

void LocalRollback::survey_disks() {
  const DiskQuery query{request_.manifest_name, request_.manifest.header.barrier_count,
                        request_.manifest.processes.value().image_set, request_.needs_rollback,
                        request_.manifest.lineage_id};
  calls_.call_all<DiskSurvey>(query, [this](std::map<NodeId, DiskSurvey> surveys) {
    surveys_ = std::move(surveys);
    check_surveys();
  });
}

void LocalRollback::check_surveys() {
  DiskSurvey total;
  std::vector<DiskSurvey> surveys;
  for (const auto& [node, survey] : surveys_) {
    add_outcome({.damage = survey.journal_damage});
    total.intact_images.insert(survey.intact_images.begin(), survey.intact_images.end());
    total.damage.insert(survey.damage.begin(), survey.damage.end());
    surveys.push_back(survey);
  }
  const SnapshotProcesses& processes = request_.manifest.processes.value();
  for (const std::string& name : processes.file_names) {
    if (total.intact_images.contains(name) || outcome_.is_failure()) continue;
    outcome_.damage =
        total.damage.contains(name) ? total.damage.at(name) : name + " is missing on all hosts";
    if (!total.damage.contains(name)) outcome_.absent_file_name = name;
  }
  if (outcome_.is_failure()) return report_outcome();
  outcome_.unverified_reason = find_missing_journal(decode_image_set(processes.image_set), surveys);
  if (request_.needs_rollback) {
    add_outcome({.unverified_reason = find_missing_marks(
                     surveys, request_.manifest.header.barrier_count, calls_.get_job_id())});
  }
  request_.has_other_journals = !outcome_.unverified_reason.empty();
  request_.needs_rollback ? plan_rollbacks() : roll_back_disks();
}

template <class Reply>
void LocalRollback::call_disks(const PeerRequest& request,
                               std::function<void(const Reply&)> on_reply,
                               std::function<void()> on_last_reply) {
  std::map<uint64_t, NodeId> disk_nodes;
  for (const auto& [node, survey] : surveys_) disk_nodes.emplace(survey.disk_id, node);
  std::vector<NodeId> nodes;
  nodes.reserve(disk_nodes.size());
  for (const auto& [disk_id, node] : disk_nodes) nodes.push_back(node);
  call_nodes(std::move(nodes), request, on_reply, on_last_reply);
}

template <class Reply>
void LocalRollback::call_nodes(std::vector<NodeId> nodes, const PeerRequest& request,
                               const std::function<void(const Reply&)>& on_reply,
                               const std::function<void()>& on_last_reply) {
  if (nodes.empty()) return on_last_reply();
  // A plan holds only while no other disk's rollback changes its files.
  const size_t call_count = request_.has_other_journals ? 1 : nodes.size();
  const std::vector<NodeId> later_nodes(nodes.begin() + call_count, nodes.end());
  nodes.resize(call_count);
  calls_.call_nodes<Reply>(nodes, request, [=, this](const std::map<NodeId, Reply>& replies) {
    for (const auto& [node, reply] : replies) on_reply(reply);
    call_nodes(later_nodes, request, on_reply, on_last_reply);
  });
}

void LocalRollback::run_disk_stage(ProcessStage stage, std::function<void()> continuation) {
  call_disks<RollbackReply>(
      RollbackRequest{request_.manifest_name, encode_manifest(request_.manifest),
                      request_.needs_rollback, request_.has_other_journals, stage},
      [this](const RollbackReply& reply) {
        add_outcome({.error = reply.error, .unverified_reason = reply.unverified_reason});
      },
      [this, continuation] { outcome_.is_failure() ? report_outcome() : continuation(); });
}

void LocalRollback::plan_rollbacks() {
  run_disk_stage(ProcessStage::plan, [this] { roll_back_disks(); });
}

void LocalRollback::roll_back_disks() {
  run_disk_stage(ProcessStage::own_disk, [this] {
    const SnapshotHeader& header = request_.manifest.header;
    if (request_.needs_rollback) {
      spdlog::warn("continuing {} processes from barrier {}", header.worker_count,
                   header.barrier_count);
    }
    if (!outcome_.unverified_reason.empty()) return report_outcome();
    run_disk_stage(ProcessStage::shared_files, [this] { finish_rollback(); });
  });
}

// A mark must outlast the records that it announces.
void LocalRollback::finish_rollback() {
  if (!request_.needs_rollback || !outcome_.unverified_reason.empty()) return report_outcome();
  call_disks<Acknowledgement>(
      MarkRemoval{request_.manifest.header.barrier_count, request_.manifest.lineage_id},
      [](const Acknowledgement&) {}, [this] { report_outcome(); });
}

}  // namespace tidemark
