#include "snapshot/peer_calls.h"

#include <fmt/format.h>

#include "common/serialization.h"

namespace tidemark {
namespace {

constexpr uint64_t kDatagramCallId = 0;

}  // namespace

struct PeerCalls::Frame {
  Epoch epoch{};
  uint64_t call_id = 0;
  std::variant<PeerRequest, PeerReply> contents;
  TIDEMARK_FIELDS(epoch, call_id, contents)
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
  open_calls_.clear();
}

void PeerCalls::send_request(NodeId node, PeerRequest request, ReplyHandler on_reply) {
  const Member& member = *std::lower_bound(members_.begin(), members_.end(), Member{node, 0});
  open_calls_[++call_count_] = std::move(on_reply);
  send_frame({node, member.incarnation}, {epoch_, call_count_, std::move(request)});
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
  if (auto* request = std::get_if<PeerRequest>(&frame->contents)) {
    return handlers_.on_request(frame->epoch, std::move(*request),
                                [this, source, call_id = frame->call_id](PeerReply reply) {
                                  send_frame(source, {epoch_, call_id, std::move(reply)});
                                });
  }
  if (frame->call_id == kDatagramCallId && datagram_handler_)
    return datagram_handler_(std::get<PeerReply>(std::move(frame->contents)));
  const auto call = open_calls_.extract(frame->call_id);
  if (call.empty()) return;
  auto& reply = std::get<PeerReply>(frame->contents);
  if (const auto* error = std::get_if<PeerError>(&reply)) {
    throw std::runtime_error(fmt::format("node {}: {}", to_index(source.node), error->message));
  }
  call.mapped()(std::move(reply));
}

}  // namespace tidemark
