// All messages between nodes.
#pragma once

#include <variant>

#include "protocol/placement/messages.h"
#include "protocol/recovery/messages.h"
#include "protocol/replay/messages.h"
#include "protocol/replication/messages.h"
#include "protocol/restart/messages.h"
#include "protocol/sync/messages.h"

namespace tidemark {

template <class... Variants>
struct JoinedVariant;
template <class Variant>
struct JoinedVariant<Variant> : std::type_identity<Variant> {};
template <class... First, class... Second, class... Variants>
struct JoinedVariant<std::variant<First...>, std::variant<Second...>, Variants...>
    : JoinedVariant<std::variant<First..., Second...>, Variants...> {};

using Message = JoinedVariant<ReplicationMessage, RestartMessage, CommitMessage, CoherenceMessage,
                              PlacementMessage, ReplayMessage, SyncMessage, RecoveryMessage>::type;

struct Envelope {
  // A receiver drops messages of older epochs, which fences evicted nodes and dead workers.
  Epoch epoch{};
  uint64_t lamport_time = 0;
  // Barriers that had completed at the sender.
  uint64_t barrier_count = 0;
  Message message;
  // HomeMap::get_region_version() at the sender.
  uint64_t region_version = 0;
  TIDEMARK_FIELDS(epoch, lamport_time, barrier_count, region_version, message)
};

enum class TrafficClass : uint8_t { replication, coherence, migration, recovery, checkpoint };

TrafficClass get_traffic_class(const Message& message);

// Whether `message` holds one of `Types`.
template <class... Types>
bool holds_one_of(const Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

}  // namespace tidemark
