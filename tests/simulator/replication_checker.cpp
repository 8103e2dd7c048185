#include "simulator/replication_checker.h"

namespace tidemark::simulator {

uint32_t get_machine_index(const JobLayout& layout, NodeId node) {
  const std::vector<uint32_t>& hosts = layout.host_indices;
  const bool is_single_host = std::equal(hosts.begin() + 1, hosts.end(), hosts.begin());
  return is_single_host ? to_index(node) : hosts.at(to_index(node));
}

void ReplicationChecker::record_sent_message(const Member& source, const Message& message) {
  if (const auto* placement = std::get_if<RegionPlacement>(&message))
    loop_.count_branch(placement->part_pages.empty() ? "placement: equal parts"
                                                     : "placement: unequal parts");
  add_entries(source, message);
  if (const auto* append = std::get_if<LogAppend>(&message)) {
    for (size_t offset = 0; offset < append->entries.size(); ++offset) {
      if (const auto* entry = std::get_if<AbandonPagesEntry>(&append->entries[offset]))
        check_abandoned_pages(entry->reason);
      if (!std::holds_alternative<CommitEntry>(append->entries[offset])) continue;
      std::optional<uint64_t>& index = logs_[{source, append->shard}].commit_index;
      index = std::max(index.value_or(0), append->first_index + offset);
    }
  } else if (const auto* start = std::get_if<CopyStart>(&message)) {
    Log& log = logs_[{source, start->shard}];
    log.commit_index = log.copied_index = start->header.log_index;
    // A primary without a backup has sent no entry.
    if (const auto& reason = start->header.record.lost_pages_reason) check_abandoned_pages(*reason);
  }
}

void ReplicationChecker::record_delivered_message(const Member& destination,
                                                  const Message& message) {
  add_entries(destination, message);
}

void ReplicationChecker::record_commit_request(const Member& primary, Rank rank, CommitKind kind) {
  Log& log = logs_[{primary, to_shard(rank)}];
  log.commit_index.reset();
  log.is_finalizing = kind == CommitKind::finalize;
}

void ReplicationChecker::check_commit(const Member& primary, Rank rank,
                                      const Configuration& configuration) {
  const ShardId shard = to_shard(rank);
  const Log& log = logs_[{primary, shard}];
  if (layout_.replica_count == 1 || (log.is_finalizing && !log.commit_index)) return;
  const auto report_violation = [&](std::string_view problem) {
    loop_.report_violation("P1, P5",
                           fmt::format("rank {} got Committed in epoch {} {}", to_index(rank),
                                       to_index(configuration.epoch), problem));
  };
  if (configuration.state != JobState::active || !is_redundant(configuration)) {
    return report_violation("while some shard lacks in-sync replicas on two machines");
  }
  if (!log.commit_index) return report_violation("before its commit record was sent");
  for (const Replica& replica : configuration.get_placement(shard).replicas) {
    const Member& member = *std::lower_bound(configuration.members.begin(),
                                             configuration.members.end(), Member{replica.node, 0});
    const Log& backup = logs_[{member, shard}];
    if (!replica.is_in_sync && log.copied_index >= *log.commit_index) continue;
    if (member != primary && backup.prefix_index < *log.commit_index) {
      report_violation(fmt::format("before node {} had the log up to index {}",
                                   to_index(replica.node), *log.commit_index));
    }
  }
}

void ReplicationChecker::check_grant(Rank rank, const Configuration& configuration) {
  // The flag also covers the membership store, whose state the placements do not show.
  if (!configuration.is_degraded && (layout_.replica_count == 1 || is_redundant(configuration))) {
    return;
  }
  loop_.report_violation(
      "P5", fmt::format("rank {} got Granted in epoch {}, which lacks redundancy", to_index(rank),
                        to_index(configuration.epoch)));
}

bool ReplicationChecker::is_redundant(const Configuration& configuration) const {
  for (const ShardPlacement& shard : configuration.shards) {
    std::set<uint32_t> machines;
    for (const Replica& replica : shard.replicas) {
      if (replica.is_in_sync) machines.insert(get_machine_index(layout_, replica.node));
    }
    if (machines.size() < 2) return false;
  }
  return true;
}

void ReplicationChecker::check_abandoned_pages(const std::string& reason) {
  loop_.count_branch("unsent: AbandonPagesEntry");
  if (!has_failing_rebuilds_) loop_.report_violation("P1", reason);
}

void ReplicationChecker::add_entries(const Member& member, const Message& message) {
  Log* log = nullptr;
  if (const auto* append = std::get_if<LogAppend>(&message)) {
    log = &logs_[{member, append->shard}];
    for (size_t offset = 0; offset < append->entries.size(); ++offset) {
      log->later_indices.insert(append->first_index + offset);
    }
  } else if (const auto* start = std::get_if<CopyStart>(&message)) {
    log = &logs_[{member, start->shard}];
    log->prefix_index = std::max(log->prefix_index, start->header.log_index);
  } else {
    return;
  }
  std::set<uint64_t>& indices = log->later_indices;
  while (!indices.empty() && *indices.begin() <= log->prefix_index + 1) {
    log->prefix_index = std::max(log->prefix_index, indices.extract(indices.begin()).value());
  }
}

}  // namespace tidemark::simulator
