// What the successor of a rank must know about its standard streams in a job without a launcher,
// and about its outputs on the hosts' own disks.
#pragma once

#include <cstdint>

#include "common/fields.h"
#include "common/local_output_report.h"
#include "common/phase_outputs.h"

namespace tidemark {

// Identifies a node's standard input, as far as the node has received it.
struct InputDigest {
  // The first bytes, up to kReplicatedInputSize.
  uint64_t prefix_size = 0;
  uint64_t prefix_hash = 0;
  // The input ends after the prefix, or after `file_size` bytes.
  bool has_ended = false;
  // They replace a prefix that would be full: the InputExtent of a regular file or of a pipe. The
  // hash is 0 until the node has read all of a regular file.
  uint64_t file_size = 0;
  uint64_t file_hash = 0;
  bool operator==(const InputDigest&) const = default;
  TIDEMARK_FIELDS(prefix_size, prefix_hash, has_ended, file_size, file_hash)
};

struct StreamUsage {
  // A process of the rank has printed before a commit. After the exit: no receiver has that text.
  bool has_printed = false;
  // One has sent an OutputRequest, so it may also have printed after its last commit.
  bool has_requested_output = false;
  // Only rank 0 has an input.
  InputDigest input;
  PhaseOutputs phase_outputs;
  // From the last LocalOutputReport, and identify_parent_directory() of "/" on the node that got
  // it.
  SampleOutput sample_output;
  std::string sample_host_id;
  bool operator==(const StreamUsage&) const = default;
  TIDEMARK_FIELDS(has_printed, has_requested_output, input, phase_outputs, sample_output,
                  sample_host_id)
};

}  // namespace tidemark
