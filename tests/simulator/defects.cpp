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

// An archive that collects the ranks, shards and blocks of a message, other than keys.
struct IdentifierCollector {
  template <class... Values>
  void operator()(Values&&... values) {
    (collect_value(values), ...);
  }

  template <class Value>
  void collect_value(Value& value) {
    if constexpr (std::is_same_v<Value, Rank> || std::is_same_v<Value, ShardId> ||
                  std::is_same_v<Value, BlockId>) {
      setters.push_back([&value](uint32_t index) { value = Value{index}; });
    } else if constexpr (requires { value.serialize(*this); }) {
      value.serialize(*this);
    } else if constexpr (requires { value.valueless_by_exception(); }) {
      std::visit(std::ref(*this), value);
    } else if constexpr (requires { value.second; }) {
      (*this)(value.first, value.second);
    } else if constexpr (requires { value.value_or(*value); }) {
      if (value) collect_value(*value);
    } else if constexpr (std::ranges::range<Value>) {
      for (auto&& element : value) collect_value(element);
    }
  }

  std::vector<std::function<void(uint32_t)>> setters;
};

void invalidate_identifier(Random& random, Message& message) {
  IdentifierCollector collector;
  collector(message);
  if (collector.setters.empty()) return;
  collector.setters[random.draw_below(collector.setters.size())](2 * kBlockCount);
}

}  // namespace

std::optional<Packet> apply_defect_at_source(Defect defect, Random& random, Packet& packet) {
  Message& message = packet.envelope.message;
  if (defect == Defect::invalid_identifier && random.draw_chance(1))
    invalidate_identifier(random, message);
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
