#include "snapshot/resume_planner.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "snapshot/directory.h"

namespace tidemark {

void ResumePlanner::request_plan(PeerCalls::ReplyHandler on_plan) {
  if (is_complete_) return on_plan(plan_);
  waiters_.push_back(std::move(on_plan));
  if (waiters_.size() == 1) find_manifests();
}

void ResumePlanner::find_manifests() {
  calls_.call_node<ManifestList>(
      settings_.self, ManifestQuery{}, [this](const ManifestList& own_list) {
        add_manifests(own_list);
        ManifestQuery query;
        for (const auto& [name, text] : own_list.texts) query.known_names.insert(name);
        calls_.call_others<ManifestList>(settings_.self, query, [this](const auto& lists) {
          for (const auto& [node, list] : lists) add_manifests(list);
          check_single_lineage(settings_.directory, manifest_texts_);
          remove_foreign_candidates();
          if (!candidates_.empty()) newest_checksum_ = candidates_.rbegin()->id;
          try_newest_generation();
        });
      });
}

void ResumePlanner::add_manifests(const ManifestList& list) {
  manifest_texts_.insert(list.texts.begin(), list.texts.end());
  damage_.insert(list.damage.begin(), list.damage.end());
  for (const auto* files : {&list.texts, &list.damage}) {
    for (const auto& [name, text] : *files) candidates_.insert(parse_file_name(name).value());
  }
}

void ResumePlanner::remove_foreign_candidates() {
  for (const auto& [file_name, text] : manifest_texts_) {
    const SnapshotFileName name = parse_file_name(file_name).value();
    if (!settings_.can_resume(name.id,
                              parse_manifest(settings_.directory / file_name, text).job_id))
      candidates_.erase(name);
  }
}

void ResumePlanner::try_newest_generation() {
  if (candidates_.empty()) throw_no_generation(settings_.directory, errors_);
  const std::string name =
      format_file_name(candidates_.extract(std::prev(candidates_.end())).value());
  if (!manifest_texts_.contains(name)) {
    errors_ += "; " + damage_.at(name);
    return try_newest_generation();
  }
  plan_ = {name, manifest_texts_.at(name), {}, newest_checksum_};
  manifest_ = parse_manifest(settings_.directory / plan_.manifest_name, plan_.manifest_text);
  query_assigned_parts();
}

void ResumePlanner::query_assigned_parts() {
  const std::vector<Member>& members = calls_.get_members();
  std::map<NodeId, PartQuery> queries;
  for (size_t index = 0; index < manifest_.parts.size(); ++index) {
    const PartDescription& part = manifest_.parts[index];
    if (part.size_bytes != 0) queries[members[index % members.size()].node].parts.push_back(part);
  }
  if (queries.empty()) return finish_generation();
  open_query_count_ = queries.size();
  for (const auto& [node, query] : queries) {
    calls_.call_node<PartList>(node, query, [this, node = node](const PartList& list) {
      add_parts(node, list);
      if (--open_query_count_ == 0) query_missing_parts();
    });
  }
}

void ResumePlanner::query_missing_parts() {
  const PartQuery query = list_missing_parts();
  if (query.parts.empty()) return finish_generation();
  calls_.call_all<PartList>(query, [this](const std::map<NodeId, PartList>& lists) {
    for (const auto& [node, list] : lists) add_parts(node, list);
    finish_generation();
  });
}

void ResumePlanner::add_parts(NodeId node, const PartList& list) {
  for (const auto& [name, blocks] : list.blocks) plan_.sources.insert({name, {node, blocks}});
  damage_.insert(list.damage.begin(), list.damage.end());
}

PartQuery ResumePlanner::list_missing_parts() const {
  PartQuery query;
  for (const PartDescription& part : manifest_.parts) {
    if (part.size_bytes != 0 && !plan_.sources.contains(part.file_name))
      query.parts.push_back(part);
  }
  return query;
}

void ResumePlanner::finish_generation() {
  const std::vector<PartDescription> missing_parts = list_missing_parts().parts;
  if (!missing_parts.empty()) {
    const auto damaged_part = std::ranges::find_if(
        missing_parts, [&](const auto& part) { return damage_.contains(part.file_name); });
    const bool is_damaged = damaged_part != missing_parts.end();
    const std::string& name = (is_damaged ? *damaged_part : missing_parts.front()).file_name;
    if (!is_damaged && !manifest_.is_directory_shared && !settings_.absent_nodes.empty()) {
      return await_absent_nodes(name);
    }
    damage_.try_emplace(name, (settings_.directory / name).string() + " is missing on all hosts");
    errors_ += "; " + damage_[name];
    return try_newest_generation();
  }
  check_processes();
}

void ResumePlanner::check_processes() {
  if (!manifest_.processes || !settings_.prepare_processes) return finish_plan();
  if (!manifest_.processes->has_images()) {
    const std::string reason = fmt::format("{} lacks its process images ({})",
                                           (settings_.directory / plan_.manifest_name).string(),
                                           manifest_.processes->missing_reason);
    if (has_candidate_with_images()) {
      errors_ += "; " + reason;
      return try_newest_generation();
    }
    throw std::runtime_error(fmt::format(
        "{}{}; a program with TDM_RESTARTABLE or TDM_RESUMABLE can use its memory alone "
        "with --ignore-images",
        reason, errors_));
  }
  ProcessRequest request{plan_.manifest_name, manifest_, newest_checksum_, needs_rollback_};
  request.request_trials = std::bind_front(&ResumePlanner::request_trials, this);
  const ProcessHandler on_prepared = std::bind_front(&ResumePlanner::handle_outcome, this);
  if (manifest_.is_directory_shared) return settings_.prepare_processes(request, on_prepared);
  local_rollbacks_.emplace_back(calls_, settings_.prepare_processes, request, on_prepared);
}

void ResumePlanner::request_trials(std::vector<std::string> restored_paths,
                                   const std::function<void(const std::string&)>& on_finished) {
  calls_.call_all<RollbackReply>(TrialRequest{plan_.manifest_text, std::move(restored_paths)},
                                 [on_finished](const std::map<NodeId, RollbackReply>& replies) {
                                   for (const auto& [node, reply] : replies) {
                                     if (!reply.error.empty()) return on_finished(reply.error);
                                   }
                                   on_finished({});
                                 });
}

void ResumePlanner::handle_outcome(const ProcessOutcome& outcome) try {
  if (!outcome.error.empty()) return on_error_(outcome.error);
  plan_.has_images = true;
  plan_.unverified_reason = outcome.unverified_reason;
  if (outcome.damage.empty()) return finish_plan();
  if (!outcome.absent_file_name.empty() && !settings_.absent_nodes.empty())
    return await_absent_nodes(outcome.absent_file_name);
  errors_ += "; " + outcome.damage;
  try_newest_generation();
} catch (const std::exception& error) {
  on_error_(error.what());
}

bool ResumePlanner::has_candidate_with_images() const {
  return std::ranges::any_of(candidates_, [this](const SnapshotFileName& name) {
    const auto text = manifest_texts_.find(format_file_name(name));
    if (text == manifest_texts_.end()) return false;
    const Manifest manifest = parse_manifest(settings_.directory / text->first, text->second);
    return manifest.processes && manifest.processes->has_images();
  });
}

void ResumePlanner::finish_plan() {
  log_skipped_generations(manifest_.header.barrier_count, errors_);
  spdlog::info("resuming from {}", (settings_.directory / plan_.manifest_name).string());
  is_complete_ = true;
  for (const PeerCalls::ReplyHandler& on_plan : std::exchange(waiters_, {})) on_plan(plan_);
  if (needs_rollback_ && !manifest_.is_directory_shared) count_copies();
}

void ResumePlanner::count_copies() {
  calls_.call_all<FileList>(FileQuery{}, [this](const std::map<NodeId, FileList>& lists) {
    std::map<std::string, std::set<std::string>> directories;
    for (const auto& [node, list] : lists) directories.emplace(list.directory_id, list.file_names);
    const auto has_one_copy = [&](const std::string& name) {
      return std::ranges::count_if(
                 directories, [&](const auto& entry) { return entry.second.contains(name); }) < 2;
    };
    std::vector<std::string> names;
    if (plan_.has_images) names = manifest_.processes.value().file_names;
    for (const auto& [name, source] : plan_.sources) names.push_back(name);
    if (directories.size() > 1 && std::ranges::any_of(names, has_one_copy))
      settings_.on_missing_copy();
  });
}

// The previous generation would silently discard the work of a snapshot that may be intact.
void ResumePlanner::await_absent_nodes(const std::string& part_name) {
  std::vector<uint32_t> indices;
  indices.reserve(settings_.absent_nodes.size());
  for (const NodeId node : settings_.absent_nodes) indices.push_back(to_index(node));
  const std::string reason =
      fmt::format("{} may be on the disk of an absent node ({})",
                  (settings_.directory / part_name).string(), fmt::join(indices, ", "));
  if (join_timer_->expiry() > asio::steady_timer::clock_type::now()) {
    spdlog::warn("{}; waiting until the start timeout", reason);
  }
  join_timer_->async_wait([this, reason, timer = std::weak_ptr(join_timer_)](std::error_code) {
    if (timer.expired()) return;
    on_error_(
        fmt::format("{}; start all nodes, or remove {} on all hosts to use the previous generation",
                    reason, (settings_.directory / plan_.manifest_name).string()));
  });
}

}  // namespace tidemark
