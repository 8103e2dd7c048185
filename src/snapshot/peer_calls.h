#pragma once

#include <functional>

#include "protocol/types/configuration.h"
#include "snapshot/peer_messages.h"
#include "transport/transport.h"

namespace tidemark {

// Requests to the members of the job, this node included, and their replies. All calls and handlers
// run on the transport's thread.
class PeerCalls {
 public:
  using ReplyHandler = std::function<void(PeerReply)>;
  struct Handlers {
    // `epoch` is the sender's.
    std::function<void(Epoch epoch, PeerRequest request, ReplyHandler send_reply)> on_request;
    // Receives a PeerError, or the exception of a reply's handler.
    std::function<void(const std::string& message)> on_error;
  };

  PeerCalls(Transport& transport, Handlers handlers);

  // Forgets all open calls.
  void handle_configuration(const Configuration& configuration);
  const std::vector<Member>& get_members() const { return members_; }
  Epoch get_epoch() const { return epoch_; }
  uint64_t get_job_id() const { return job_id_; }

  template <class Reply>
  void call_node(NodeId node, PeerRequest request, std::function<void(Reply)> on_reply) {
    send_request(node, std::move(request), [on_reply = std::move(on_reply)](PeerReply reply) {
      on_reply(std::get<Reply>(std::move(reply)));
    });
  }

  // Calls every member but `excluded_node`, and passes all replies to `on_replies`.
  template <class Reply>
  void call_others(std::optional<NodeId> excluded_node, const PeerRequest& request,
                   const std::function<void(std::map<NodeId, Reply>)>& on_replies) {
    const size_t call_count = members_.size() - (excluded_node ? 1 : 0);
    if (call_count == 0) return on_replies({});
    const auto replies = std::make_shared<std::map<NodeId, Reply>>();
    for (const Member& member : members_) {
      if (member.node == excluded_node) continue;
      call_node<Reply>(member.node, request, [=, node = member.node](Reply reply) {
        replies->emplace(node, std::move(reply));
        if (replies->size() == call_count) on_replies(std::move(*replies));
      });
    }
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
  struct Frame;

  void send_request(NodeId node, PeerRequest request, ReplyHandler on_reply);
  void send_frame(Peer destination, const Frame& frame);
  void handle_frame(Peer source, Bytes message);

  Transport& transport_;
  const Handlers handlers_;
  Epoch epoch_{};
  uint64_t job_id_ = 0;
  std::vector<Member> members_;
  uint64_t call_count_ = 0;
  std::map<uint64_t, ReplyHandler> open_calls_;
  ReplyHandler datagram_handler_;
};

}  // namespace tidemark
