#include "membership/service/membership_service.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "common/detached_task.h"
#include "common/serialization.h"
#include "membership/machine/membership_machine.h"
#include "membership/service/pause_monitor.h"
#include "membership/service/store_thread.h"
#include "membership/store/start_check.h"
#include "membership/store/store_monitor.h"

namespace tidemark {

using membership::JobRecord;
using membership::JobResult;
using membership::Message;

// After this time, a job starts or ends although the disk of a node's marker file hangs.
constexpr std::chrono::seconds kMarkerTimeout{20};

// Handlers are posted, so that they may call the service.
struct MembershipService::Implementation final : membership::MachineHost {
  Implementation(asio::io_context& io_context, Transport& transport,
                 std::shared_ptr<MembershipStore> store, MembershipOptions options,
                 MembershipHandlers handlers, ProtocolHost& protocol)
      : io_context(io_context),
        transport(transport),
        protocol(protocol),
        handlers(std::move(handlers)),
        node(options.self.node),
        start_check(options.start_timeout),
        store_monitor(options.self.node, static_cast<uint32_t>(options.layout.host_indices.size())),
        machine(std::move(options), *this),
        store(std::move(store)),
        store_thread(io_context, this->store,
                     [this](const auto& result) { machine.handle_store_result(result); }),
        timer(io_context) {
    transport.set_handler(Service::membership, [this](Peer source, Bytes bytes) {
      if (const auto message = decode_value<Message>(std::move(bytes))) {
        machine.handle_message({source.node, source.incarnation}, *message);
        if (machine.is_terminating()) this->store->announce_exit();
        publish_lease();
      }
    });
    asio::post(io_context, [this] { run_tick(); });
  }

  void run_tick() {
    if (const auto exit_status = store->find_missed_exit_status())
      machine.handle_missed_end(*exit_status);
    const ProtocolStatus status = protocol.poll_protocol();
    machine.set_protocol_busy(status.is_busy);
    machine.set_link_use(status.link_use);
    std::vector<membership::LinkStall> stalls;
    const auto add_stall = [&](const StalledLink& link) {
      stalls.push_back({{link.peer.node, link.peer.incarnation},
                        link.duration,
                        link.is_gone,
                        link.is_refused,
                        link.is_filtered,
                        link.is_connected,
                        link.has_exited,
                        link.has_process_exited});
    };
    for (const StalledLink& link : transport.get_stalled_links()) add_stall(link);
    for (const StalledLink& link : status.stalled_links) {
      // A busy protocol thread may not have read the acknowledgements.
      if (link.is_gone || !status.is_busy) add_stall(link);
    }
    const BootClock::time_point now = BootClock::now();
    machine.handle_tick(now - std::exchange(tick_time, now), std::move(stalls));
    for (const auto length : pause_monitor.take_pauses()) machine.handle_pause(length);
    if (machine.is_terminating()) store->announce_exit();
    if (machine.is_finished()) return;
    publish_lease();
    post_pending_configurations();
    start_due_store_check();
    timer.expires_after(machine.get_tick_interval());
    timer.async_wait([this](std::error_code error) {
      if (!error) run_tick();
    });
  }

  void start_due_start_check() {
    if (!start_check.start_due_check()) return;
    store_thread.check_start(record_version, [this](const std::optional<StartFault>& fault) {
      using Action = membership::StartCheck::Action;
      const Action action = start_check.record_check(tick_time - first_record_time, fault);
      if (machine.is_finished()) return;
      if (!fault) return post_pending_configurations();
      const std::string cause =
          fmt::format("its membership store would not survive a failure, as node {} reports: {}",
                      to_index(node), fault->description);
      if (action == Action::warn) log_warning("the job waits until --start-timeout: " + cause);
      if (action == Action::refuse) machine.end_job({1, "the job could not start: " + cause});
    });
  }

  void start_due_store_check() {
    if (is_initial_member && !start_check.is_complete()) return;
    if (record_version == 0 || !store_monitor.start_due_check(tick_time - first_record_time))
      return;
    store_thread.check_store(record_version, [this](std::optional<std::string> fault) {
      const auto warning =
          store_monitor.record_check(tick_time - first_record_time, std::move(fault));
      if (warning && !machine.is_finished()) log_warning(*warning);
    });
  }

  // No worker starts before every member has its configuration, so the checks and the markers
  // of the initial members precede the first commit. A node that joins later does not delay the job
  // for its own.
  void post_pending_configurations() {
    if (pending_configurations.empty()) return;
    const bool is_first_epoch = pending_configurations.front()->epoch == Epoch{1};
    if (is_first_epoch) {
      is_initial_member = true;
      start_due_start_check();
      if (!start_check.permits_start(tick_time - first_record_time)) return;
    }
    if (is_first_epoch && store->is_writing_marker()) {
      if (tick_time - first_record_time < kMarkerTimeout) return;
      spdlog::warn(
          "a restart of all nodes may not be detected: writing the marker file to --run-directory "
          "or the home directory has not completed within {} s",
          kMarkerTimeout.count());
    }
    for (const auto& configuration : std::exchange(pending_configurations, {}))
      asio::post(io_context, [this, configuration] { handlers.on_configuration(configuration); });
  }

  void update_marker_files(const JobResult& result) {
    // A node that could not start knows nothing about the job of its previous process.
    const bool has_job_ended = record_version != 0 || membership::is_lost_job_reason(result.reason);
    const std::future<void> update = start_detached_task(
        [shared_store = store, has_job_ended, end = machine.get_recorded_end()]() mutable {
          // This reference ends before the task does, so that the node's thread destroys the store.
          const std::shared_ptr<MembershipStore> task_store = std::move(shared_store);
          if (has_job_ended) task_store->finish_job();
          if (end) task_store->save_job_end(*end);
        });
    if (update.wait_for(kMarkerTimeout) == std::future_status::ready) return;
    spdlog::warn(
        "the next run of this command may be refused once: removing the marker file from "
        "--run-directory or the home directory has not completed within {} s",
        kMarkerTimeout.count());
  }

  void publish_lease() {
    if (!machine.is_finished())
      protocol.set_lease_deadline(tick_time + machine.get_remaining_lease());
  }

  void send_message(Member destination, Message message) override {
    transport.send_message({destination.node, destination.incarnation}, Service::membership,
                           Lane::control, encode_pieces(message));
  }
  void send_bulk_message(Member destination, Message message) override {
    transport.send_message({destination.node, destination.incarnation}, Service::membership,
                           Lane::bulk, encode_pieces(message));
  }
  void send_datagram(NodeId destination, Message message) override {
    transport.send_datagram(destination, Service::membership, encode_value(message));
  }
  void resign_store_leadership() override { store->resign_leadership(); }
  void redial_node(NodeId node) override { transport.redial_node(node); }
  void open_idle_connection(Member peer) override {
    if (!idle_connection_peers.insert(peer).second) return;
    // This transport rarely uses the bulk lane otherwise, and the peer ignores an empty message.
    transport.send_message({peer.node, peer.incarnation}, Service::membership, Lane::bulk, {});
  }
  void retire_peer(Member peer) override {
    idle_connection_peers.erase(peer);
    transport.retire_peer({peer.node, peer.incarnation});
    protocol.retire_peer({peer.node, peer.incarnation});
  }

  void read_record() override { store_thread.read_record(); }
  void swap_record(std::shared_ptr<const JobRecord> record) override {
    store_thread.swap_record(std::move(record));
  }
  void set_store_members(uint64_t version, std::vector<NodeId> members) override {
    if (std::exchange(record_version, version) == 0) first_record_time = tick_time;
    store->set_members(version, members);
  }

  bool can_store_continue(const std::vector<NodeId>& remaining_nodes) override {
    return store->find_drain_obstacle(remaining_nodes).empty();
  }
  bool is_store_restoring(const std::vector<Member>& members) override {
    return store->is_restoring_redundancy(members);
  }

  void deliver_configuration(std::shared_ptr<const Configuration> configuration) override {
    pending_configurations.push_back(std::move(configuration));
    post_pending_configurations();
  }
  void deliver_eviction(NetworkFault network_fault) override {
    asio::post(io_context, [this, network_fault] { handlers.on_evicted(network_fault); });
  }
  void deliver_result(const JobResult& result) override {
    // The last tick may have extended the lease for the workers' handlers of SIGTERM.
    protocol.set_lease_deadline(tick_time + machine.get_remaining_lease());
    store->announce_exit();
    update_marker_files(result);
    asio::post(io_context,
               [this, result] { handlers.on_job_ended(result.exit_status, result.reason); });
  }
  void log_warning(const std::string& text) override { spdlog::warn("{}", text); }

  asio::io_context& io_context;
  Transport& transport;
  ProtocolHost& protocol;
  uint64_t record_version = 0;
  BootClock::time_point first_record_time;
  std::vector<std::shared_ptr<const Configuration>> pending_configurations;
  std::set<Member> idle_connection_peers;
  MembershipHandlers handlers;
  const NodeId node;
  membership::StartCheck start_check;
  // This node is a member of epoch 1. One that joins later does not check the start.
  bool is_initial_member = false;
  membership::StoreMonitor store_monitor;
  membership::MembershipMachine machine;
  std::shared_ptr<MembershipStore> store;
  membership::StoreThread store_thread;
  membership::PauseMonitor pause_monitor;
  asio::steady_timer timer;
  BootClock::time_point tick_time = BootClock::now();
};

MembershipService::MembershipService(asio::io_context& io_context, Transport& transport,
                                     std::shared_ptr<MembershipStore> store,
                                     MembershipOptions options, MembershipHandlers handlers,
                                     ProtocolHost& protocol) {
  options.is_restarted = store->has_unfinished_job();
  options.store_identity = store->get_identity();
  options.has_finished_job = store->has_finished_job();
  implementation_ = std::make_unique<Implementation>(
      io_context, transport, std::move(store), std::move(options), std::move(handlers), protocol);
}

MembershipService::~MembershipService() = default;

void MembershipService::report_worker_mode(bool is_restartable, std::chrono::seconds setup_time) {
  implementation_->machine.report_worker_mode(is_restartable, setup_time);
}

void MembershipService::report_protection(bool is_protected) {
  implementation_->machine.report_protection(is_protected);
}

void MembershipService::report_load_cost(const LoadCost& cost) {
  implementation_->machine.report_load_cost(cost);
}

std::optional<std::chrono::seconds> MembershipService::get_setup_time() const {
  return implementation_->machine.get_setup_time();
}

void MembershipService::report_failed_start() { implementation_->machine.report_failed_start(); }

void MembershipService::report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate) {
  implementation_->machine.report_worker_failure(rank, incarnation, must_relocate);
}

void MembershipService::refuse_copies(Epoch epoch, std::string reason) {
  implementation_->machine.refuse_copies(epoch, std::move(reason));
}

void MembershipService::report_copies_complete(Epoch epoch, bool can_move_ranks,
                                               std::string move_obstacle) {
  implementation_->machine.report_copies_complete(epoch, can_move_ranks, std::move(move_obstacle));
}

void MembershipService::set_drain_requests(std::vector<membership::DrainRequest> requests) {
  implementation_->machine.set_drain_requests(std::move(requests));
}

membership::DrainView MembershipService::get_drain_view() const {
  return implementation_->machine.get_drain_view();
}

void MembershipService::end_job(int exit_status, const std::string& reason) {
  implementation_->machine.end_job({exit_status, reason});
}

void MembershipService::report_stop_signal() { implementation_->machine.report_stop_signal(); }

bool MembershipService::is_job_stopping() const {
  return implementation_->machine.is_job_stopping();
}

bool MembershipService::is_end_final() const { return implementation_->machine.is_end_final(); }

std::optional<std::string> MembershipService::get_outage_reason() const {
  return implementation_->machine.get_outage_reason();
}

std::optional<std::string> MembershipService::get_store_fault() const {
  return implementation_->store_monitor.get_fault();
}

std::chrono::nanoseconds MembershipService::get_failure_timeout() const {
  return implementation_->machine.get_failure_timeout();
}

std::chrono::nanoseconds MembershipService::get_tick_interval() const {
  return implementation_->machine.get_tick_interval();
}

}  // namespace tidemark
