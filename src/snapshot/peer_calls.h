#pragma once

#include <functional>
#include <span>

#include "protocol/types/configuration.h"
#include "snapshot/peer_messages.h"
#include "transport/transport.h"

namespace tidemark {

// Requests to the members of the job, this node included, and their replies. All calls and handlers
// run on the transport's thread.
class PeerCalls {
 public:
  // A request may contain a manifest, whose size grows with the job.
  static constexpr size_t kFanOut = 8;

  using ReplyHandler = std::function<void(PeerReply)>;
  struct Handlers {
    // `epoch` is the caller's.
    std::function<void(Epoch epoch, PeerRequest request, ReplyHandler send_reply)> on_request;
    // Receives a PeerError, or the exception of a reply's handler.
    std::function<void(const std::string& message)> on_error;
  };

  PeerCalls(Transport& transport, Handlers handlers);

  // Forgets the open calls of earlier epochs.
  void handle_configuration(const Configuration& configuration);
  const std::vector<Member>& get_members() const { return members_; }
  Epoch get_epoch() const { return epoch_; }
  uint64_t get_job_id() const { return job_id_; }

  template <class Reply>
  void call_node(NodeId node, const PeerRequest& request,
                 const std::function<void(Reply)>& on_reply) {
    call_nodes<Reply>({node}, request, [on_reply](std::map<NodeId, Reply> replies) {
      on_reply(std::move(replies.begin()->second));
    });
  }

  // Passes the replies of all `nodes` to `on_replies`. Some of them relay the request to the
  // others, so no node sends it more than a few times.
  template <class Reply>
  void call_nodes(const std::vector<NodeId>& nodes, const PeerRequest& request,
                  const std::function<void(std::map<NodeId, Reply>)>& on_replies) {
    std::vector<Member> members;
    members.reserve(nodes.size());
    for (const NodeId node : nodes) members.push_back(get_member(node));
    send_to_groups(epoch_, members, request, /*is_origin=*/true, [on_replies](Replies replies) {
      std::map<NodeId, Reply> values;
      for (auto& [node, reply] : replies) values.emplace(node, std::get<Reply>(std::move(reply)));
      on_replies(std::move(values));
    });
  }

  // Calls every member but `excluded_node`.
  template <class Reply>
  void call_others(std::optional<NodeId> excluded_node, const PeerRequest& request,
                   const std::function<void(std::map<NodeId, Reply>)>& on_replies) {
    std::vector<NodeId> nodes;
    for (const Member& member : members_) {
      if (member.node != excluded_node) nodes.push_back(member.node);
    }
    call_nodes<Reply>(nodes, request, on_replies);
  }

  template <class Reply>
  void call_all(const PeerRequest& request,
                const std::function<void(std::map<NodeId, Reply>)>& on_replies) {
    call_others<Reply>(std::nullopt, request, on_replies);
  }

  // This node need not be a member. The request and its reply may be lost, and `on_reply` replaces
  // that of the previous call.
  void send_datagram(NodeId node, PeerRequest request, ReplyHandler on_reply);

 private:
  using Replies = std::map<NodeId, PeerReply>;
  struct Frame;
  struct OpenCall {
    // That of the origin. A relay may not have entered it yet.
    Epoch epoch{};
    // Gets the reply of the called node, and those of the nodes to which it has relayed the call.
    std::function<void(PeerReply, Replies)> on_reply;
  };

  const Member& get_member(NodeId node) const;
  // Divides `members` into groups, and sends `request` to the first of each. The origin of a call
  // throws at a PeerError, and a relay passes it on.
  void send_to_groups(Epoch epoch, std::span<const Member> members, const PeerRequest& request,
                      bool is_origin, const std::function<void(Replies)>& on_replies);
  void send_frame(Peer destination, const Frame& frame);
  void handle_frame(Peer source, Bytes message);
  void handle_request(Peer source, Frame frame);

  Transport& transport_;
  const Handlers handlers_;
  Epoch epoch_{};
  uint64_t job_id_ = 0;
  std::vector<Member> members_;
  uint64_t call_count_ = 0;
  std::map<uint64_t, OpenCall> open_calls_;
  ReplyHandler datagram_handler_;
};

}  // namespace tidemark
