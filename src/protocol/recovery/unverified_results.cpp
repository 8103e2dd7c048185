#include "protocol/recovery/unverified_results.h"

namespace tidemark {

void UnverifiedResults::mark_rank(Rank rank, const std::string& reason) {
  if (log_.get_replicas().get_record(rank).unverified_reason) return;
  log_.append_entry(to_shard(rank), UnverifiedEntry{reason});
  log_.expedite_entries();
  node_.host.report_unverified_result({rank, reason});
}

void UnverifiedResults::store_node_marks() {
  for (const auto& [rank, reason] : node_reasons_) {
    if (node_.is_primary(to_shard(rank))) mark_rank(rank, reason);
  }
}

void UnverifiedResults::build_arrival(BarrierArrive& total) {
  const ReplicaSet& replicas = log_.get_replicas();
  for (const Rank rank : replicas.get_local_ranks()) {
    if (const auto& reason = replicas.get_record(rank).unverified_reason)
      merge_result(total.unverified_result, UnverifiedResult{rank, *reason});
  }
  for (const auto& [rank, reason] : node_reasons_)
    merge_result(total.unverified_result, UnverifiedResult{rank, reason});
}

}  // namespace tidemark
