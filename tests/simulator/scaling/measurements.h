// Counts the traffic of steps and recoveries in a job of any size.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tidemark::simulator {

enum class Workload : uint8_t {
  // An empty barrier.
  barrier,
  // A rank reads its neighbours' pages, writes its own, increments the two counters that it shares
  // with them, each under a lock and on its own page, and waits at the barrier.
  stencil,
  // The same, but each rank's pages start at another home, so the home map has a run per rank.
  shifted_stencil,
  // Every rank reads and writes one page, and waits at the barrier.
  hot_page,
  // Every rank writes its counter, reads the next one, and waits at the barrier. 64 counters share
  // a page.
  counters,
};

struct Distribution {
  double median = 0;
  double maximum = 0;
};

// Sent and received, over the nodes.
struct Traffic {
  Distribution message_count;
  Distribution byte_count;
  // Of the whole measurement, not per step.
  Distribution peer_count;
  // Consecutive messages, until no message is in flight.
  double hop_count = 0;
};

struct Measurement {
  Traffic first_step;
  Traffic second_step;
  // The mean of the steps after a warm-up.
  Traffic step;
  // Of one node's failure.
  Traffic recovery;
  Traffic first_step_after_recovery;
};

const std::map<std::string, Workload>& get_workloads_by_name();

// Requires node_count >= 3. Throws std::logic_error for a wrong result or a hang.
Measurement measure_traffic(Workload workload, uint32_t node_count, uint32_t workers_per_node);

}  // namespace tidemark::simulator
