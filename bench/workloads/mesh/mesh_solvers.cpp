#include "workloads/mesh/mesh_solvers.h"

#include <fmt/format.h>
#include <tidemark/tiles.h>

#include <iostream>
#include <map>
#include <numeric>

#include "workloads/baselines/collectives.h"
#include "workloads/harness/measurement.h"
#include "workloads/mesh/mesh.h"

namespace tidemark::bench {
namespace {

// One rank of any system.
class MeshRun {
 public:
  MeshRun(const MeshOptions& options, int rank, int rank_count, bool is_local)
      : options_(options),
        mesh_(options.size_bytes / MeshArrays::kBytesPerElement, options.seed, rank_count),
        part_(mesh_, rank, is_local) {}

  const Mesh& get_mesh() const { return mesh_; }
  const MeshPart& get_part() const { return part_; }

  MeshArrays allocate_private_arrays() {
    return MeshArrays([&](const std::string&) {
      const size_t size = part_.get_elements().size() * sizeof(double);
      return reinterpret_cast<double*>(
          mappings_.emplace_back(flood::allocate_private_memory(size)).data());
    });
  }

  // update_ghosts(array) follows each change of an array whose ghosts are read. Returns the part's
  // checksum.
  uint64_t run_steps(const MeshArrays& arrays, const std::function<void(double*)>& update_ghosts) {
    const int64_t step_count = options_.warmup_step_count + options_.timed_step_count;
    part_.initialize_arrays(arrays);
    update_ghosts(arrays.bed);
    update_ghosts(arrays.depths[0]);
    for (int64_t step = 0; step < step_count; ++step) {
      const double seconds = measure_seconds([&] {
        part_.advance_arrays(arrays, step);
        update_ghosts(arrays.depths[1 - step % 2]);
      });
      if (step >= options_.warmup_step_count) step_seconds_.push_back(seconds);
    }
    return part_.compute_checksum(arrays, step_count);
  }

  void print_result(std::span<const uint64_t> checksums) const {
    const uint64_t checksum = std::accumulate(checksums.begin(), checksums.end(), uint64_t{0});
    const Durations steps = summarize_durations(step_seconds_);
    const Json result{{"system", options_.system},
                      {"checksum", fmt::format("{:016x}", checksum)},
                      {"program_seconds", stopwatch_.get_seconds()},
                      {"step_p50_seconds", steps.p50_seconds},
                      {"step_p99_seconds", steps.p99_seconds},
                      {"step_max_seconds", steps.max_seconds},
                      {"worker_count", checksums.size()},
                      {"element_count", mesh_.get_element_count()}};
    std::cout << result << std::endl;
  }

 private:
  const Stopwatch stopwatch_;
  const MeshOptions& options_;
  const Mesh mesh_;
  const MeshPart part_;
  std::vector<Mapping> mappings_;
  std::vector<double> step_seconds_;
};

// Both ranks list the elements of a message in ascending order.
struct Peer {
  std::vector<size_t> sent_indices;
  std::vector<size_t> ghost_indices;
  std::vector<double> sent_values;
  std::vector<double> ghost_values;
};

std::map<int, Peer> find_peers(const Mesh& mesh, const MeshPart& part) {
  std::map<int, Peer> peers;
  const auto get_peer = [&](size_t ghost) -> Peer& {
    return peers[mesh.find_owner(part.get_elements()[ghost])];
  };
  for (size_t index = 0; index < part.get_owned_count(); ++index) {
    for (const ElementIndex neighbor : part.get_neighbors()[index]) {
      if (neighbor < part.get_owned_count()) continue;
      std::vector<size_t>& indices = get_peer(neighbor).sent_indices;
      if (indices.empty() || indices.back() != index) indices.push_back(index);
    }
  }
  for (size_t index = part.get_owned_count(); index < part.get_elements().size(); ++index)
    get_peer(index).ghost_indices.push_back(index);
  return peers;
}

void exchange_ghosts(Communicator& communicator, std::map<int, Peer>& peers, double* array) {
  for (auto& [rank, peer] : peers) {
    peer.ghost_values.resize(peer.ghost_indices.size());
    peer.sent_values.clear();
    for (const size_t index : peer.sent_indices) peer.sent_values.push_back(array[index]);
    communicator.start_receive({rank, Channel::kHalo},
                               std::as_writable_bytes(std::span(peer.ghost_values)));
    communicator.start_send({rank, Channel::kHalo}, std::as_bytes(std::span(peer.sent_values)));
  }
  communicator.wait_for_channel(Channel::kHalo);
  for (const auto& [rank, peer] : peers) {
    for (size_t number = 0; number < peer.ghost_indices.size(); ++number)
      array[peer.ghost_indices[number]] = peer.ghost_values[number];
  }
}

const tdm_tiling* declare_part(const Mesh& mesh, const MeshPart& part, unsigned flags) {
  const std::vector<size_t> indices(part.get_elements().begin(), part.get_elements().end());
  const tdm_tile_dimension dimension{.extent = mesh.get_element_count(),
                                     .indices = indices.data(),
                                     .owned_count = part.get_owned_count(),
                                     .ghost_count = indices.size() - part.get_owned_count()};
  const tdm_tiling* tiling = nullptr;
  tdm_declare_tiling("mesh", 1, &dimension, flags, &tiling);
  return tiling;
}

}  // namespace

void solve_mesh_serially(const MeshOptions& options) {
  MeshRun run(options, 0, 1, false);
  const uint64_t checksum = run.run_steps(run.allocate_private_arrays(), [](double*) {});
  run.print_result({&checksum, 1});
}

void solve_mesh_with_messages(const MeshOptions& options, Communicator& communicator) {
  const int rank = communicator.get_rank();
  MeshRun run(options, rank, communicator.get_rank_count(), true);
  std::map<int, Peer> peers = find_peers(run.get_mesh(), run.get_part());
  std::vector<Link> links = list_collective_links(communicator);
  for (const auto& entry : peers) links.push_back({entry.first, Channel::kHalo});
  communicator.open_links(links);
  std::vector<uint64_t> checksums(communicator.get_rank_count());
  checksums[rank] = run.run_steps(run.allocate_private_arrays(), [&](double* array) {
    exchange_ghosts(communicator, peers, array);
  });
  gather_records(communicator, std::as_writable_bytes(std::span(checksums)));
  if (rank == 0) run.print_result(checksums);
  wait_barrier(communicator);
}

void solve_mesh_on_shared_memory(const MeshOptions& options) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const size_t rank_count = tdm_get_worker_count();
  const bool is_compact = options.system == "compact";
  MeshRun run(options, rank, tdm_get_worker_count(), is_compact);
  const tdm_tiling* const tiling =
      options.system == "tidemark"
          ? nullptr
          : declare_part(run.get_mesh(), run.get_part(), is_compact ? TDM_COMPACT : 0);
  const MeshArrays arrays([&](const std::string& name) {
    void* address = nullptr;
    if (tiling != nullptr) {
      tdm_map_tiled_array(name.c_str(), tiling, TDM_REAL, sizeof(double), &address);
    } else {
      tdm_map_region(name.c_str(), run.get_mesh().get_element_count() * sizeof(double), &address);
    }
    return static_cast<double*>(address);
  });
  void* address = nullptr;
  tdm_map_region("checksums", rank_count * sizeof(uint64_t), &address);
  const std::span checksums(static_cast<uint64_t*>(address), rank_count);
  checksums[rank] = run.run_steps(arrays, [](double*) { tdm_wait_barrier(); });
  tdm_wait_barrier();
  if (rank == 0) run.print_result(checksums);
  tdm_finalize_worker();
}

}  // namespace tidemark::bench
