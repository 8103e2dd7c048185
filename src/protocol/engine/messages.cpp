#include "protocol/engine/messages.h"

namespace tidemark {

TrafficClass get_traffic_class(const Message& message) {
  if (const auto* append = std::get_if<LogAppend>(&message);
      append != nullptr && !append->entries.empty() &&
      std::holds_alternative<CopyEntry>(append->entries.back())) {
    return TrafficClass::recovery;
  }
  if (holds_one_of<LogAppend, LogAck>(message)) return TrafficClass::replication;
  if (holds_one_of<CheckpointPart, CheckpointPartAck, StorageFailed>(message)) {
    return TrafficClass::checkpoint;
  }
  if (holds_one_of<FirstWritersQuery, FirstWritersReply, MigrationPrepare, MigrationPages,
                   MigrationReady, TransferAck>(message)) {
    return TrafficClass::migration;
  }
  if (holds_one_of<LogPull, LogsSynchronized, RecoveryStart, CopyStart, CheckpointCopyStart,
                   CopiesComplete, ReplayDiff, ReplayEnd, RecoveryReductions, RecoveryReport,
                   RecoveryEnd, CombinedPagesReport, CombinedPagesRestore>(message)) {
    return TrafficClass::recovery;
  }
  return TrafficClass::coherence;
}

}  // namespace tidemark
