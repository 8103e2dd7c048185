#include "membership/service/store_thread.h"

#include <asio/post.hpp>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "membership/store/store_monitor.h"
#include "membership/store/string_codec.h"

namespace tidemark::membership {
namespace {

// A healthy call normally ends within this time, and the store can then be destroyed in order.
constexpr std::chrono::milliseconds kStopTimeout{100};

// A Call runs on the store's thread, and its Completion on that of the io_context.
using Completion = std::function<void()>;
using Call = std::function<Completion()>;

// Successive incarnations of a node share a store, which allows one call at a time.
std::shared_ptr<std::mutex> get_call_mutex(const MembershipStore* store) {
  static std::mutex registry_mutex;
  static std::map<const MembershipStore*, std::weak_ptr<std::mutex>> registry;
  const std::scoped_lock lock(registry_mutex);
  std::erase_if(registry, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<std::mutex> mutex = registry[store].lock();
  if (!mutex) registry[store] = mutex = std::make_shared<std::mutex>();
  return mutex;
}

// The store may have the record of an earlier release's job, which lacks the last fields. Their
// default values are encoded as zeros.
std::optional<JobRecord> decode_record(std::string value) {
  constexpr size_t kMaxMissingSize = 64;
  for (size_t count = 0; count <= kMaxMissingSize; ++count, value.push_back('\0')) {
    if (std::optional<JobRecord> record = decode_string<JobRecord>(value)) return record;
  }
  return std::nullopt;
}

// Swaps in `proposal`, or reads if it is null.
StoreResult call_store(MembershipStore& store, const std::shared_ptr<const JobRecord>& proposal) {
  try {
    if (proposal) {
      const bool is_installed =
          store.compare_and_swap(proposal->version - 1, encode_string(*proposal));
      return {is_installed ? proposal : nullptr};
    }
    const std::optional<StoredValue> stored = store.read_value();
    if (!stored) return {};
    std::optional<JobRecord> record = decode_record(stored->value);
    if (!record || record->version != stored->version) {
      return {.error = "its value is not a job record of this version of Tidemark"};
    }
    return {std::make_shared<const JobRecord>(std::move(*record))};
  } catch (const std::exception& error) {
    return {.error = error.what()};
  }
}

}  // namespace

struct StoreThread::State {
  asio::io_context& io_context;
  const std::shared_ptr<MembershipStore> store;
  const std::function<void(const StoreResult&)> handle_result;
  const std::shared_ptr<std::mutex> call_mutex = get_call_mutex(store.get());

  // Guards the members below.
  std::mutex mutex;
  std::condition_variable condition;
  Call request;
  Call check;
  bool is_calling = false;
  bool is_stopped = false;

  template <class Update>
  void update_and_notify(Update&& update) {
    const std::scoped_lock lock(mutex);
    update();
    condition.notify_all();
  }

  void serve_requests() {
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [&] { return is_stopped || request || check; });
      if (is_stopped) return;
      const Call call = std::exchange(request ? request : check, nullptr);
      is_calling = true;
      lock.unlock();
      std::unique_lock call_lock(*call_mutex);
      Completion completion = call();
      call_lock.unlock();
      lock.lock();
      is_calling = false;
      condition.notify_all();
      if (!is_stopped) asio::post(io_context, std::move(completion));
    }
  }
};

StoreThread::StoreThread(asio::io_context& io_context, std::shared_ptr<MembershipStore> store,
                         std::function<void(const StoreResult&)> handle_result)
    : state_(new State{io_context, std::move(store), std::move(handle_result)}),
      thread_([state = state_] { state->serve_requests(); }) {}

StoreThread::~StoreThread() {
  state_->update_and_notify([&] { state_->is_stopped = true; });
  std::unique_lock lock(state_->mutex);
  if (state_->condition.wait_for(lock, kStopTimeout, [&] { return !state_->is_calling; })) {
    lock.unlock();
    thread_.join();
  } else {
    thread_.detach();
  }
}

void StoreThread::read_record() { swap_record(nullptr); }

void StoreThread::swap_record(std::shared_ptr<const JobRecord> record) {
  const Call call = [state = state_.get(), record = std::move(record)] {
    return std::bind_front(state->handle_result, call_store(*state->store, record));
  };
  state_->update_and_notify([&] { state_->request = call; });
}

void StoreThread::check_store(uint64_t version, FaultHandler handle_fault) {
  const Call call = [state = state_.get(), version, handle_fault = std::move(handle_fault)] {
    return std::bind_front(handle_fault, find_store_fault(*state->store, version));
  };
  state_->update_and_notify([&] { state_->check = call; });
}

void StoreThread::check_start(uint64_t version, StartFaultHandler handle_fault) {
  const Call call = [state = state_.get(), version, handle_fault = std::move(handle_fault)] {
    return std::bind_front(handle_fault, state->store->find_start_fault(version));
  };
  state_->update_and_notify([&] { state_->check = call; });
}

}  // namespace tidemark::membership
