#pragma once

#include <cstdint>

namespace tidemark {

struct DiagnosisOptions {
  // See ProtocolOptions::is_checking_races.
  bool is_checking_races = false;
  // Counts the uses of each page and lock.
  bool is_profiling = false;
  // Samples the memory of the node and its workers for the report.
  bool is_measuring_memory = false;
  bool is_tracing = false;
  // Each node writes its own trace, which the bound on a merged trace does not limit.
  bool has_trace_per_node = false;
  // A wait for a lock or a barrier that exceeds this logs the job's status.
  int64_t long_wait_ms = 60'000;
};

}  // namespace tidemark
