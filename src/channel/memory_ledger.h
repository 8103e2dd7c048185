#pragma once

#include <cstdint>
#include <optional>

#include "common/identifiers.h"
#include "common/posix.h"

namespace tidemark {

struct MemoryUsage {
  uint64_t used_bytes = 0;
  // A lower bound of the part that cannot be evicted.
  uint64_t required_bytes = 0;
  // The part that stands for the copies of a worker's diffs at its backups and remote homes. Its
  // own node holds about as much for the workers of other nodes.
  uint64_t mirrored_bytes = 0;
};

struct PoolLimits {
  // Uncommitted data beyond this fails.
  uint64_t hard_bytes = 0;
  // Clean pages beyond this are evicted.
  uint64_t soft_bytes = 0;
  // These two determine a worker's MemoryUsage::mirrored_bytes.
  uint64_t backup_count = 0;
  uint64_t max_mirrored_bytes = 0;
};

// A table in shared memory through which a node's page cache and its workers share the pool of the
// MemoryBudget. Each has an account, in which only it publishes its usage. An account may grow
// while the pool has space. After that the largest accounts evict clean pages, down to a common
// level. No process ever waits for another. Thread-safe.
class MemoryLedger {
 public:
  enum class AccountId : uint32_t {};
  static constexpr AccountId kCacheAccount{0};
  static constexpr size_t kSize = size_t{1} << 20;

  // Maps the first kSize bytes of the file.
  explicit MemoryLedger(int descriptor);

  // Only the node calls these three.
  void set_limits(const PoolLimits& limits);
  void open_account(Rank rank);
  void close_account(Rank rank);

  std::optional<AccountId> find_account(Rank rank) const;
  PoolLimits get_limits() const;
  void publish_usage(AccountId account, const MemoryUsage& usage);
  uint64_t get_used_bytes(AccountId account) const;
  MemoryUsage get_total_usage() const;
  // The bytes that `account` may use. They do not depend on its own used_bytes, so they stay valid
  // while it grows.
  uint64_t get_allowance(AccountId account) const;

  // The sum of each account's highest required_bytes since the previous call.
  uint64_t take_peak_required_bytes();
  void record_eviction();
  // Whether a worker has evicted pages since the previous call.
  bool take_eviction_flag();

  // Whether some account exceeds its allowance.
  bool is_under_pressure() const;
  // Ends the wait_for_notification() of all processes.
  void notify_accounts();
  // Blocks while the number of notifications equals `known_count`, and returns that number.
  uint32_t wait_for_notification(uint32_t known_count) const;

 private:
  struct Table;

  Table& get_table() const;
  // The total usage at which the largest accounts begin to evict.
  uint64_t get_target_bytes() const;
  // The highest level to which the accounts can evict so that they use at most `target_bytes`
  // once `growing_account` has reached that level.
  uint64_t find_level(AccountId growing_account, uint64_t target_bytes) const;

  Mapping mapping_;
};

}  // namespace tidemark
