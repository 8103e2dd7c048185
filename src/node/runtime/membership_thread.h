#pragma once

#include <asio/steady_timer.hpp>
#include <mutex>
#include <thread>

#include "common/progress.h"
#include "membership/service/membership_service.h"
#include "node/runtime/event_loop_watchdog.h"

namespace tidemark {

struct MembershipThreadOptions {
  // For the protocol's transport. The connection limit covers membership's connections too.
  TransportOptions transport;
  MembershipOptions membership;
  // The process kills itself when the protocol thread has been hung for this long.
  std::chrono::milliseconds hung_exit_timeout{};
  // The membership thread calls it.
  std::function<void(BootClock::time_point)> set_lease_deadline;
};

// Runs a MembershipService on its own thread and connections, so that no handler of the protocol
// thread delays a heartbeat. While the protocol thread is hung, the membership thread stops too,
// and peers treat the node as paused.
//
// All functions are called, and all handlers run, on the protocol thread, which runs
// `protocol_context`. The membership thread starts when that does.
class MembershipThread final : private ProtocolHost {
 public:
  MembershipThread(asio::io_context& protocol_context, const FileDescriptor& listener,
                   std::shared_ptr<MembershipStore> store, MembershipThreadOptions options,
                   MembershipHandlers handlers);
  // Called after `protocol_context` has stopped for good.
  ~MembershipThread() override { io_context_.stop(); }

  Transport& get_protocol_transport() { return protocol_transport_; }
  // The sum over both transports.
  TransportStatistics get_transport_statistics() const;

  // See MembershipService. Results are those of its latest tick.
  void report_worker_mode(bool is_restartable, std::chrono::seconds setup_time);
  void report_protection(bool is_protected);
  void report_load_cost(const LoadCost& cost);
  std::optional<std::chrono::seconds> get_setup_time() const;
  void report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate = false);
  void report_failed_start();
  void refuse_copies(Epoch epoch, const std::string& reason);
  void report_copies_complete(Epoch epoch, bool can_move_ranks, const std::string& move_obstacle);
  void set_drain_requests(const std::vector<membership::DrainRequest>& requests);
  membership::DrainView get_drain_view() const;
  void end_job(int exit_status, const std::string& reason);
  void report_stop_signal();
  bool is_job_stopping() const;
  bool is_end_final() const { return is_end_final_; }
  std::optional<std::string> get_outage_reason() const;
  std::optional<std::string> get_store_fault() const;

 private:
  using Clock = std::chrono::steady_clock;

  // What each thread publishes for the other.
  struct SharedState {
    uint64_t protocol_tick_count = 0;
    std::vector<StalledLink> protocol_stalls;
    membership::LinkUse link_use;
    std::optional<std::chrono::seconds> setup_time;
    std::optional<std::string> outage_reason;
    std::optional<std::string> store_fault;
    bool is_job_stopping = false;
    membership::DrainView drain_view;
    TransportStatistics statistics;
    Clock::duration tick_interval{};
  };

  void run_protocol_tick();

  // These run on the membership thread.
  void run_event_loop();
  ProtocolStatus poll_protocol() override;
  void retire_peer(Peer peer) override;
  void set_lease_deadline(BootClock::time_point deadline) override {
    options_.set_lease_deadline(deadline);
    is_end_final_ = service_.is_end_final();
  }
  EventLoopState sample_protocol_thread();
  void wait_for_protocol_progress();

  asio::io_context& protocol_context_;
  const MembershipThreadOptions options_;
  asio::io_context io_context_{1};
  Transport transport_;
  Transport protocol_transport_;
  asio::steady_timer protocol_timer_;
  MembershipService service_;
  const std::atomic<uint64_t>& progress_count_ = get_progress_counter();
  EventLoopWatchdog watchdog_;
  Clock::time_point sample_time_ = Clock::now();
  mutable std::mutex mutex_;
  SharedState shared_state_;
  std::atomic<bool> is_end_final_ = false;
  std::jthread thread_;
};

}  // namespace tidemark
