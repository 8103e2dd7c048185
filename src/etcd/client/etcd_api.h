// The methods of etcd's gRPC API that the stores call. All throw StoreUnavailable.
#pragma once

#include "etcd/client/etcd_client.h"

namespace tidemark::etcd {

// A linearizable read. The version is 0 if the key is absent.
StoredValue read_key(EtcdClient& client, const std::string& key);
// Returns the version of the key that the answering member has applied. It needs no quorum.
uint64_t read_applied_version(EtcdClient& client, const std::string& key);
// Writes `value` and returns nothing if the key has `expected_version`. Otherwise returns what the
// key holds.
std::optional<StoredValue> write_key_if_unchanged(EtcdClient& client, const std::string& key,
                                                  uint64_t expected_version,
                                                  const std::string& value);
// Discards the history of all keys before `revision`.
void compact_history(EtcdClient& client, uint64_t revision);

struct MemberStatus {
  // In decimal.
  std::string cluster_id;
  bool is_leader = false;
  bool is_learner = false;
  uint64_t applied_index = 0;
  uint64_t member_id = 0;
  uint64_t committed_index = 0;
};

struct ListedMember {
  uint64_t id = 0;
  std::string peer_url;
  bool is_learner = false;
};

// Both describe the local state of the member that answers.
MemberStatus read_member_status(EtcdClient& client);
std::vector<ListedMember> list_members(EtcdClient& client);

void add_learner(EtcdClient& client, const std::string& peer_url);
// etcd refuses until the learner has caught up.
void promote_learner(EtcdClient& client, uint64_t member_id);
void remove_member(EtcdClient& client, uint64_t member_id);
// `client` must be connected to the leader.
void transfer_leadership(EtcdClient& client, uint64_t member_id);

}  // namespace tidemark::etcd
