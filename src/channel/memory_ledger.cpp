#include "channel/memory_ledger.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <span>

#include "common/check.h"
#include "common/memory_budget.h"
#include "common/pages.h"

namespace tidemark {
namespace {

constexpr size_t kMaxAccountCount = 25000;
// Small accounts grow into this fraction of the pool while the large ones evict.
constexpr uint64_t kSlackDivisor = 16;

struct Account {
  // The rank plus 1, or 0 for the cache and for a free account.
  std::atomic<uint64_t> owner;
  std::atomic<uint64_t> used_bytes;
  std::atomic<uint64_t> required_bytes;
  std::atomic<uint64_t> mirrored_bytes;
  std::atomic<uint64_t> peak_required_bytes;
};

// A store would take the cache line from all readers.
void store_if_changed(std::atomic<uint64_t>& target, uint64_t value) {
  if (target != value) target.store(value, std::memory_order_release);
}

}  // namespace

struct MemoryLedger::Table {
  std::atomic<uint64_t> hard_bytes;
  std::atomic<uint64_t> soft_bytes;
  std::atomic<uint64_t> backup_count;
  std::atomic<uint64_t> max_mirrored_bytes;
  std::atomic<uint32_t> notification_count;
  std::atomic<uint32_t> last_account_index;
  std::atomic<bool> has_evicted;
  alignas(64) Account accounts[kMaxAccountCount];

  std::span<Account> get_accounts() {
    return {accounts, std::min<size_t>(size_t{last_account_index} + 1, kMaxAccountCount)};
  }
};

MemoryLedger::MemoryLedger(int descriptor)
    : mapping_(kSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor) {}

MemoryLedger::Table& MemoryLedger::get_table() const {
  static_assert(sizeof(Table) <= kSize);
  return *reinterpret_cast<Table*>(mapping_.data());
}

void MemoryLedger::set_limits(const PoolLimits& limits) {
  Table& table = get_table();
  store_if_changed(table.hard_bytes, limits.hard_bytes);
  store_if_changed(table.soft_bytes, limits.soft_bytes);
  store_if_changed(table.backup_count, limits.backup_count);
  store_if_changed(table.max_mirrored_bytes, limits.max_mirrored_bytes);
}

PoolLimits MemoryLedger::get_limits() const {
  const Table& table = get_table();
  return {table.hard_bytes, table.soft_bytes, table.backup_count, table.max_mirrored_bytes};
}

void MemoryLedger::open_account(Rank rank) {
  close_account(rank);
  Table& table = get_table();
  uint32_t index = 1;
  while (index < table.get_accounts().size() && table.accounts[index].owner != 0) ++index;
  TIDEMARK_CHECK(index < kMaxAccountCount);
  table.accounts[index].owner = to_index(rank) + 1;
  table.last_account_index = std::max(table.last_account_index.load(), index);
}

void MemoryLedger::close_account(Rank rank) {
  const std::optional<AccountId> account = find_account(rank);
  if (!account) return;
  publish_usage(*account, {});
  get_table().accounts[to_index(*account)].owner = 0;
}

std::optional<MemoryLedger::AccountId> MemoryLedger::find_account(Rank rank) const {
  const std::span<Account> accounts = get_table().get_accounts();
  for (uint32_t index = 1; index < accounts.size(); ++index) {
    if (accounts[index].owner == to_index(rank) + 1) return AccountId{index};
  }
  return std::nullopt;
}

void MemoryLedger::publish_usage(AccountId account, const MemoryUsage& usage) {
  Account& entry = get_table().accounts[to_index(account)];
  store_if_changed(entry.used_bytes, usage.used_bytes);
  store_if_changed(entry.required_bytes, usage.required_bytes);
  store_if_changed(entry.mirrored_bytes, usage.mirrored_bytes);
  if (usage.required_bytes > entry.peak_required_bytes)
    entry.peak_required_bytes = usage.required_bytes;
}

uint64_t MemoryLedger::get_used_bytes(AccountId account) const {
  return get_table().accounts[to_index(account)].used_bytes;
}

MemoryUsage MemoryLedger::get_total_usage() const {
  MemoryUsage total;
  for (const Account& account : get_table().get_accounts()) {
    total.used_bytes += account.used_bytes;
    total.required_bytes += account.required_bytes;
    total.mirrored_bytes += account.mirrored_bytes;
  }
  return total;
}

uint64_t MemoryLedger::get_target_bytes() const {
  const uint64_t soft_bytes = get_table().soft_bytes;
  return soft_bytes - soft_bytes / kSlackDivisor;
}

uint64_t MemoryLedger::find_level(AccountId growing_account, uint64_t target_bytes) const {
  const Account* growing_entry = &get_table().accounts[to_index(growing_account)];
  uint64_t low = 0;
  for (uint64_t high = target_bytes; high - low > kPageSize;) {
    const uint64_t level = low + (high - low) / 2;
    uint64_t total_bytes = 0;
    for (const Account& account : get_table().get_accounts()) {
      total_bytes +=
          std::max(account.required_bytes.load(),
                   &account == growing_entry ? level : std::min(account.used_bytes.load(), level));
    }
    (total_bytes <= target_bytes ? low : high) = level;
  }
  return low;
}

uint64_t MemoryLedger::get_allowance(AccountId account) const {
  const uint64_t other_bytes =
      subtract_saturating(get_total_usage().used_bytes, get_used_bytes(account));
  const uint64_t target_bytes = get_target_bytes();
  const uint64_t free_bytes = subtract_saturating(target_bytes, other_bytes);
  if (other_bytes <= free_bytes) return free_bytes;
  // A worker that waits for a commit cannot evict, so no account counts on the others' evictions.
  return std::max(free_bytes, std::min(find_level(account, target_bytes),
                                       subtract_saturating(get_table().soft_bytes, other_bytes)));
}

uint64_t MemoryLedger::take_peak_required_bytes() {
  uint64_t total_bytes = 0;
  for (Account& account : get_table().get_accounts())
    total_bytes += account.peak_required_bytes.exchange(0);
  return total_bytes;
}

void MemoryLedger::record_eviction() { get_table().has_evicted = true; }

bool MemoryLedger::take_eviction_flag() { return get_table().has_evicted.exchange(false); }

bool MemoryLedger::is_under_pressure() const {
  return get_total_usage().used_bytes > get_target_bytes();
}

void MemoryLedger::notify_accounts() {
  std::atomic<uint32_t>& count = get_table().notification_count;
  ++count;
  ::syscall(SYS_futex, &count, FUTEX_WAKE, INT_MAX);
}

uint32_t MemoryLedger::wait_for_notification(uint32_t known_count) const {
  std::atomic<uint32_t>& count = get_table().notification_count;
  while (count == known_count) ::syscall(SYS_futex, &count, FUTEX_WAIT, known_count, nullptr);
  return count;
}

}  // namespace tidemark
