#include "transport/transport.h"

#include <fmt/format.h>

#include <algorithm>
#include <asio/post.hpp>
#include <deque>
#include <map>
#include <stdexcept>

#include "common/check.h"
#include "common/serialization.h"
#include "transport/acceptor.h"
#include "transport/bulk_link.h"
#include "transport/control_link.h"

namespace tidemark {

using namespace transport;

namespace {

constexpr std::chrono::milliseconds kTimerInterval{20};
// Retired incarnations that are remembered, in order to drop their late messages.
constexpr size_t kMaxRetiredPeerCount = 1024;
// Datagrams per node that wait for a connection. Older ones are dropped.
constexpr size_t kMaxWaitingDatagramCount = 64;

struct PeerState {
  PeerState(Context& context, LinkHost& host, Peer peer)
      : peer(peer), control(context, host, peer) {}

  Peer peer;
  ControlLink control;
  // Created on first use.
  std::unique_ptr<BulkLink> bulk;
  bool has_had_contact = false;
  ProcessIdentity process;
  // The last evidence that the incarnation is gone. Later progress refutes it.
  TimePoint gone_time;
  TimePoint refusal_time;
  // See StalledLink::has_exited.
  bool has_exit_evidence = false;
  bool is_retired = false;
  // Membership in active_peers and unflushed_peers.
  bool is_active = false;
  bool is_unflushed = false;
};

// Finds the incarnation that listens at a node, for datagrams.
struct DatagramRoute {
  // The incarnation of the latest control connection.
  std::optional<Peer> peer;
  std::vector<OutgoingMessage> waiting_datagrams;
  std::shared_ptr<Dialer> dialer;
};

TransportOptions validate_options(TransportOptions options) {
  const auto require_minimum = [](const char* name, size_t value, size_t minimum) {
    if (value >= minimum) return;
    throw std::invalid_argument(fmt::format("{} is {}; the minimum is {}", name, value, minimum));
  };
  require_minimum("bulk_stream_count", options.bulk_stream_count, 1);
  require_minimum("bulk_thread_count", options.bulk_thread_count, 1);
  require_minimum("max_connection_count", options.max_connection_count, 8);
  require_minimum("the number of addresses", options.addresses.size(),
                  size_t{to_index(options.self.node)} + 1);
  return options;
}

}  // namespace

struct Transport::Implementation final : LinkHost {
  // `source` is a listener, or the Acceptor of a primary transport.
  Implementation(asio::io_context& io_context, auto& source, TransportOptions options)
      : context(io_context, validate_options(std::move(options))),
        bulk_services{{io_context, [this](auto entries) { deliver_bulk(std::move(entries)); }},
                      [this](Peer peer) { update_bulk_streams(peer); },
                      BulkThreadPool(context.options.bulk_thread_count)},
        timer(io_context),
        acceptor(context, source, [this](Session session) { attach_session(std::move(session)); }) {
    context.get_resume_sequence = [this](Peer peer, Lane lane) {
      return get_resume_sequence(peer, lane);
    };
  }

  uint64_t get_resume_sequence(Peer peer, Lane lane) const {
    const auto entry = peers.find(peer);
    if (entry == peers.end()) return 0;
    const PeerState& state = entry->second;
    if (lane == Lane::control) return state.control.get_resume_sequence();
    return state.bulk ? state.bulk->get_resume_sequence() : 0;
  }

  PeerState& get_state(Peer peer) {
    return peers.try_emplace(peer, context, *this, peer).first->second;
  }

  BulkLink& get_bulk_link(PeerState& state) {
    if (!state.bulk) {
      state.bulk = std::make_unique<BulkLink>(context, *this, bulk_services, state.peer);
    }
    return *state.bulk;
  }

  // Validates and counts a message. Returns false if it is for this node and has been posted.
  bool admit_message(Peer destination, const OutgoingMessage& message) {
    TIDEMARK_CHECK(to_index(destination.node) < context.options.addresses.size());
    ++statistics.sent_message_count;
    if (destination != context.options.self) return true;
    asio::post(context.io_context,
               [this, service = message.service, payload = join_pieces(message.pieces)] {
                 call_handler(context.options.self, service, payload);
               });
    return false;
  }

  void queue_control_message(PeerState& state, OutgoingMessage message) {
    state.control.queue_message(std::move(message));
    activate_state(state);
    if (!std::exchange(state.is_unflushed, true)) unflushed_peers.push_back(&state);
    if (is_delivering || is_flushed_by_caller || std::exchange(is_flush_posted, true)) return;
    asio::post(context.io_context, [this] {
      is_flush_posted = false;
      flush_messages();
    });
  }

  void queue_datagram(NodeId node, OutgoingMessage datagram) {
    DatagramRoute& route = datagram_routes[node];
    const auto state = route.peer ? peers.find(*route.peer) : peers.end();
    if (state != peers.end() && state->second.control.is_connected()) {
      return queue_control_message(state->second, std::move(datagram));
    }
    auto& waiting = route.waiting_datagrams;
    if (waiting.size() == kMaxWaitingDatagramCount) waiting.erase(waiting.begin());
    waiting.push_back(std::move(datagram));
    if (!route.dialer) {
      route.dialer = std::make_shared<Dialer>(
          context, DialTarget{node, std::nullopt, Lane::control},
          Dialer::Callbacks{[&waiting] { return !waiting.empty(); },
                            [this](Session session) { attach_session(std::move(session)); },
                            [&waiting](DialFailure failure) {
                              if (failure != DialFailure::deferred) waiting.clear();
                            }});
    }
    route.dialer->update_state();
  }

  void finish_deliveries() override {
    if (!is_flushed_by_caller) flush_messages();
  }

  void flush_messages() {
    for (PeerState* state : unflushed_peers) {
      state->is_unflushed = false;
      state->control.flush_frames();
    }
    unflushed_peers.clear();
  }

  void attach_session(Session session) override {
    PeerState& state = get_state(session.peer);
    state.has_had_contact = true;
    state.process = session.peer_process;
    state.has_exit_evidence = false;
    if (!state.is_retired) context.address_book.set_absence(state.peer.node, false);
    ++statistics.session_count;
    if (session.lane == Lane::bulk) return get_bulk_link(state).attach_session(std::move(session));
    DatagramRoute& route = datagram_routes[state.peer.node];
    route.peer = state.peer;
    for (OutgoingMessage& datagram : route.waiting_datagrams) {
      queue_control_message(state, std::move(datagram));
    }
    route.waiting_datagrams.clear();
    route.dialer.reset();
    state.control.attach_session(std::move(session));
  }

  void record_dial_failure(Peer peer, DialFailure failure) override {
    PeerState& state = get_state(peer);
    // An exit closes the peer's connections too. A refusal beside an open one comes from a
    // firewall.
    state.refusal_time = failure == DialFailure::refused ? Clock::now() : TimePoint{};
    if (failure == DialFailure::superseded ||
        (failure == DialFailure::refused && state.has_had_contact &&
         !state.control.is_connected())) {
      state.gone_time = Clock::now();
    }
    state.has_exit_evidence |= failure == DialFailure::superseded;
  }

  void record_orderly_close(Peer peer) override { get_state(peer).has_exit_evidence = true; }

  void call_handler(Peer source, Service service, Bytes message) {
    ++statistics.received_message_count;
    if (const Handler& handler = handlers.at(to_index(service)))
      handler(source, std::move(message));
  }

  // The caller flushes afterwards.
  void deliver_frame(Peer source, Frame frame) override {
    if (frame.header.kind == FrameKind::message && get_state(source).is_retired) return;
    is_delivering = true;
    call_handler(source, frame.header.service, std::move(frame.payload));
    is_delivering = false;
  }

  void deliver_bulk(std::vector<BulkInbox::Entry> entries) {
    for (auto& [source, frame] : entries) {
      PeerState& state = get_state(source);
      if (!state.is_retired && get_bulk_link(state).record_arrival(frame.header.sequence)) {
        deliver_frame(source, std::move(frame));
      }
    }
    finish_deliveries();
  }

  void update_bulk_streams(Peer peer) {
    const auto state = peers.find(peer);
    if (state != peers.end() && state->second.bulk) state->second.bulk->update_streams();
  }

  void activate_peer(Peer peer) override { activate_state(get_state(peer)); }

  void activate_state(PeerState& state) {
    if (std::exchange(state.is_active, true)) return;
    active_peers.push_back(&state);
    if (active_peers.size() == 1) schedule_timers();
  }

  void schedule_timers() {
    timer.expires_after(kTimerInterval);
    timer.async_wait([this](const std::error_code& error) {
      if (!error) run_timers();
    });
  }

  void run_timers() {
    flush_messages();
    // Here, because no link is on the call stack.
    for (; retired_peers.size() > kMaxRetiredPeerCount; retired_peers.pop_front()) {
      std::erase(active_peers, &get_state(retired_peers.front()));
      peers.erase(retired_peers.front());
    }
    const TimePoint now = Clock::now();
    std::erase_if(active_peers, [now](PeerState* state) {
      const bool is_bulk_active = state->bulk && state->bulk->update_streams();
      state->is_active = state->control.run_timers(now) || is_bulk_active;
      return !state->is_active;
    });
    if (!active_peers.empty()) schedule_timers();
  }

  Context context;
  std::array<Handler, to_index(Service::diagnosis) + 1> handlers;
  TransportStatistics statistics;
  BulkServices bulk_services;
  std::map<Peer, PeerState> peers;
  std::map<NodeId, DatagramRoute> datagram_routes;
  std::deque<Peer> retired_peers;
  // Peers with unacknowledged messages in either direction. The timer runs while there are any.
  std::vector<PeerState*> active_peers;
  std::vector<PeerState*> unflushed_peers;
  bool is_delivering = false;
  bool is_flush_posted = false;
  bool is_flushed_by_caller = false;
  asio::steady_timer timer;
  Acceptor acceptor;
};

Transport::Transport(asio::io_context& io_context, const FileDescriptor& listener,
                     TransportOptions options)
    : implementation_(std::make_unique<Implementation>(io_context, listener, std::move(options))) {}

Transport::Transport(asio::io_context& io_context, Transport& primary, TransportOptions options)
    : implementation_(std::make_unique<Implementation>(
          io_context, primary.implementation_->acceptor, std::move(options))) {
  implementation_->context.is_secondary = true;
}

Transport::~Transport() { implementation_->flush_messages(); }

void Transport::set_handler(Service service, Handler handler) {
  implementation_->handlers.at(to_index(service)) = std::move(handler);
}

void Transport::send_message(Peer destination, Service service, Lane lane,
                             std::vector<Bytes> pieces) {
  OutgoingMessage message{FrameKind::message, service, 0, std::move(pieces)};
  if (!implementation_->admit_message(destination, message)) return;
  PeerState& state = implementation_->get_state(destination);
  if (state.is_retired) return;
  if (lane == Lane::control)
    return implementation_->queue_control_message(state, std::move(message));
  implementation_->get_bulk_link(state).queue_message(std::move(message));
  implementation_->activate_state(state);
}

void Transport::send_datagram(NodeId node, Service service, Bytes message) {
  OutgoingMessage datagram{FrameKind::datagram, service, 0, {std::move(message)}};
  const Peer self = implementation_->context.options.self;
  if (!implementation_->admit_message({node, self.incarnation}, datagram)) return;
  implementation_->queue_datagram(node, std::move(datagram));
}

void Transport::connect_peer(Peer peer) {
  if (peer == implementation_->context.options.self) return;
  PeerState& state = implementation_->get_state(peer);
  if (!state.is_retired) state.control.request_connection();
}

void Transport::redial_node(NodeId node) {
  const DatagramRoute& route = implementation_->datagram_routes[node];
  if (route.dialer) return route.dialer->advance_attempt();
  if (!route.peer) return;
  const auto state = implementation_->peers.find(*route.peer);
  if (state != implementation_->peers.end()) state->second.control.redial_peer();
}

void Transport::flush_messages() { implementation_->flush_messages(); }

void Transport::disable_automatic_flushes() { implementation_->is_flushed_by_caller = true; }

void Transport::retire_peer(Peer peer) {
  PeerState& state = implementation_->get_state(peer);
  if (std::exchange(state.is_retired, true)) return;
  state.control.drop_messages(FrameKind::message);
  state.bulk.reset();
  implementation_->context.address_book.set_absence(peer.node, true);
  implementation_->retired_peers.push_back(peer);
  implementation_->activate_state(state);
}

std::vector<StalledLink> Transport::get_stalled_links() const {
  std::vector<StalledLink> links;
  const TimePoint now = Clock::now();
  for (const PeerState* state : implementation_->active_peers) {
    const auto bulk_time = state->bulk ? state->bulk->get_stall_time() : std::nullopt;
    const TimePoint time = std::min(state->control.get_stall_time().value_or(TimePoint::max()),
                                    bulk_time.value_or(TimePoint::max()));
    if (time == TimePoint::max()) continue;
    const bool is_refused = state->refusal_time >= time;
    const bool is_gone = state->gone_time >= time;
    links.push_back({state->peer, now - std::min(time, now), is_gone, is_refused,
                     is_refused && state->bulk && state->bulk->has_outgoing_stream(),
                     state->control.is_connected(), is_gone && state->has_exit_evidence,
                     is_gone && transport::has_process_exited(state->process)});
  }
  return links;
}

BulkLoad Transport::get_bulk_load() const {
  return implementation_->context.counters.bulk_meter.get_load();
}

TransportStatistics Transport::get_statistics() const {
  const Context& context = implementation_->context;
  TransportStatistics statistics = implementation_->statistics;
  statistics.sent_bytes = context.counters.sent_bytes;
  statistics.received_bytes = context.counters.received_bytes;
  statistics.connection_count = context.budget.get_slot_count();
  statistics.rejected_connection_count = context.counters.rejected_connection_count;
  return statistics;
}

}  // namespace tidemark
