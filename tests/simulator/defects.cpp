#include "simulator/defects.h"

namespace tidemark::simulator {
namespace {

std::optional<Packet> forge_acknowledgement(const Packet& packet) {
  const auto* append = std::get_if<LogAppend>(&packet.envelope.message);
  if (append == nullptr || append->entries.empty()) return std::nullopt;
  Packet reply{packet.destination, packet.source, packet.envelope};
  reply.envelope.message = LogAck{append->shard, append->first_index + append->entries.size() - 1};
  return reply;
}

void drop_staged_diffs(Random& random, LogAppend& append) {
  for (LogEntry& entry : append.entries) {
    auto* stage = std::get_if<StageEntry>(&entry);
    if (stage != nullptr && random.draw_chance(30)) stage->diffs.clear();
  }
}

void drop_suffixes(Defect defect, Packet& packet) {
  Message& message = packet.envelope.message;
  if (auto* report = std::get_if<LogsSynchronized>(&message);
      report && defect == Defect::missing_restoration) {
    report->suffixes.clear();
  }
  if (auto* append = std::get_if<LogAppend>(&message);
      append && defect == Defect::missing_witnesses) {
    for (LogEntry& entry : append->entries) {
      if (auto* witness = std::get_if<WitnessEntry>(&entry)) witness->suffixes.clear();
    }
  }
  if (auto* grant = std::get_if<LockGrant>(&message);
      grant && defect == Defect::missing_forwarding) {
    std::erase_if(grant->suffixes,
                  [&](const LogSuffix& suffix) { return suffix.origin != packet.source.node; });
  }
}

}  // namespace

std::optional<Packet> apply_defect_at_source(Defect defect, Random& random, Packet& packet) {
  Message& message = packet.envelope.message;
  if (defect == Defect::early_acknowledgement) return forge_acknowledgement(packet);
  if (auto* append = std::get_if<LogAppend>(&message); append && defect == Defect::partial_commit) {
    drop_staged_diffs(random, *append);
  }
  if (auto* diff = std::get_if<ReplayDiff>(&message); diff && defect == Defect::unordered_replay) {
    diff->lamport_time = UINT32_MAX - diff->lamport_time;
  }
  if (auto* grant = std::get_if<LockGrant>(&message);
      grant && defect == Defect::missing_write_notices) {
    grant->notices.notices.clear();
  }
  drop_suffixes(defect, packet);
  return std::nullopt;
}

std::optional<Packet> apply_defect_at_destination(Defect defect, const Packet& packet,
                                                  Epoch destination_epoch) {
  if (defect != Defect::no_fencing || packet.envelope.epoch >= destination_epoch) {
    return std::nullopt;
  }
  return forge_acknowledgement(packet);
}

}  // namespace tidemark::simulator
