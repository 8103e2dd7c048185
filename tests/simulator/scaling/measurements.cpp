#include "simulator/scaling/measurements.h"

#include <algorithm>

#include "simulator/scaling/counting_cluster.h"

namespace tidemark::simulator {
namespace {

// Homes move and pages become combined within this many steps.
constexpr uint64_t kWarmupStepCount = 16;
// A multiple of ProtocolOptions::migration_period.
constexpr uint64_t kMeasuredStepCount = 8;
// Two time levels, and a counter.
constexpr uint64_t kPagesPerRank = 3;

// Steps count from 1.
std::vector<Operation> generate_stencil_step(uint64_t rank, uint64_t worker_count, uint64_t step,
                                             uint64_t shift) {
  const auto get_cell = [&](uint64_t owner, uint64_t page) {
    return Cell{.offset = ((owner + shift) % worker_count * kPagesPerRank + page) * kPageSize};
  };
  std::vector<Operation> operations;
  for (const uint64_t neighbour : {rank + worker_count - 1, rank + 1}) {
    operations.push_back({Opcode::verify, get_cell(neighbour, (step - 1) % 2), step - 1});
  }
  operations.push_back({Opcode::write, get_cell(rank, step % 2), step});
  for (const uint64_t counter : {rank, (rank + 1) % worker_count}) {
    operations.push_back({.opcode = Opcode::acquire, .lock = LockId{counter}});
    operations.push_back({Opcode::increment, get_cell(counter, 2)});
    operations.push_back({.opcode = Opcode::release, .lock = LockId{counter}});
  }
  operations.push_back({Opcode::barrier});
  return operations;
}

// Each half of the page holds one time level. Ranks that share a byte write equal values.
std::vector<Operation> generate_hot_page_step(uint64_t rank, uint64_t worker_count, uint64_t step) {
  const auto get_cell = [&](uint64_t owner, uint64_t level) {
    constexpr size_t kLevelSize = kPageSize / 2;
    return Cell{.offset = level % 2 * kLevelSize + owner % worker_count % kLevelSize, .size = 1};
  };
  return {{Opcode::verify, get_cell(rank + worker_count / 2, step - 1), step - 1},
          {Opcode::write, get_cell(rank, step), step},
          {Opcode::barrier}};
}

// Each counter has two time levels.
std::vector<Operation> generate_counter_step(uint64_t rank, uint64_t worker_count, uint64_t step) {
  const auto get_cell = [&](uint64_t owner, uint64_t level) {
    constexpr size_t kLevelSize = 32;
    return Cell{.offset = (owner % worker_count * 2 + level % 2) * kLevelSize};
  };
  constexpr uint64_t kEveryByte = 0x0101010101010101;
  return {{Opcode::verify, get_cell(rank + 1, step - 1), (step - 1) * kEveryByte},
          {Opcode::write, get_cell(rank, step), step * kEveryByte},
          {Opcode::barrier}};
}

std::vector<Operation> generate_step(Workload workload, uint64_t rank, uint64_t worker_count,
                                     uint64_t step) {
  if (workload == Workload::barrier) return {{Opcode::barrier}};
  if (workload == Workload::hot_page) return generate_hot_page_step(rank, worker_count, step);
  if (workload == Workload::counters) return generate_counter_step(rank, worker_count, step);
  return generate_stencil_step(rank, worker_count, step,
                               workload == Workload::shifted_stencil ? worker_count / 2 : 0);
}

template <class Getter>
Distribution compute_distribution(const std::vector<NodeTraffic>& nodes, uint64_t divisor,
                                  Getter&& get_value) {
  std::vector<double> values;
  values.reserve(nodes.size());
  for (const NodeTraffic& node : nodes) {
    values.push_back(static_cast<double>(std::invoke(get_value, node)) /
                     static_cast<double>(divisor));
  }
  std::sort(values.begin(), values.end());
  return {values[values.size() / 2], values.back()};
}

Traffic measure_mean(CountingCluster& cluster, uint64_t repetition_count, const Action& action) {
  const Ticks start_time = cluster.get_time();
  for (uint64_t count = 0; count < repetition_count; ++count) action();
  const std::vector<NodeTraffic> nodes = cluster.take_traffic();
  return {
      compute_distribution(nodes, repetition_count, &NodeTraffic::message_count),
      compute_distribution(nodes, repetition_count, &NodeTraffic::byte_count),
      compute_distribution(nodes, 1, [](const NodeTraffic& node) { return node.peers.size(); }),
      static_cast<double>(cluster.get_time() - start_time) / static_cast<double>(repetition_count)};
}

}  // namespace

const std::map<std::string, Workload>& get_workloads_by_name() {
  static const std::map<std::string, Workload> workloads{
      {"barrier", Workload::barrier},
      {"stencil", Workload::stencil},
      {"shifted-stencil", Workload::shifted_stencil},
      {"hot-page", Workload::hot_page},
      {"counters", Workload::counters}};
  return workloads;
}

Measurement measure_traffic(Workload workload, uint32_t node_count, uint32_t workers_per_node) {
  const uint32_t worker_count = node_count * workers_per_node;
  CountingCluster cluster(node_count, worker_count, worker_count * kPagesPerRank * kPageSize);
  uint64_t step = 0;
  const Action run_step = [&] {
    ++step;
    cluster.run_step(
        [&](Rank rank) { return generate_step(workload, to_index(rank), worker_count, step); });
  };
  cluster.take_traffic();
  const Traffic first_step = measure_mean(cluster, 1, run_step);
  const Traffic second_step = measure_mean(cluster, 1, run_step);
  measure_mean(cluster, kWarmupStepCount - step, run_step);
  return {first_step, second_step, measure_mean(cluster, kMeasuredStepCount, run_step),
          // An inner node of the tree, in a large job.
          measure_mean(cluster, 1, [&] { cluster.fail_node(NodeId{2}); }),
          measure_mean(cluster, 1, run_step)};
}

}  // namespace tidemark::simulator
