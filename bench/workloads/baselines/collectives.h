// Collective operations on the control channel, in a logarithmic number of rounds.
#pragma once

#include <span>
#include <vector>

#include "workloads/baselines/communicator.h"

namespace tidemark::bench {

std::vector<Link> list_collective_links(const Communicator& communicator);

// Replaces each of `values` by its minimum over all ranks, by dissemination.
void reduce_minima(Communicator& communicator, std::span<uint64_t> values);

// Replaces each of `values` by its sum over all ranks, on a binomial tree.
void reduce_sums(Communicator& communicator, std::span<uint64_t> values);

inline void wait_barrier(Communicator& communicator) { reduce_minima(communicator, {}); }

// `records` has one equally sized slot per rank, and each rank has filled its own. Afterwards
// rank 0 has all of them.
void gather_records(Communicator& communicator, std::span<std::byte> records);

}  // namespace tidemark::bench
