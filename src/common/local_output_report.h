#pragma once

#include <string>
#include <vector>

#include "common/fields.h"
#include "common/path_use_table.h"

namespace tidemark {

// One of a rank's outputs on the hosts' own disks. An output on an earlier host takes precedence.
struct SampleOutput {
  // It is empty if the rank has no such output.
  std::string path;
  bool is_on_earlier_host = false;
  bool operator==(const SampleOutput&) const = default;
  TIDEMARK_FIELDS(path, is_on_earlier_host)
};

// An `access` means that the rank has written the file of compute_output_key(), and a `write` that
// it has left that host with a copy of the file.
struct OutputUse {
  PathKey key{};
  PathUseKind kind = PathUseKind::access;
  // Only a `write` has it.
  std::string path;
  TIDEMARK_FIELDS(key, kind, path)
};

// From a live worker of a job on several hosts. Precedes the CommitRequest or the exit that follows
// a change of its outputs. No reply.
struct LocalOutputReport {
  SampleOutput sample;
  // The uses that this process has not reported yet.
  std::vector<OutputUse> uses;
  TIDEMARK_FIELDS(sample, uses)
};

}  // namespace tidemark
