#include "workloads/harness/runtime.h"

#include <barrier>
#include <map>
#include <mutex>
#include <thread>
#include <tidemark/tidemark.hpp>

#include "common/posix.h"

namespace tidemark::bench {
namespace {

// Without TDM_RETURN_ERRORS, an error terminates the worker.
class CRuntime final : public Runtime {
 public:
  CRuntime() : Runtime(tdm_get_rank(), tdm_get_worker_count()) {}

  void* map_region(const std::string& name, size_t size_bytes) override {
    void* address = nullptr;
    tdm_map_region(name.c_str(), size_bytes, &address);
    return address;
  }
  void run_locked(uint64_t lock_id, const std::function<void()>& action) override {
    tdm_acquire_lock(lock_id);
    action();
    tdm_release_lock(lock_id);
  }
  void wait_barrier() override { tdm_wait_barrier(); }
};

class CppRuntime final : public Runtime {
 public:
  explicit CppRuntime(const Worker& worker)
      : Runtime(worker.get_rank(), worker.get_worker_count()) {}

  void* map_region(const std::string& name, size_t size_bytes) override {
    return tidemark::map_array<std::byte>(name, size_bytes).data();
  }
  void run_locked(uint64_t lock_id, const std::function<void()>& action) override {
    Lock lock(lock_id);
    const std::scoped_lock guard(lock);
    action();
  }
  void wait_barrier() override { tidemark::wait_barrier(); }
};

struct ThreadGroup {
  std::barrier<> barrier;
  std::vector<std::mutex> locks;
  std::mutex regions_mutex;
  std::map<std::string, Mapping> regions;
};

class ThreadRuntime final : public Runtime {
 public:
  ThreadRuntime(size_t rank, size_t worker_count, ThreadGroup& group)
      : Runtime(rank, worker_count), group_(group) {}

  void* map_region(const std::string& name, size_t size_bytes) override {
    const std::scoped_lock guard(group_.regions_mutex);
    const auto [region, is_new] = group_.regions.try_emplace(
        name, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    if (is_new) ::madvise(region->second.data(), size_bytes, MADV_HUGEPAGE);
    return region->second.data();
  }
  void run_locked(uint64_t lock_id, const std::function<void()>& action) override {
    const std::scoped_lock guard(group_.locks.at(lock_id));
    action();
  }
  void wait_barrier() override { group_.barrier.arrive_and_wait(); }

 private:
  ThreadGroup& group_;
};

}  // namespace

void run_on_c_api(const WorkerFunction& function) {
  tdm_init_worker(0);
  CRuntime runtime;
  function(runtime);
  tdm_finalize_worker();
}

void run_on_cpp_api(const WorkerFunction& function) {
  const Worker worker;
  CppRuntime runtime(worker);
  function(runtime);
}

void run_on_threads(size_t thread_count, size_t lock_count, const WorkerFunction& function) {
  ThreadGroup group{std::barrier<>(static_cast<std::ptrdiff_t>(thread_count)),
                    std::vector<std::mutex>(lock_count)};
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t rank = 0; rank < thread_count; ++rank) {
    threads.emplace_back([&, rank] {
      ThreadRuntime runtime(rank, thread_count, group);
      function(runtime);
    });
  }
}

}  // namespace tidemark::bench
