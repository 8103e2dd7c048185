#pragma once

#include <optional>
#include <set>

#include "etcd/client/etcd_api.h"
#include "etcd/managed/certificates.h"
#include "etcd/managed/cluster_layout.h"

namespace tidemark::test {

struct LeaderStatus {
  unsigned node = 0;
  std::string cluster_id;
  std::set<etcd::MemberIdentity> voters;
};

// Asks the members of a managed cluster directly, with the job's credentials.
class ClusterObserver {
 public:
  explicit ClusterObserver(const ManagedEtcdOptions& options);

  const etcd::ClusterLayout& get_layout() const { return layout_; }
  // Waits until one of `nodes` is the leader of `voter_count` voters that all run on `nodes`.
  LeaderStatus wait_for_cluster(const std::set<unsigned>& nodes, size_t voter_count) const;

 private:
  etcd::EtcdClient open_client(unsigned node) const;
  // Throws StoreUnavailable.
  std::optional<LeaderStatus> query_leader(unsigned node) const;

  etcd::ClusterLayout layout_;
  etcd::JobCertificates certificates_;
};

}  // namespace tidemark::test
