// The C++20 interface: RAII, exceptions, locks and typed regions over tidemark.h, whose rules on
// threads apply. progress.hpp adds exactly-once phases for restartable programs.
#pragma once

#include <tidemark/tidemark.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <complex>
#include <concepts>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <limits>
#include <mutex>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace tidemark {

class Error : public std::runtime_error {
 public:
  Error(tdm_status status, const std::string& message)
      : std::runtime_error(message), status_(status) {}
  tdm_status get_status() const { return status_; }

 private:
  tdm_status status_;
};

namespace detail {

// An exception has left a critical section or a phase. The worker's uncommitted writes cannot be
// undone, and any commit would include them. Libraries with hidden symbols share both variables.
[[gnu::visibility("default")]] inline bool has_incomplete_writes = false;
// The action of a phase is running. A commit would include half of it.
[[gnu::visibility("default")]] inline bool is_phase_running = false;

inline tdm_status check_status(tdm_status status) {
  if (status < 0) throw Error(status, tdm_get_error_message());
  return status;
}

inline void check_can_synchronize(const char* function) {
  if (!has_incomplete_writes && !is_phase_running) return;
  const char* cause = has_incomplete_writes
                          ? ": an exception left a critical section or phase incomplete, so this "
                            "worker cannot commit"
                          : ": called inside the action of a phase, which must commit as a whole";
  throw Error(TDM_ERROR_INVALID_ARGUMENT, std::string(function) + cause);
}

template <class Element>
size_t compute_array_size(const std::string& description, size_t count) {
  static_assert(std::is_trivially_copyable_v<Element>, "shared memory holds plain data");
  if (count > std::numeric_limits<size_t>::max() / sizeof(Element)) {
    throw Error(TDM_ERROR_INVALID_ARGUMENT,
                description + ": count " + std::to_string(count) + " overflows the size");
  }
  return count * sizeof(Element);
}

template <class Element>
constexpr tdm_element_kind get_element_kind() {
  if constexpr (std::is_enum_v<Element>) return get_element_kind<std::underlying_type_t<Element>>();
  if (std::is_same_v<Element, bool>) return TDM_BOOLEAN;
  if (std::is_same_v<Element, long double>) return TDM_REAL;
  if (std::is_floating_point_v<Element>)
    return sizeof(Element) == 16 ? TDM_QUADRUPLE_REAL : TDM_REAL;
  // The signedness of char depends on the platform, and a snapshot must not.
  if (std::is_signed_v<Element> || std::is_same_v<Element, char>) return TDM_SIGNED_INTEGER;
  if (std::is_unsigned_v<Element>) return TDM_UNSIGNED_INTEGER;
  const bool is_complex =
      std::is_same_v<Element, std::complex<float>> || std::is_same_v<Element, std::complex<double>>;
  return is_complex ? TDM_COMPLEX : TDM_RECORD;
}

template <class Element>
Element* map_elements(const std::string& name, std::span<const size_t> extents) {
  static_assert(alignof(Element) <= 4096, "regions are page-aligned");
  for (const size_t extent : extents)
    compute_array_size<Element>("map_array('" + name + "')", extent);
  const tdm_array_type type{get_element_kind<std::remove_cv_t<Element>>(), sizeof(Element),
                            extents.size(), extents.data(), 0};
  void* address = nullptr;
  check_status(tdm_map_array(name.c_str(), &type, &address));
  return static_cast<Element*>(address);
}

// As in the standard library, a negative duration has already expired.
inline int64_t to_timeout_ms(std::chrono::milliseconds timeout) {
  return std::max<int64_t>(timeout.count(), 0);
}

}  // namespace detail

// Commits, waits for all workers, and acquires their writes.
inline void wait_barrier() {
  detail::check_can_synchronize("wait_barrier");
  detail::check_status(tdm_wait_barrier());
}

// The first half of a barrier: commits, and returns without waiting for the other workers.
inline void arrive_at_barrier() {
  detail::check_can_synchronize("arrive_at_barrier");
  detail::check_status(tdm_arrive_at_barrier());
}

// The second half: waits for all workers, and acquires their writes.
inline void complete_barrier() {
  detail::check_can_synchronize("complete_barrier");
  detail::check_status(tdm_complete_barrier());
}

enum class Reduction : uint8_t { minimum = TDM_MINIMUM, maximum = TDM_MAXIMUM, sum = TDM_SUM };

// Adds `value` to a reduction of the next barrier. It commits like a write.
inline void contribute_value(uint32_t slot, Reduction operation, double value) {
  detail::check_status(tdm_contribute_value(slot, static_cast<tdm_reduction>(operation), value));
}

// A result of the last completed barrier.
inline double get_reduction(uint32_t slot, Reduction operation) {
  double result = 0;
  detail::check_status(tdm_get_reduction(slot, static_cast<tdm_reduction>(operation), &result));
  return result;
}

// Calls `kernel` through tdm_run_kernel.
template <class Kernel>
void run_kernel(const Kernel& kernel) {
  static_assert(std::is_class_v<Kernel>, "a kernel is a lambda or a function object");
  const auto call_kernel = [](const void* object) { (*static_cast<const Kernel*>(object))(); };
  detail::check_status(tdm_run_kernel(call_kernel, &kernel, sizeof kernel));
}

// Membership of this process in the job. One per process; it outlives all use of shared memory.
class Worker {
 public:
  // `flags` combines values of tdm_init_flag. Errors always become exceptions. A program that must
  // continue after TDM_ERROR_WORKER_LOST passes TDM_RETURN_ERRORS; see TDM_ALLOW_REPLAY.
  explicit Worker(unsigned flags = 0) {
    if ((flags & (TDM_RESTARTABLE | TDM_RETURN_ERRORS)) == 0) flags |= TDM_ALLOW_REPLAY;
    detail::check_status(tdm_init_worker(flags | TDM_RETURN_ERRORS));
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  // Finalizes, unless an exception is propagating: the process must then exit, which ends the job
  // and discards the uncommitted writes. If finalization fails, exits with status 1.
  ~Worker() {
    if (is_finalized_ || std::uncaught_exceptions() > exception_count_) return;
    try {
      finalize();
    } catch (const Error& error) {
      std::fprintf(stderr, "tidemark: %s\n", error.what());
      std::exit(EXIT_FAILURE);
    }
  }

  // The final barrier, for callers that handle its errors.
  void finalize() {
    is_finalized_ = true;
    detail::check_can_synchronize("Worker::finalize");
    detail::check_status(tdm_finalize_worker());
  }

  int get_rank() const { return tdm_get_rank(); }
  int get_worker_count() const { return tdm_get_worker_count(); }
  int get_restart_count() const { return tdm_get_restart_count(); }
  uint64_t get_barrier_count() const { return tdm_get_barrier_count(); }

 private:
  int exception_count_ = std::uncaught_exceptions();
  bool is_finalized_ = false;
};

// A job-wide lock for std::scoped_lock, std::lock_guard and std::unique_lock. Objects with equal
// IDs are the same lock. Use MultiLock for several locks: std::scoped_lock(a, b) backs off by
// releasing, and every release commits.
class Lock {
 public:
  explicit Lock(uint64_t lock_id) : lock_id_(lock_id) {}

  void lock() {
    detail::check_can_synchronize("Lock::lock");
    has_owner_died_ = detail::check_status(tdm_acquire_lock(lock_id_)) == TDM_OWNER_DIED;
    exception_count_ = std::uncaught_exceptions();
  }

  // Acquires a free lock, unless other machines answer too late; see tdm_try_acquire_lock.
  bool try_lock() { return try_lock_for({}); }

  bool try_lock_for(std::chrono::milliseconds timeout) {
    detail::check_can_synchronize("Lock::try_lock");
    const tdm_status status =
        detail::check_status(tdm_try_acquire_lock(lock_id_, detail::to_timeout_ms(timeout)));
    has_owner_died_ = status == TDM_OWNER_DIED;
    exception_count_ = std::uncaught_exceptions();
    return status != TDM_TIMED_OUT;
  }

  // Commits all of the worker's writes. While an exception leaves the critical section, it commits
  // nothing and keeps the lock, and all later synchronization of this worker throws. An Error in a
  // guard's destructor terminates the process.
  void unlock() {
    if (std::uncaught_exceptions() > exception_count_) {
      detail::has_incomplete_writes = true;
      return;
    }
    detail::check_can_synchronize("Lock::unlock");
    detail::check_status(tdm_release_lock(lock_id_));
  }

  // Whether the last acquire reported TDM_OWNER_DIED.
  bool has_owner_died() const { return has_owner_died_; }

 private:
  friend class Condition;

  uint64_t lock_id_;
  int exception_count_ = 0;
  bool has_owner_died_ = false;
};

// A job-wide condition variable. Objects with equal IDs are the same condition. Waiting releases
// the lock, and so commits.
class Condition {
 public:
  explicit Condition(uint64_t condition_id) : condition_id_(condition_id) {}

  // Returns when is_ready(), which is evaluated under the lock.
  template <class Predicate>
  void wait(std::unique_lock<Lock>& guard, Predicate is_ready) {
    while (!is_ready()) wait_once(*guard.mutex(), TDM_NO_TIMEOUT);
  }

  // Returns is_ready(), which is false only after `timeout`.
  template <class Predicate>
  bool wait_for(std::unique_lock<Lock>& guard, std::chrono::milliseconds timeout,
                Predicate is_ready) {
    const auto start = std::chrono::steady_clock::now();
    const std::chrono::milliseconds total(detail::to_timeout_ms(timeout));
    while (!is_ready()) {
      const auto elapsed = std::chrono::steady_clock::now() - start;
      const auto remaining = total - std::chrono::floor<std::chrono::milliseconds>(elapsed);
      if (remaining.count() <= 0) return false;
      wait_once(*guard.mutex(), remaining.count());
    }
    return true;
  }

  void notify_one() const { detail::check_status(tdm_signal_condition(condition_id_)); }
  void notify_all() const { detail::check_status(tdm_broadcast_condition(condition_id_)); }

 private:
  void wait_once(Lock& lock, int64_t timeout_ms) const {
    detail::check_can_synchronize("Condition::wait");
    const tdm_status status =
        detail::check_status(tdm_wait_condition(condition_id_, lock.lock_id_, timeout_ms));
    if (status == TDM_OWNER_DIED) lock.has_owner_died_ = true;
  }

  uint64_t condition_id_;
};

// Several locks as one. They are acquired in ascending order of ID, so MultiLock objects cannot
// deadlock with each other. The first release commits the whole critical section.
class MultiLock {
 public:
  // Duplicates in `lock_ids` count once.
  explicit MultiLock(std::vector<uint64_t> lock_ids) {
    std::sort(lock_ids.begin(), lock_ids.end());
    lock_ids.erase(std::unique(lock_ids.begin(), lock_ids.end()), lock_ids.end());
    locks_ = std::vector<Lock>(lock_ids.begin(), lock_ids.end());
  }

  // After an Error, the locks with lower IDs remain held, because releasing them would commit.
  void lock() {
    for (Lock& member : locks_) member.lock();
  }
  void unlock() {
    for (Lock& member : locks_) member.unlock();
  }
  bool has_owner_died() const {
    return std::any_of(locks_.begin(), locks_.end(),
                       [](const Lock& member) { return member.has_owner_died(); });
  }

 private:
  std::vector<Lock> locks_;
};

// Maps the region `name` as an array with the given extents, of which the last varies fastest; see
// tdm_map_array. The elements start as zero bytes; no constructor runs.
template <class Element>
std::span<Element> map_array(const std::string& name, size_t extent,
                             std::integral auto... inner_extents) {
  const std::array extents{extent, static_cast<size_t>(inner_extents)...};
  return {detail::map_elements<Element>(name, extents),
          (extent * ... * static_cast<size_t>(inner_extents))};
}

// Maps the region `name` as one object.
template <class Object>
Object& map_object(const std::string& name) {
  return *detail::map_elements<Object>(name, {});
}

// Frees a mapped region for all workers at the next barrier.
inline void free_region(const std::string& name) {
  detail::check_status(tdm_free_region(name.c_str()));
}

// Maps the job's heap, with an arena of `arena_size` bytes for each rank.
inline void map_heap(size_t arena_size) { detail::check_status(tdm_map_heap(arena_size)); }

// Allocates `count` uninitialized elements on the heap, without committing.
template <class Element>
std::span<Element> allocate_array(size_t count) {
  static_assert(alignof(Element) <= 32, "allocations are 32-byte aligned");
  void* address = nullptr;
  detail::check_status(
      tdm_allocate_memory(detail::compute_array_size<Element>("allocate_array", count), &address));
  return {static_cast<Element*>(address), count};
}

// Frees an allocation of any rank, without committing.
inline void free_memory(void* address) { detail::check_status(tdm_free_memory(address)); }

}  // namespace tidemark
