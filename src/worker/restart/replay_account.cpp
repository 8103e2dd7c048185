#include "worker/restart/replay_account.h"

#include <fmt/format.h>

#include "worker/paging/page_evictor.h"

namespace tidemark {

ReplayAccount::ReplayAccount(WorkerChannel& channel)
    : ledger_(channel.get_node_memory().get_descriptor()),
      account_(get_account(ledger_, channel.get_settings().rank)),
      reserved_bytes_(ledger_.get_used_bytes(account_)) {}

void ReplayAccount::charge_bytes(uint64_t resident_bytes) {
  ledger_.publish_usage(account_, {std::max(reserved_bytes_, resident_bytes), resident_bytes});
  const uint64_t required_bytes = ledger_.get_total_usage().required_bytes;
  const uint64_t pool_bytes = ledger_.get_limits().hard_bytes;
  if (required_bytes <= pool_bytes) return;
  throw std::runtime_error(fmt::format(
      "its pages need {} bytes, and the uncommitted data of all workers of its node {} bytes, "
      "which exceeds the {} bytes that the replicas leave: raise --memory-limit or add nodes",
      resident_bytes, required_bytes, pool_bytes));
}

}  // namespace tidemark
