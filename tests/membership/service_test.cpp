// MembershipService over the real transport, on loopback.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "membership/directory_test.h"
#include "membership/layouts.h"
#include "membership/service/membership_service.h"
#include "membership/store/directory_store.h"
#include "membership/store/string_codec.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 4;

// Keeps its value in memory. Swaps block while it is hung.
class HangingStore final : public MembershipStore {
 public:
  std::optional<StoredValue> read_value() override {
    const std::scoped_lock lock(mutex_);
    return stored_;
  }
  bool compare_and_swap(uint64_t expected_version, const std::string& value) override {
    is_hung_.wait(true);
    const std::scoped_lock lock(mutex_);
    if (stored_.value_or(StoredValue{}).version != expected_version) return false;
    stored_ = {expected_version + 1, value};
    return true;
  }
  void set_hung(bool is_hung) {
    is_hung_ = is_hung;
    is_hung_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::optional<StoredValue> stored_;
  std::atomic<bool> is_hung_ = false;
};

struct TestNode final : ProtocolHost {
  TestNode(const FileDescriptor& listener, const TransportOptions& transport_options,
           std::shared_ptr<MembershipStore> store, MembershipOptions options)
      : transport(io_context, listener, transport_options),
        service(io_context, transport, std::move(store), std::move(options),
                {[this](auto next) { configuration = std::move(next); },
                 [this](NetworkFault) { is_evicted = true; },
                 [this](int status, const std::string&) { exit_status = status; }},
                *this) {}
  ~TestNode() override { io_context.stop(); }

  ProtocolStatus poll_protocol() override { return {}; }
  void retire_peer(Peer /*peer*/) override {}
  void set_lease_deadline(BootClock::time_point /*deadline*/) override {}

  asio::io_context io_context;
  std::shared_ptr<const Configuration> configuration;
  bool is_evicted = false;
  bool is_paused = false;
  std::optional<int> exit_status;
  Transport transport;
  MembershipService service;
};

// One thread runs all nodes, so a busy machine delays them alike.
class ServiceTest : public DirectoryTest {
 protected:
  ServiceTest() {
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      listeners_.push_back(open_listener({"127.0.0.1", 0}));
      addresses_.push_back({"127.0.0.1", get_listener_port(listeners_.back())});
    }
  }

  void start_node(uint32_t index) {
    const uint64_t incarnation = ++incarnation_count_;
    nodes_[index].reset();
    nodes_[index] = std::make_unique<TestNode>(
        listeners_[index],
        TransportOptions{{NodeId{index}, incarnation}, addresses_, derive_job_key("secret", "job")},
        shared_store_ ? shared_store_ : std::make_shared<DirectoryStore>(get_store_directory()),
        MembershipOptions{{NodeId{index}, incarnation}, create_layout(kNodeCount, 8), timeout_});
  }

  void start_job() {
    for (uint32_t index = 0; index < kNodeCount; ++index) start_node(index);
    ASSERT_TRUE(wait_for_members(kNodeCount));
  }

  // Runs the nodes until `condition` holds for all that are running.
  [[nodiscard]] bool wait_until(const std::function<bool(TestNode&)>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    while (std::chrono::steady_clock::now() < deadline) {
      bool is_satisfied = true;
      for (const auto& node : nodes_) {
        if (!node || node->is_paused) continue;
        node->io_context.poll();
        is_satisfied &= condition(*node);
      }
      if (is_satisfied) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  }

  // Also completes the copies.
  [[nodiscard]] bool wait_for_members(size_t member_count) {
    return wait_until([&](TestNode& node) {
      if (!node.configuration) return false;
      if (node.configuration->has_joining_replicas()) {
        node.service.report_copies_complete(node.configuration->epoch, false);
        return false;
      }
      return node.configuration->members.size() == member_count;
    });
  }

  void expect_job_end(int exit_status) {
    nodes_[1]->service.end_job(exit_status, "test");
    EXPECT_TRUE(wait_until([&](TestNode& node) { return node.exit_status == exit_status; }));
  }

  std::chrono::milliseconds timeout_ = 1h;
  std::shared_ptr<MembershipStore> shared_store_;
  std::vector<FileDescriptor> listeners_;
  std::vector<NodeAddress> addresses_;
  std::array<std::unique_ptr<TestNode>, kNodeCount> nodes_;
  uint64_t incarnation_count_ = 0;
};

TEST_F(ServiceTest, JobFormsRestartsARankAndEnds) {
  start_job();
  nodes_[2]->service.report_worker_failure(Rank{4}, 0);
  ASSERT_TRUE(
      wait_until([](TestNode& node) { return node.configuration->shards[4].incarnation == 1; }));
  expect_job_end(5);
}

TEST_F(ServiceTest, JobFormsInAStoreWithTheRecordOfAnEarlierRelease) {
  membership::JobRecord record{.version = 1, .job_id = 7};
  record.configuration.state = JobState::ended;
  // That release's record ends before this field.
  record.drain_epochs[NodeId{0x44434241}] = {};
  std::string value = encode_string(record);
  value.resize(value.rfind("ABCD") - encode_string(membership::JobRecord{}.drain_epochs).size());
  shared_store_ = std::make_shared<HangingStore>();
  ASSERT_TRUE(shared_store_->compare_and_swap(0, value));
  start_job();
}

TEST_F(ServiceTest, ExitedNodeIsEvictedWithoutTheTimeout) {
  const pid_t child = check_system_call(::fork(), "fork");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    start_node(0);
    nodes_[0]->io_context.run();
    ::_exit(1);
  }
  ++incarnation_count_;
  listeners_[0] = {};
  for (uint32_t index = 1; index < kNodeCount; ++index) start_node(index);
  EXPECT_TRUE(wait_for_members(kNodeCount));
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  ASSERT_TRUE(wait_for_members(kNodeCount - 1));
  expect_job_end(0);
}

TEST_F(ServiceTest, PausedNodeIsEvictedAndItsSuccessorJoins) {
  timeout_ = 2s;
  start_job();
  nodes_[0]->is_paused = true;
  ASSERT_TRUE(wait_for_members(kNodeCount - 1));
  nodes_[0]->is_paused = false;
  ASSERT_TRUE(wait_until([&](TestNode&) { return nodes_[0]->is_evicted; }));
  start_node(0);
  ASSERT_TRUE(wait_for_members(kNodeCount));
  expect_job_end(0);
}

TEST_F(ServiceTest, JobEndsAndServicesAreDestroyedWhileAStoreCallHangs) {
  const auto store = std::make_shared<HangingStore>();
  shared_store_ = store;
  start_job();
  store->set_hung(true);
  expect_job_end(3);
  nodes_ = {};
  store->set_hung(false);
}

}  // namespace
}  // namespace tidemark
