#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <nlohmann/json.hpp>

#include "node/memory/memory_controller.h"
#include "stencil/service/stencil_service.h"

namespace tidemark {

// Gives a node's StencilService its threads, its timer and the transport. It must be destroyed
// before the PageStore. The event loop's thread calls it.
class StencilRunner final : private StencilHost {
 public:
  // Sends the concatenation of `pieces` to a member.
  using SendFunction = std::function<void(NodeId destination, Service service, TrafficClass traffic,
                                          std::vector<Bytes> pieces, bool is_bulk)>;

  StencilRunner(asio::io_context& io_context, const NodeOptions& options, NodeProtocol& protocol,
                PageStore& store, const Transport& transport, const MemoryController& memory,
                SendFunction send_pieces);
  ~StencilRunner() override { service_.request_stop(); }

  StencilService& get_service() { return service_; }
  // The entries of a node's report.
  nlohmann::json build_counters() const;

 private:
  void send_envelope(NodeId destination, Envelope envelope, bool is_bulk) override;
  void send_stencil_message(NodeId destination, StencilMessage message, bool is_bulk) override;
  void deliver_envelope(NodeId source, Envelope envelope) override;
  void run_in_background(std::function<void()> compute,
                         std::function<void(double seconds)> on_complete) override;
  void schedule_tick() override;
  LinkState get_link_state() const override;
  uint64_t get_spare_memory_bytes() const override { return memory_.get_spare_bytes(); }

  asio::io_context& io_context_;
  const StencilOptions options_;
  NodeProtocol& protocol_;
  const Transport& transport_;
  const MemoryController& memory_;
  SendFunction send_pieces_;
  StencilService service_;
  asio::steady_timer timer_;
  // Most nodes need no thread at all.
  std::optional<asio::thread_pool> threads_;
};

}  // namespace tidemark
