#include "snapshot/peer_calls.h"

#include <fmt/format.h>

#include "common/serialization.h"

namespace tidemark {
namespace {

constexpr uint64_t kDatagramCallId = 0;

void check_replies(const std::map<NodeId, PeerReply>& replies) {
  for (const auto& [node, reply] : replies) {
    if (const auto* error = std::get_if<PeerError>(&reply))
      throw std::runtime_error(fmt::format("node {}: {}", to_index(node), error->message));
  }
}

}  // namespace

struct PeerCalls::Frame {
  Epoch epoch{};
  uint64_t call_id = 0;
  std::variant<PeerRequest, PeerReply> contents;
  // The receiver of a request relays it to these, and adds their replies to its own.
  std::vector<Member> relay_targets;
  Replies relayed_replies;
  TIDEMARK_FIELDS(epoch, call_id, contents, relay_targets, relayed_replies)
};

PeerCalls::PeerCalls(Transport& transport, Handlers handlers)
    : transport_(transport), handlers_(std::move(handlers)) {
  transport_.set_handler(Service::snapshot, [this](Peer source, Bytes message) {
    try {
      handle_frame(source, std::move(message));
    } catch (const std::exception& error) {
      handlers_.on_error(error.what());
    }
  });
}

void PeerCalls::handle_configuration(const Configuration& configuration) {
  epoch_ = configuration.epoch;
  job_id_ = configuration.job_id;
  members_ = configuration.members;
  std::erase_if(open_calls_, [&](const auto& entry) { return entry.second.epoch < epoch_; });
}

const Member& PeerCalls::get_member(NodeId node) const {
  return *std::lower_bound(members_.begin(), members_.end(), Member{node, 0});
}

void PeerCalls::send_to_groups(Epoch epoch, std::span<const Member> members,
                               const PeerRequest& request, bool is_origin,
                               const std::function<void(Replies)>& on_replies) {
  if (members.empty()) return on_replies({});
  const size_t group_size = (members.size() + kFanOut - 1) / kFanOut;
  const auto total = std::make_shared<Replies>();
  for (size_t index = 0; index < members.size(); index += group_size) {
    const Member& head = members[index];
    const auto targets =
        members.subspan(index + 1, std::min(group_size, members.size() - index) - 1);
    const auto add_replies = [=, node = head.node, count = members.size()](PeerReply reply,
                                                                           Replies replies) {
      replies.emplace(node, std::move(reply));
      if (is_origin) check_replies(replies);
      total->merge(replies);
      if (total->size() == count) on_replies(std::move(*total));
    };
    open_calls_[++call_count_] = {epoch, add_replies};
    send_frame({head.node, head.incarnation},
               {epoch, call_count_, request, {targets.begin(), targets.end()}});
  }
}

void PeerCalls::send_datagram(NodeId node, PeerRequest request, ReplyHandler on_reply) {
  datagram_handler_ = std::move(on_reply);
  send_frame({node}, {epoch_, kDatagramCallId, std::move(request)});
}

void PeerCalls::send_frame(Peer destination, const Frame& frame) {
  if (frame.call_id == kDatagramCallId)
    return transport_.send_datagram(destination.node, Service::snapshot, encode_value(frame));
  const auto* reply = std::get_if<PeerReply>(&frame.contents);
  const bool is_bulk = reply != nullptr && (std::holds_alternative<ImageReply>(*reply) ||
                                            std::holds_alternative<ChunkReply>(*reply));
  transport_.send_message(destination, Service::snapshot, is_bulk ? Lane::bulk : Lane::control,
                          encode_pieces(frame));
}

void PeerCalls::handle_frame(Peer source, Bytes message) {
  std::optional<Frame> frame = decode_value<Frame>(std::move(message));
  if (!frame) {
    throw std::runtime_error(
        fmt::format("node {} sent a message that cannot be decoded", to_index(source.node)));
  }
  if (std::holds_alternative<PeerRequest>(frame->contents))
    return handle_request(source, std::move(*frame));
  auto& reply = std::get<PeerReply>(frame->contents);
  if (frame->call_id == kDatagramCallId && datagram_handler_)
    return datagram_handler_(std::move(reply));
  if (const auto call = open_calls_.extract(frame->call_id))
    call.mapped().on_reply(std::move(reply), std::move(frame->relayed_replies));
}

void PeerCalls::handle_request(Peer source, Frame frame) {
  // This node's own reply and those of its targets arrive in either order.
  const auto response = std::make_shared<Frame>(Frame{.call_id = frame.call_id});
  const auto finish_part = [this, source, response, open_count = std::make_shared<int>(2)] {
    response->epoch = epoch_;
    if (--*open_count == 0) send_frame(source, *response);
  };
  auto& request = std::get<PeerRequest>(frame.contents);
  send_to_groups(frame.epoch, frame.relay_targets, request, /*is_origin=*/false,
                 [=](Replies replies) {
                   response->relayed_replies = std::move(replies);
                   finish_part();
                 });
  handlers_.on_request(frame.epoch, std::move(request), [=](PeerReply reply) {
    response->contents = std::move(reply);
    finish_part();
  });
}

}  // namespace tidemark
