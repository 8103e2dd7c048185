#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "diff/block_diff.h"

namespace tidemark {

// Bytes with the Lamport time of their latest write. Merging is commutative and idempotent, so
// sets of writes combine along any path, and stay no larger than the pages that they cover.
class WriteRuns {
 public:
  struct Run {
    uint64_t lamport_time = 0;
    NodeId origin{};
    // Within one page.
    std::string bytes;
    TIDEMARK_FIELDS(lamport_time, origin, bytes)
  };

  // `diff` has only masked records.
  static WriteRuns from_diff(const BlockDiff& diff, uint64_t lamport_time, NodeId origin);

  // Keeps the later write of each byte. Returns what it took from `other`.
  WriteRuns merge_runs(const WriteRuns& other);
  void set_time(uint64_t lamport_time);
  WriteRuns select_runs(const std::function<bool(const Run&)>& is_selected) const;
  // The lowest offset that both have written.
  std::optional<uint64_t> find_common_address(const WriteRuns& other) const;
  bool contains_address(uint64_t address) const;
  // One diff of masked records per block.
  std::vector<BlockDiff> build_diffs() const;
  // The writes of each Lamport time.
  std::map<uint64_t, WriteRuns> split_by_time() const;

  bool is_empty() const { return runs_.empty(); }
  size_t get_run_count() const { return runs_.size(); }

  TIDEMARK_FIELDS(runs_)

 private:
  void split_run(uint64_t address);
  void merge_run(uint64_t address, const Run& run, WriteRuns& taken);

  // By offset in the shared address space. Runs do not overlap.
  std::map<uint64_t, Run> runs_;
};

}  // namespace tidemark
