#pragma once

#include "simulator/network.h"
#include "stencil/service/stencil_service.h"

namespace tidemark::simulator {

// The production StencilService of one node, with random models, link states and delays.
class SimulatedStencil final : private StencilHost {
 public:
  struct Handlers {
    // `packet` lacks its source and destination.
    std::function<void(NodeId destination, Packet packet)> send_packet;
    std::function<void(NodeId source, Envelope envelope)> deliver_envelope;
    // Runs `action` as an event of the node.
    std::function<void(Ticks delay, Action action)> schedule_event;
  };

  SimulatedStencil(EventLoop& loop, const Scenario& scenario, const NodeProtocol& protocol,
                   PageStore& store, Handlers handlers);

  StencilService& get_service() { return service_; }
  // Requires that no event is pending.
  void check_quiescence();

 private:
  void send_envelope(NodeId destination, Envelope envelope, bool is_bulk) override;
  void send_stencil_message(NodeId destination, StencilMessage message, bool is_bulk) override;
  void deliver_envelope(NodeId source, Envelope envelope) override;
  void run_in_background(std::function<void()> compute,
                         std::function<void(double seconds)> on_complete) override;
  void schedule_tick() override;
  LinkState get_link_state() const override;
  uint64_t get_spare_memory_bytes() const override;

  EventLoop& loop_;
  const Scenario& scenario_;
  Handlers handlers_;
  StencilService service_;
};

}  // namespace tidemark::simulator
