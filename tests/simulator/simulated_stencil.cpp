#include "simulator/simulated_stencil.h"

#include "common/check.h"
#include "common/serialization.h"

namespace tidemark::simulator {
namespace {

// Half of them predict the twin, so that some records depend on inputs without growing much.
FieldPredictor generate_field(Random& random, const ArrayWindow& window, const StencilModel& model,
                              uint8_t array) {
  const int64_t page_word_count = model.shape.get_page_word_count();
  const auto draw_term = [&]() -> StencilTerm {
    const auto distance = static_cast<int32_t>(
        random.draw_one_of<int64_t>(
            {1, 2, kPagesPerBlock, int64_t{kPagesPerBlock} * kMaxTermBlockCount}) *
        page_word_count);
    const int32_t offset = random.draw_one_of({0, 1, -distance, distance});
    if (random.draw_chance(25)) return {{array, true}, -distance};
    if (!model.predictors.empty() && random.draw_chance(50)) {
      return {{random.draw_element(model.predictors).array, true}, offset};
    }
    return {{static_cast<uint8_t>(random.draw_below(window.get_array_count()))}, offset};
  };
  FieldPredictor field{random.draw_chance(50) ? StencilTerm{{array}} : draw_term(), {}, {0}};
  for (uint64_t count = random.draw_below(3); count > 0; --count) {
    field.features.push_back({draw_term(), draw_term(), -1});
    field.coefficients.push_back(random.draw_one_of({0.0, 1.0}));
  }
  return field;
}

StencilModel generate_model(Random& random, const ArrayWindow& window) {
  StencilModel model{{random.draw_chance(50), random.draw_one_of<uint8_t>({1, 1, 3})}};
  for (auto array = static_cast<uint8_t>(window.get_array_count()); array-- > 0;) {
    if (random.draw_chance(5)) continue;
    ArrayPredictor predictor{array};
    while (predictor.fields.size() < model.shape.field_count) {
      predictor.fields.push_back(generate_field(random, window, model, array));
    }
    model.predictors.push_back(std::move(predictor));
  }
  return model;
}

StencilOptions build_options(EventLoop& loop, const Scenario& scenario) {
  if (!scenario.prediction) return {.policy = StencilPolicy::never};
  return {.policy = StencilPolicy::always,
          .core_count = scenario.prediction->core_count,
          .min_diff_size = 1,
          .min_search_diff_count = 1,
          .stripe_block_count = scenario.prediction->stripe_block_count,
          .max_idle_tick_count = 2,
          .search_model = [&loop](const ArrayWindow& window, uint32_t, const std::stop_token&) {
            return generate_model(loop.get_random(), window);
          }};
}

}  // namespace

SimulatedStencil::SimulatedStencil(EventLoop& loop, const Scenario& scenario,
                                   const NodeProtocol& protocol, PageStore& store,
                                   Handlers handlers)
    : loop_(loop),
      scenario_(scenario),
      handlers_(std::move(handlers)),
      service_(build_options(loop, scenario), *this, protocol, store) {}

void SimulatedStencil::check_quiescence() {
  if (!service_.is_idle()) loop_.report_violation("I6", "stencil prediction still holds diffs");
}

void SimulatedStencil::send_envelope(NodeId destination, Envelope envelope, bool is_bulk) {
  handlers_.send_packet(destination, {.envelope = std::move(envelope), .is_bulk = is_bulk});
}

void SimulatedStencil::send_stencil_message(NodeId destination, StencilMessage message,
                                            bool is_bulk) {
  if (const auto* entries = std::get_if<PredictedEntries>(&message)) {
    loop_.count_branch("stencil: predicted diffs", entries->envelopes.size());
    for (const InputBlock& input : entries->inputs) {
      if (input.log_index != 0) loop_.count_branch("stencil: input diffs");
    }
  } else if (!std::get<BatchResult>(message).missing_indices.empty()) {
    loop_.count_branch("stencil: batches with missing diffs");
  }
  Packet packet;
  packet.envelope.epoch = std::visit([](const auto& part) { return part.epoch; }, message);
  packet.is_bulk = is_bulk;
  packet.stencil_message = decode_value<StencilMessage>(encode_value(message));
  TIDEMARK_CHECK(packet.stencil_message.has_value());
  handlers_.send_packet(destination, std::move(packet));
}

void SimulatedStencil::deliver_envelope(NodeId source, Envelope envelope) {
  handlers_.deliver_envelope(source, std::move(envelope));
}

// `compute` runs at once, because MemoryPageStore frees the blocks of a freed region.
void SimulatedStencil::run_in_background(std::function<void()> compute,
                                         std::function<void(double seconds)> on_complete) {
  compute();
  const double seconds = loop_.get_random().draw_one_of({0.0, 1e-6});
  handlers_.schedule_event(
      loop_.draw_delay(scenario_.prediction->thread_delay),
      [seconds, on_complete = std::move(on_complete)] { on_complete(seconds); });
}

void SimulatedStencil::schedule_tick() {
  handlers_.schedule_event(loop_.draw_delay(scenario_.prediction->thread_delay),
                           [this] { service_.handle_tick(); });
}

LinkState SimulatedStencil::get_link_state() const {
  const bool is_idle = loop_.get_random().draw_chance(scenario_.prediction->idle_link_percent);
  const uint64_t size = is_idle ? 0 : kBlockSize;
  return {.unsent_bytes = size, .backlog_bytes = size, .bytes_per_second = 1};
}

uint64_t SimulatedStencil::get_spare_memory_bytes() const {
  return loop_.get_random().draw_chance(3) ? 0 : UINT64_MAX;
}

}  // namespace tidemark::simulator
