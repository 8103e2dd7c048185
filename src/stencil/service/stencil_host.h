#pragma once

#include <functional>

#include "stencil/search/model_search.h"
#include "stencil/service/messages.h"
#include "stencil/service/stencil_policy.h"

namespace tidemark {

// The bulk lane of a node, to all destinations together.
struct LinkState {
  // Not yet written to a socket.
  uint64_t unsent_bytes = 0;
  // Not yet acknowledged.
  uint64_t backlog_bytes = 0;
  // 0 until it has been measured.
  double bytes_per_second = 0;
};

// The environment of a StencilService. Only deliver_envelope() may call back into it.
class StencilHost {
 public:
  virtual ~StencilHost() = default;

  // Sends a message of the protocol as it is.
  virtual void send_envelope(NodeId destination, Envelope envelope, bool is_bulk) = 0;
  virtual void send_stencil_message(NodeId destination, StencilMessage message, bool is_bulk) = 0;
  // Passes a received message to the protocol.
  virtual void deliver_envelope(NodeId source, Envelope envelope) = 0;
  // Runs `compute` on any thread, and then, as an event, `on_complete` with its processor time.
  virtual void run_in_background(std::function<void()> compute,
                                 std::function<void(double seconds)> on_complete) = 0;
  // Calls StencilService::handle_tick() once, after about 2 ms.
  virtual void schedule_tick() = 0;
  virtual LinkState get_link_state() const = 0;
  virtual uint64_t get_spare_memory_bytes() const = 0;
};

// Equal on all nodes, except for `core_count`. The simulator uses small values and random models.
struct StencilOptions {
  StencilPolicy policy = StencilPolicy::if_faster;
  unsigned core_count = 1;
  // Smaller diffs are neither predicted nor inputs.
  size_t min_diff_size = 4096;
  // Fewer diffs have too few rows for a search.
  size_t min_search_diff_count = 4;
  // The blocks of each array in a batch, at most 16.
  unsigned stripe_block_count = 8;
  // After this many ticks without a diff, the worker has probably staged all of them.
  unsigned max_idle_tick_count = 20;
  std::function<StencilModel(const ArrayWindow&, uint32_t, const std::stop_token&)> search_model =
      tidemark::search_model;

  unsigned get_encoder_count() const { return std::clamp(core_count / 2, 1U, 4U); }
  // The cores that the encoders and decoders can use.
  unsigned count_usable_cores() const { return std::min(core_count, 2 * get_encoder_count()); }
  // With as many threads, an encoder, a decoder and a search do not wait for each other.
  unsigned get_thread_count() const { return 2 * get_encoder_count() + 1; }
};

}  // namespace tidemark
