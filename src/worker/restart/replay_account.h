#pragma once

#include "channel/memory_ledger.h"
#include "channel/worker_channel.h"

namespace tidemark {

// The account of a replaying worker in its node's MemoryLedger. All of a replay's pages are
// required, because it has no thread that could evict some for another account.
class ReplayAccount {
 public:
  // Throws ChannelClosed if the node has ended the worker.
  explicit ReplayAccount(WorkerChannel& channel);

  uint64_t get_allowance() const { return ledger_.get_allowance(account_); }
  // Publishes the size of the replay's pages. Throws std::runtime_error if the node's workers then
  // exceed the pool.
  void charge_bytes(uint64_t resident_bytes);

 private:
  MemoryLedger ledger_;
  MemoryLedger::AccountId account_;
  // The node's estimate for the restart, for which the other accounts keep room.
  uint64_t reserved_bytes_;
};

}  // namespace tidemark
