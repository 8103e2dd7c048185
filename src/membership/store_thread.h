#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <thread>

#include "membership/machine_host.h"
#include "membership/membership_store.h"

namespace tidemark::membership {

// Makes the blocking calls of a MembershipStore on a thread of its own. All functions are called on
// the thread of `io_context`, where `handle_result` also runs.
class StoreThread {
 public:
  StoreThread(asio::io_context& io_context, std::shared_ptr<MembershipStore> store,
              std::function<void(const StoreResult&)> handle_result);
  // Abandons a call in progress. A later StoreThread on the same store waits for that call.
  ~StoreThread();

  // See MachineHost.
  void read_record();
  void swap_record(std::shared_ptr<const JobRecord> record);

 private:
  struct State;
  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace tidemark::membership
