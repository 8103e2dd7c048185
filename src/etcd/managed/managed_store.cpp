#include "etcd/managed/managed_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <bit>
#include <condition_variable>
#include <csignal>
#include <fstream>
#include <thread>

#include "common/files.h"
#include "etcd/client/crypto.h"
#include "etcd/client/etcd_api.h"
#include "etcd/client/etcd_store.h"
#include "etcd/managed/bootstrap.h"
#include "etcd/managed/member_process.h"
#include "etcd/managed/member_replacement.h"
#include "etcd/managed/member_watchdog.h"
#include "etcd/managed/quorum_restorer.h"
#include "etcd/managed/redundancy.h"
#include "etcd/managed/voter_pair.h"

namespace tidemark {
namespace etcd {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kViewTimeout{2000};
constexpr milliseconds kUrgentInterval{25};
constexpr milliseconds kIdleInterval{100};
constexpr milliseconds kHandoverPollInterval{250};
// Limits the rate at which a member that cannot run is started again.
constexpr milliseconds kRestartDelay{500};
constexpr milliseconds kResourceTimeout{2000};
// A restarted member of a voter pair normally fails once or twice.
constexpr unsigned kReportedFailureCount = 5;
// A member that cannot run fails sooner than this after its previous failure.
constexpr milliseconds kFailureExpiry{5000};
// The records of up to twice this size are compacted at once.
constexpr size_t kMaxHistorySize = size_t{8} << 20;
// Covers three elections.
constexpr milliseconds kResignationPause{3000};

// Reports a port conflict or a full disk at the start, and not when the node is needed as a member.
// The member of a node that has just been killed may hold both a little longer than its node.
void wait_for_member_resources(const ClusterLayout& layout,
                               const std::filesystem::path& directory) {
  const auto is_sibling = [&](NodeId node) {
    return node != layout.get_self() && layout.get_host(node) == layout.get_host(layout.get_self());
  };
  // Another node of this host may run the member of a voter pair on these ports.
  const bool shares_ports =
      layout.has_voter_pair() &&
      std::any_of(layout.get_nodes().begin(), layout.get_nodes().end(), is_sibling);
  const auto deadline = std::chrono::steady_clock::now() + kResourceTimeout;
  while (true) {
    try {
      if (!shares_ports) check_member_ports(layout);
      // A host runs one member, which may already occupy the space when a later node starts.
      if (layout.is_first_on_host()) check_free_space(directory);
      return;
    } catch (const std::exception&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
    std::this_thread::sleep_for(kUrgentInterval);
  }
}

EndedJob read_ended_job(const std::filesystem::path& path) {
  EndedJob job;
  std::ifstream file(path);
  return file >> job.cluster_id >> job.version >> job.exit_status ? job : EndedJob{};
}

class ManagedStore final : public MembershipStore {
 public:
  ManagedStore(const ManagedEtcdOptions& options, MemberOptions member_options)
      : layout_(options),
        member_layout_(layout_.create_member_layout()),
        member_options_(std::move(member_options)),
        failure_timeout_(options.failure_timeout),
        ended_job_path_(options.ended_job_path),
        certificates_(options.key, layout_.get_host(options.node)),
        state_(options.node, read_ended_job(ended_job_path_)),
        discovery_(layout_, options.key, state_) {
    wait_for_member_resources(layout_, member_options_.state_directory);
    supervisor_ = std::jthread([this](const std::stop_token& token) { supervise_member(token); });
  }

  std::optional<StoredValue> read_value() override {
    return call_store([&](EtcdStore& store) {
      std::optional<StoredValue> stored = store.read_value();
      if (stored) confirm_version(store, stored->version);
      return stored;
    });
  }
  bool compare_and_swap(uint64_t expected_version, const std::string& value) override {
    return call_store([&](EtcdStore& store) {
      const bool is_swapped = store.compare_and_swap(expected_version, value);
      if (!is_swapped) return false;
      confirm_version(store, expected_version + 1);
      compact_if_due(expected_version + 1, value.size());
      return true;
    });
  }
  void verify_storage() override {
    {
      const std::scoped_lock lock(mutex_);
      if (count_recent_failures() >= kReportedFailureCount) {
        throw StoreUnavailable("its etcd member cannot run: " + member_failure_);
      }
    }
    const NodeStatus status = state_.get_status();
    if (status.is_member_hung)
      throw StoreUnavailable("its etcd member does not answer, or writes to TMPDIR block or fail");
    const std::vector<NodeId> nodes = status.view.get_nodes();
    const bool has_local_member = std::any_of(nodes.begin(), nodes.end(), [&](NodeId node) {
      return layout_.get_host(node) == layout_.get_host(layout_.get_self());
    });
    if (!has_local_member) check_free_space(member_options_.state_directory);
    const std::vector<std::string> descriptions =
        discovery_.poll_blocked_ports(list_required_ports(nodes));
    if (!descriptions.empty()) throw StoreUnavailable(descriptions.front());
  }
  std::optional<StartFault> find_start_fault(uint64_t /*version*/) override {
    // A quorum depends only on the connections between the members.
    if (!contains_element(layout_.get_initial_nodes(), layout_.get_self())) return std::nullopt;
    std::vector<NodeId> voter_nodes;
    for (const MemberIdentity& voter : state_.wait_for_view(kIdleInterval).get_voters())
      voter_nodes.push_back(voter.node);
    const std::optional<std::string> description =
        discovery_.wait_for_ports(list_required_ports(voter_nodes), kIdleInterval);
    if (!description) return std::nullopt;
    return StartFault{*description};
  }
  void set_members(uint64_t version, const std::vector<NodeId>& members) override {
    state_.set_job_members(version, members);
  }
  void set_drained_nodes(const std::set<NodeId>& nodes) override {
    state_.set_drained_nodes(nodes);
  }
  bool has_replica_on_drained_node() override {
    if (layout_.has_voter_pair()) return !is_pair_on_staying_nodes();
    const std::vector<NodeId> nodes = state_.get_status().view.get_nodes();
    if (std::ranges::none_of(nodes, [&](NodeId node) { return state_.is_drained(node); }))
      return false;
    discovery_.poll_nodes(nodes, kIdleInterval);
    return true;
  }
  std::string find_drain_obstacle(const std::vector<NodeId>& remaining_nodes) const override {
    if (count_hosts(layout_, remaining_nodes) >=
        std::min(kPairVoterCount, layout_.get_target_voter_count()))
      return {};
    return "the job's etcd needs two hosts for its quorum";
  }
  void resign_leadership() override { is_resignation_requested_ = true; }
  void announce_exit() override { state_.announce_exit(); }
  void leave_job() override {
    if (!has_job_ended_) send_final_status(layout_, state_, discovery_);
  }
  void save_job_end(const RecordedEnd& end) override try {
    has_job_ended_ = true;
    const ClusterView view = state_.get_status().view;
    if (ended_job_path_.empty() || !view.is_known()) return;
    std::filesystem::remove(ended_job_path_);
    if (!end.may_be_missed) return;
    publish_file(ended_job_path_,
                 fmt::format("{} {} {}\n", view.cluster_id, end.version, end.exit_status));
  } catch (const std::system_error& error) {
    // MarkedStore warns about the same directory.
    spdlog::debug("{}", error.what());
  }
  std::optional<int> find_missed_exit_status() const override {
    return state_.find_missed_exit_status();
  }

  bool is_restoring_redundancy(const std::vector<Member>& members) override {
    std::vector<NodeId> nodes;
    nodes.reserve(members.size());
    for (const Member& member : members) nodes.push_back(member.node);
    const ClusterView view = state_.get_status().view;
    const std::set<NodeId> live_nodes = state_.find_live_nodes(view, nodes);
    // Such a node cannot start a member until its disk answers.
    std::erase_if(nodes, [&](NodeId node) { return state_.has_hung_member(node); });
    std::vector<NodeId> staying_nodes = nodes;
    std::erase_if(staying_nodes, std::bind_front(&ClusterState::is_drained, &state_));
    const std::vector<NodeId> complete_logs = state_.find_complete_logs();
    const bool is_restoring =
        layout_.has_voter_pair()
            ? count_hosts(layout_, complete_logs) < layout_.get_target_voter_count()
            : can_restore_redundancy(layout_, view, live_nodes, nodes) ||
                  can_spread_voters(layout_, view, live_nodes, staying_nodes) ||
                  is_forming_voter_pair(view, live_nodes, complete_logs);
    if (!is_restoring) return false;
    discovery_.poll_nodes(view.get_nodes(), kUrgentInterval);
    discovery_.accelerate_gossip();
    return true;
  }

 private:
  template <class Function>
  std::invoke_result_t<Function, EtcdStore&> call_store(const Function& function) {
    if (!store_) open_store();
    state_.begin_store_call();
    try {
      return function(*store_);
    } catch (const StoreUnavailable&) {
      // The view may be out of date.
      discovery_.accelerate_gossip();
      throw;
    }
  }

  // Whether both members of a voter pair have complete logs, and run on nodes that are not drained.
  bool is_pair_on_staying_nodes() {
    const std::vector<NodeId> members = state_.get_job_members().value_or(std::vector<NodeId>{});
    std::vector<NodeId> nodes = state_.find_complete_logs();
    // The last status of a node that has failed is out of date.
    std::erase_if(nodes, [&](NodeId node) {
      return state_.is_drained(node) ||
             (node != layout_.get_self() && !contains_element(members, node) &&
              !state_.get_probe(node).value_or(Probe{}).identity);
    });
    const bool runs_drained_member =
        state_.is_drained(layout_.get_self()) && state_.get_status().has_member;
    if (!runs_drained_member && count_hosts(layout_, nodes) == kPairVoterCount) return true;
    discovery_.poll_nodes(layout_.get_nodes(), kHandoverPollInterval);
    return false;
  }

  // An initial node whose discovery port is blocked does not get into `etcd_nodes`.
  std::set<NodePort> list_required_ports(const std::vector<NodeId>& etcd_nodes) const {
    std::set<NodePort> ports;
    for (const NodeId node : state_.get_job_members().value_or(std::vector<NodeId>{})) {
      if (node == layout_.get_self()) continue;
      if (contains_element(layout_.get_initial_nodes(), node)) ports.emplace(node, Port::discovery);
      if (contains_element(etcd_nodes, node))
        ports.insert({{node, Port::client}, {node, Port::peer}});
    }
    return ports;
  }

  // Throws StoreUnavailable unless `version` will survive every restart of a voter.
  void confirm_version(EtcdStore& store, uint64_t version) {
    replicate_commit_index(store, version);
    if (!state_.finish_store_call(version))
      throw StoreUnavailable("the job's etcd cluster is restoring its quorum");
  }

  // Makes a quorum learn that `version` is committed, by a write without effect. See VoterPair.
  void replicate_commit_index(EtcdStore& store, uint64_t version) {
    if (version <= std::max(replicated_version_, state_.get_status().job_version)) return;
    store.verify_storage();
    replicated_version_ = version;
  }

  // etcd itself compacts only every five minutes, in which large records can fill its quota. The
  // cluster has one key, so its revision exceeds that key's version.
  void compact_if_due(uint64_t version, size_t record_size) const try {
    if (version % std::bit_ceil(kMaxHistorySize / (record_size + 1) + 1) != 0) return;
    EtcdClient client({.get_endpoints = [this] { return get_voter_endpoints(); },
                       .credentials = get_credentials(),
                       .cluster_id = state_.get_status().view.cluster_id});
    compact_history(client, version);
  } catch (const StoreUnavailable& error) {
    spdlog::debug("{}", error.what());
  }

  EtcdCredentials get_credentials() const {
    EtcdCredentials credentials = certificates_.get_credentials();
    credentials.proxy_url = discovery_.get_proxy_url();
    return credentials;
  }

  void open_store() {
    const ClusterView view = state_.wait_for_view(kViewTimeout);
    if (!view.is_known()) {
      const std::scoped_lock lock(mutex_);
      throw StoreUnavailable(fmt::format("the job's etcd cluster has not been found: {}{}{}",
                                         waiting_reason_, member_failure_.empty() ? "" : "; ",
                                         member_failure_));
    }
    // The key differs between clusters, so that a request cannot change the register of a later
    // run that has the same job key and ports.
    store_ = std::make_unique<EtcdStore>(
        ClientOptions{.get_endpoints = [this] { return get_voter_endpoints(); },
                      .credentials = get_credentials(),
                      .cluster_id = view.cluster_id},
        view.cluster_id);
  }

  std::vector<std::string> get_voter_endpoints() const {
    std::vector<std::string> endpoints;
    for (const ClusterMember& member : state_.get_status().view.members) {
      if (!member.is_learner) endpoints.push_back(layout_.get_client_url(member.identity.node));
    }
    return endpoints;
  }

  // The member is a child of this thread, which lasts as long as the store.
  void supervise_member(const std::stop_token& token) {
    Bootstrap bootstrap(layout_, state_, discovery_);
    MemberReplacement replacement(member_layout_, get_credentials(), state_, discovery_,
                                  failure_timeout_);
    MemberWatchdog watchdog(member_layout_, get_credentials(), state_);
    VoterPair pair(member_layout_, get_credentials(), state_, discovery_);
    QuorumRestorer restorer(layout_, get_credentials(), state_, discovery_);
    std::unique_ptr<MemberProcess> member;
    std::condition_variable_any stop_requested;
    while (!token.stop_requested()) {
      milliseconds interval = kUrgentInterval;
      if (!state_.get_status().view.is_known()) {
        const std::string reason = bootstrap.advance_bootstrap();
        const std::scoped_lock lock(mutex_);
        waiting_reason_ = reason;
      }
      const bool has_failed = !update_member(member, pair, restorer);
      state_.set_has_member(member != nullptr);
      member ? watchdog.check_member(*member, member_identity_) : watchdog.reset_checks();
      if (has_failed) {
        interval = kRestartDelay;
      } else {
        try {
          if (is_resignation_requested_.exchange(false) && member) pause_leader(*member, token);
          if (member) restorer.permit_restart();
          if (member) pair.verify_log();
          const bool is_urgent = member && replacement.advance_replacement();
          if (!is_urgent && state_.get_status().view.is_known()) interval = kIdleInterval;
        } catch (const std::exception& error) {
          spdlog::trace("{}", error.what());
        }
      }
      std::unique_lock lock(mutex_);
      stop_requested.wait_for(lock, token, interval, [] { return false; });
    }
  }

  // If `member` is the leader, makes the other voters elect another. A transfer of the leadership
  // would first have to replicate the pending entries.
  void pause_leader(MemberProcess& member, const std::stop_token& token) {
    if (state_.get_status().view.get_voters().size() < kMinRedundantVoterCount) return;
    EtcdClient client(
        get_member_client_options(member_layout_, member_layout_.get_self(), get_credentials()));
    if (!read_member_status(client).is_leader) return;
    member.send_signal(SIGSTOP);
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, token, kResignationPause, [] { return false; });
    member.send_signal(SIGCONT);
  }

  // Returns the options of the member that this node is to run, or nothing.
  std::optional<MemberOptions> plan_member(VoterPair& pair, QuorumRestorer& restorer) const {
    const NodeStatus status = state_.get_status();
    MemberOptions options = member_options_;
    options.proxy_url = discovery_.get_proxy_url();
    options.identity = status.identity;
    options.is_initial_member = contains_element(status.proposal, status.identity);
    options.members = options.is_initial_member ? status.proposal : status.view.get_identities();
    const bool is_listed = status.view.is_known()
                               ? contains_element(status.view.get_identities(), status.identity)
                               : options.is_initial_member;
    if (is_listed) return options;
    if (auto restored_options = restorer.plan_restart(options)) return restored_options;
    return pair.plan_restart(options);
  }

  // Runs `member` exactly while the cluster lists its identity. Returns false if it failed.
  bool update_member(std::unique_ptr<MemberProcess>& member, VoterPair& pair,
                     QuorumRestorer& restorer) {
    if (member && pair.try_begin_handover(*member, member_options_, offer_)) member.reset();
    // The list of a voter pair never changes.
    const bool is_permanent = member && layout_.has_voter_pair();
    const std::optional<MemberOptions> options =
        is_permanent ? std::nullopt : plan_member(pair, restorer);
    const bool is_listed =
        is_permanent || (options && (!member || options->identity == member_identity_));

    std::optional<std::string> failure;
    try {
      if (options && !member) {
        state_.set_has_member(true);
        if (options->is_initial_member) {
          wait_for_preceding_member(member_layout_, get_credentials(), options->members);
        }
        member = std::make_unique<MemberProcess>(member_layout_, certificates_, *options);
        member_identity_ = options->identity;
        // Nothing is committed before both initial members of a pair have started.
        const NodeStatus status = state_.get_status();
        if (layout_.has_voter_pair() && options->identity == status.identity) {
          state_.mark_log_complete(status);
        }
      }
      if (is_listed) failure = member->poll_exit_reason();
      if (is_listed && !failure && pair.can_restart_hung_member()) failure = "etcd did not answer";
    } catch (const std::exception& error) {
      failure = error.what();
    }
    if (failure || (member && !is_listed)) {
      member.reset();
      if (failure || state_.get_status().identity == member_identity_) state_.renew_identity();
    }
    if (!failure) return true;
    spdlog::debug("{}", *failure);
    const std::scoped_lock lock(mutex_);
    member_failure_ = *failure;
    failure_count_ = count_recent_failures() + 1;
    failure_time_ = std::chrono::steady_clock::now();
    return false;
  }

  // Requires `mutex_`.
  unsigned count_recent_failures() const {
    return std::chrono::steady_clock::now() - failure_time_ < kFailureExpiry ? failure_count_ : 0;
  }

  const ClusterLayout layout_;
  const ClusterLayout member_layout_;
  const MemberOptions member_options_;
  const milliseconds failure_timeout_;
  const std::filesystem::path ended_job_path_;
  const JobCertificates certificates_;
  ClusterState state_;
  // See LogHandover. Used by the supervisor only, and removed after `discovery_` has stopped.
  std::optional<DataDirectory> offer_;
  Discovery discovery_;
  // The identity of the latest etcd process. Used by the supervisor only.
  MemberIdentity member_identity_;
  // Used by the calling thread only.
  std::unique_ptr<EtcdStore> store_;
  uint64_t replicated_version_ = 0;
  std::atomic<bool> is_resignation_requested_ = false;
  std::atomic<bool> has_job_ended_ = false;
  // Protects the four members that follow it.
  std::mutex mutex_;
  std::string waiting_reason_;
  std::string member_failure_;
  unsigned failure_count_ = 0;
  std::chrono::steady_clock::time_point failure_time_;
  std::jthread supervisor_;
};

}  // namespace
}  // namespace etcd

std::shared_ptr<MembershipStore> start_managed_etcd(const ManagedEtcdOptions& options) {
  const etcd::EtcdRelease release = etcd::find_etcd_release(options.executable);
  const std::filesystem::path directory = options.state_directory.empty()
                                              ? std::filesystem::temp_directory_path()
                                              : options.state_directory;
  initialize_crypto();
  return std::make_shared<etcd::ManagedStore>(
      options, etcd::MemberOptions{.release = release, .state_directory = directory});
}

}  // namespace tidemark
