#pragma once

#include <map>
#include <mutex>

#include "etcd/managed/cluster_state.h"

namespace tidemark::etcd {

// Tells a voter's node the last job version that an exited process of another node had adopted.
//
// Each node keeps a connection to the node of each voter, and writes one byte to it before it
// adopts a version. It ends that connection only with a reset, so a FIN comes from its exit, and
// follows all bytes. A host that loses power or is cut off proves nothing, and neither does the FIN
// of a proxy. Thread-safe. No call blocks.
class ExitMonitor {
 public:
  // Called before this node acts on the configuration of `job_version`.
  void announce_version(uint64_t job_version);
  // Drops the connections that have ended or lead to none of `voters`. Returns the voters that
  // have none.
  std::vector<MemberIdentity> find_unconnected_voters(std::vector<MemberIdentity> voters);
  // In these two, `first_version` is the job version in the request that opened the connection.
  void add_outgoing_connection(const MemberIdentity& voter, FileDescriptor socket,
                               uint64_t first_version);
  // `is_direct`: the peer's port is that of the node's own socket, so no proxy is in between.
  void add_incoming_connection(NodeId node, FileDescriptor socket, uint64_t first_version,
                               bool is_direct);

  // Returns for each node the highest version at which one of its processes has exited.
  std::map<NodeId, uint64_t> read_exit_versions();

 private:
  struct Connection {
    FileDescriptor socket;
    uint64_t first_version = 0;
    // The first byte stands for `first_version`, and each further one for the next version.
    uint64_t byte_count = 0;
    bool is_direct = false;
  };

  // These require `mutex_`.
  void send_versions();
  void receive_versions();

  std::mutex mutex_;
  uint64_t job_version_ = 0;
  std::map<MemberIdentity, Connection> outgoing_connections_;
  std::map<NodeId, Connection> incoming_connections_;
  std::map<NodeId, uint64_t> exit_versions_;
};

}  // namespace tidemark::etcd
