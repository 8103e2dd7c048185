#include "etcd/client/etcd_api.h"

#include <span>

#include "etcd/client/protobuf.h"

namespace tidemark::etcd {
namespace {

Wire__RangeRequest create_range_request(const std::string& key) {
  Wire__RangeRequest request = WIRE__RANGE_REQUEST__INIT;
  request.key = view_bytes(key);
  return request;
}

StoredValue get_stored_value(const Wire__RangeResponse& response) {
  if (response.n_entries == 0) return {};
  return {response.entries[0]->version, copy_bytes(response.entries[0]->value)};
}

std::string encode_member_request(uint64_t member_id) {
  Wire__MemberRequest request = WIRE__MEMBER_REQUEST__INIT;
  request.id = member_id;
  return encode_message(request.base);
}

StoredValue read_range(EtcdClient& client, const Wire__RangeRequest& request) {
  return get_stored_value(*decode_message(
      wire__range_response__unpack, client.call_method("KV/Range", encode_message(request.base))));
}

}  // namespace

StoredValue read_key(EtcdClient& client, const std::string& key) {
  return read_range(client, create_range_request(key));
}

uint64_t read_applied_version(EtcdClient& client, const std::string& key) {
  Wire__RangeRequest request = create_range_request(key);
  request.is_serializable = 1;
  return read_range(client, request).version;
}

std::optional<StoredValue> write_key_if_unchanged(EtcdClient& client, const std::string& key,
                                                  uint64_t expected_version,
                                                  const std::string& value) {
  Wire__Comparison comparison = WIRE__COMPARISON__INIT;
  comparison.key = view_bytes(key);
  comparison.version = expected_version;
  Wire__PutRequest put = WIRE__PUT_REQUEST__INIT;
  put.key = view_bytes(key);
  put.value = view_bytes(value);
  Wire__Operation on_success = WIRE__OPERATION__INIT;
  on_success.put = &put;
  Wire__RangeRequest range = create_range_request(key);
  Wire__Operation on_failure = WIRE__OPERATION__INIT;
  on_failure.range = &range;
  Wire__TransactionRequest request = WIRE__TRANSACTION_REQUEST__INIT;
  request.comparison = &comparison;
  request.on_success = &on_success;
  request.on_failure = &on_failure;

  const auto response = decode_message(wire__transaction_response__unpack,
                                       client.call_method("KV/Txn", encode_message(request.base)));
  if (response->has_succeeded != 0) return std::nullopt;
  return get_stored_value(require_field(require_field(response->result).range));
}

void compact_history(EtcdClient& client, uint64_t revision) {
  Wire__CompactionRequest request = WIRE__COMPACTION_REQUEST__INIT;
  request.revision = revision;
  client.call_method("KV/Compact", encode_message(request.base));
}

MemberStatus read_member_status(EtcdClient& client) {
  const auto response =
      decode_message(wire__status_response__unpack, client.call_method("Maintenance/Status", ""));
  const Wire__Header& header = require_field(response->header);
  return {std::to_string(header.cluster_id),
          response->leader_id == header.member_id,
          response->is_learner != 0,
          response->applied_index,
          header.member_id,
          response->committed_index};
}

std::vector<ListedMember> list_members(EtcdClient& client) {
  const auto response = decode_message(wire__member_list_response__unpack,
                                       client.call_method("Cluster/MemberList", ""));
  std::vector<ListedMember> members;
  for (const Wire__Member* member : std::span(response->members, response->n_members)) {
    members.push_back({member->id, copy_bytes(member->peer_url), member->is_learner != 0});
  }
  return members;
}

void add_learner(EtcdClient& client, const std::string& peer_url) {
  Wire__MemberAddRequest request = WIRE__MEMBER_ADD_REQUEST__INIT;
  request.peer_url = view_bytes(peer_url);
  request.is_learner = 1;
  client.call_method("Cluster/MemberAdd", encode_message(request.base));
}

void promote_learner(EtcdClient& client, uint64_t member_id) {
  client.call_method("Cluster/MemberPromote", encode_member_request(member_id));
}

void remove_member(EtcdClient& client, uint64_t member_id) {
  client.call_method("Cluster/MemberRemove", encode_member_request(member_id));
}

void transfer_leadership(EtcdClient& client, uint64_t member_id) {
  client.call_method("Maintenance/MoveLeader", encode_member_request(member_id));
}

}  // namespace tidemark::etcd
