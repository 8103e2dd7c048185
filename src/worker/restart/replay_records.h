// Keeps the call records of a replay within the worker's memory limit.
#pragma once

#include "channel/worker_channel.h"

namespace tidemark {

// A RecordMapper. Large records are in a file of the checkpoint directory, so the kernel can evict
// them like the input log from which they are copied.
Mapping map_replay_records(const WorkerChannel& channel, size_t size_bytes);

}  // namespace tidemark
