// Critical sections of one page. Three ranks use each page, under several unrelated locks.
#pragma once

#include <array>
#include <mutex>
#include <numeric>
#include <random>
#include <tidemark/tidemark.hpp>

#include "history.h"
#include "step_checks.h"

namespace tidemark::faults {

class LockCounters {
 public:
  LockCounters(const History& history, StepContext context)
      : history_(history), context_(context) {}

  // Commits, so the caller must have no uncommitted writes.
  void increment_counters() {
    const uint64_t user = random_() % kUsersPerPage;
    const uint64_t page = (context_.rank + user) % context_.worker_count;
    for (int count = 0; count < 4; ++count) {
      const uint64_t index = random_() % kLocksPerPage;
      Lock lock(kFirstLockId + page * kLocksPerPage + index);
      const std::scoped_lock guard(lock);
      Counter& counter = pages_[page].counters[index];
      // An increment of a stale total leaves it below the sum.
      const uint64_t sum = std::reduce(counter.user_counts.begin(), counter.user_counts.end());
      history_.record_comparison("lock counter", counter.total, 1, counter.total != sum ? 1 : 0);
      ++counter.total;
      ++counter.user_counts[user];
    }
  }

 private:
  static constexpr uint64_t kFirstLockId = 1000;
  static constexpr size_t kUsersPerPage = 3;
  static constexpr size_t kLocksPerPage = 3;

  struct Counter {
    uint64_t total;
    std::array<uint64_t, kUsersPerPage> user_counts;
  };
  struct alignas(4096) Page {
    std::array<Counter, kLocksPerPage> counters;
  };

  const History& history_;
  const StepContext context_;
  const std::span<Page> pages_ = tidemark::map_array<Page>("lock_counters", context_.worker_count);
  std::mt19937_64 random_{hash_values({context_.mark, context_.rank})};
};

}  // namespace tidemark::faults
