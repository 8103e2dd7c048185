#pragma once

#include "protocol/replication/replicator.h"
#include "protocol/types/barrier_participant.h"

namespace tidemark {

// Lets a lock pass on before the backups have its release, for one epoch. That is an *early
// release*; see journal/decisions/early-release.md.
//
// The release publishes the unacknowledged end of its shard's log as a LogSuffix. A suffix is
// *pending* on a node while the node's pages may depend on it and nothing makes it durable yet:
//  - Write notices leave the node only with all pending suffixes, which become pending there.
//  - Each local primary log gets a WitnessEntry with them, before any entry that depends on them.
//  - They stop being pending once one of those logs is acknowledged, because the job ends if it
//    loses all replicas of that shard.
//
// So each node that has seen the writes, and each replica of a commit or an output that depends on
// them, stores the suffix, and a recovery completes the commit from there (I1).
class PendingSuffixes final : public BarrierParticipant {
 public:
  // `are_outputs_announced` returns whether each effect of a local worker waits for its log.
  PendingSuffixes(const NodeEnvironment& node, Replicator& log, SuffixStore& store,
                  std::function<bool()> are_outputs_announced)
      : node_(node),
        log_(log),
        store_(store),
        are_outputs_announced_(std::move(are_outputs_announced)) {}

  // After this, the node may show the writes of the shard's last CommitEntry. Returns false,
  // without an effect, if the release must wait for its backups instead.
  bool publish_suffix(ShardId shard);
  std::vector<LogSuffix> list_suffixes() const;
  // Continues, at once if possible, when the node may use the notices that came with `suffixes`.
  void accept_suffixes(std::vector<LogSuffix> suffixes, Continuation on_accepted);

  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;

 private:
  struct PendingSuffix {
    // Counts the calls of add_suffixes().
    uint64_t serial_number = 0;
    LogSuffix suffix;
  };

  bool can_show_pending_writes() const {
    return node_.options.has_early_release && are_outputs_announced_();
  }
  bool has_capacity(const LogSuffix& added) const;
  void add_suffixes(const std::vector<LogSuffix>& suffixes);
  void handle_acknowledgement(uint64_t serial_number);

  const NodeEnvironment& node_;
  Replicator& log_;
  SuffixStore& store_;
  const std::function<bool()> are_outputs_announced_;
  std::map<ShardId, PendingSuffix> suffixes_;
  uint64_t last_serial_number_ = 0;
  // The delayed continuations of accept_suffixes(), by the serial number that each awaits.
  std::multimap<uint64_t, Continuation> waiters_;
};

}  // namespace tidemark
