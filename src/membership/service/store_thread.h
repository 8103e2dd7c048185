#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <thread>

#include "membership/detection/machine_host.h"
#include "membership/store/membership_store.h"

namespace tidemark::membership {

// Makes the blocking calls of a MembershipStore on a thread of its own. All functions are called on
// the thread of `io_context`, where `handle_result` also runs.
class StoreThread {
 public:
  StoreThread(asio::io_context& io_context, std::shared_ptr<MembershipStore> store,
              std::function<void(const StoreResult&)> handle_result);
  // Abandons a call that hangs. A later StoreThread on the same store waits for that call.
  ~StoreThread();

  // See MachineHost.
  void read_record();
  void swap_record(std::shared_ptr<const JobRecord> record);
  // Passes the result of find_store_fault() to `handle_fault`. Other requests go first.
  using FaultHandler = std::function<void(std::optional<std::string>)>;
  void check_store(uint64_t version, FaultHandler handle_fault);
  // The same for MembershipStore::find_start_fault(). Only one check of either kind may be pending.
  using StartFaultHandler = std::function<void(std::optional<StartFault>)>;
  void check_start(uint64_t version, StartFaultHandler handle_fault);

 private:
  struct State;
  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace tidemark::membership
