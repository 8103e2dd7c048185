#pragma once

#include <optional>

#include "etcd/managed/discovery.h"
#include "etcd/managed/member_process.h"

namespace tidemark::etcd {

// Passes the files of a voter pair's member from a drained node to another node of its host. The
// other host therefore never has the only log; see VoterPair.
//
// The files have every committed entry only if no other process has run that member since. Each
// node renews its identity when its member ends, so the directory of an *offer* is named after the
// identities of all nodes of the host. If any of them does not answer, or has another TMPDIR, the
// successor starts empty.
class LogHandover {
 public:
  // `member_layout` is from ClusterLayout::create_member_layout(). The references outlive this
  // object.
  LogHandover(const ClusterLayout& member_layout, const EtcdCredentials& credentials,
              ClusterState& state, Discovery& discovery);

  // Moves the files of `member`, which has a complete log, into `offer`. The caller has renewed its
  // identity, and then ends `member`. It keeps `offer` for as long as `discovery` answers. Blocks.
  void offer_files(const MemberProcess& member, const MemberOptions& options,
                   std::optional<DataDirectory>& offer);

  enum class Action : uint8_t { start_empty, wait_for_sibling, take_files };
  // Called while the member's ports are free. With `take_files`, it completes `options`. A node
  // waits for the first one that is not drained, unless `is_overdue`. Blocks.
  Action plan_start(MemberOptions& options, bool is_overdue);
  // Called while this node runs a member. Sets `has_complete_log` if that has the files of a
  // current offer. Blocks.
  void verify_files();

 private:
  // Returns the name of the current offer, or nothing if a node of the host does not answer. With
  // `requires_vacancy`, also if one of the others has a member.
  std::optional<std::string> find_offer_name(bool requires_vacancy);

  const ClusterLayout& layout_;
  ClusterState& state_;
  Discovery& discovery_;
  HttpPool pool_;
  std::vector<NodeId> host_nodes_;
  // The offer from which this node has started its member, until that is verified.
  std::optional<std::string> taken_name_;
  std::string peer_url_;
};

}  // namespace tidemark::etcd
