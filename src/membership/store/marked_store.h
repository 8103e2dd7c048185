#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>

#include "membership/store/membership_store.h"

namespace tidemark {

// Adds a marker file to a store that ends with the job's nodes. The file exists from the node's
// first configuration until it learns the job's result. Nothing else distinguishes a restart of all
// nodes from their first start. A job that ends without some nodes leaves their markers behind, so
// its other nodes keep a second file until their next job.
class MarkedStore final : public MembershipStore {
 public:
  struct Paths {
    std::filesystem::path unfinished;
    std::filesystem::path finished;
  };

  // A marker that holds another `job_name` counts as absent. If a marker cannot be written, a
  // warning is logged.
  MarkedStore(std::shared_ptr<MembershipStore> store, Paths paths, std::string job_name,
              size_t node_count);

  std::optional<StoredValue> read_value() override { return store_->read_value(); }
  [[nodiscard]] bool compare_and_swap(uint64_t version, const std::string& value) override {
    return store_->compare_and_swap(version, value);
  }
  void verify_storage() override { store_->verify_storage(); }
  std::optional<StartFault> find_start_fault(uint64_t version) override {
    return store_->find_start_fault(version);
  }
  void leave_job() override { store_->leave_job(); }
  void set_members(uint64_t version, const std::vector<NodeId>& members) override;
  void set_drained_nodes(const std::set<NodeId>& nodes) override {
    store_->set_drained_nodes(nodes);
  }
  bool has_replica_on_drained_node() override { return store_->has_replica_on_drained_node(); }
  std::string find_drain_obstacle(const std::vector<NodeId>& remaining_nodes) const override {
    return store_->find_drain_obstacle(remaining_nodes);
  }
  bool is_restoring_redundancy(const std::vector<Member>& members) override {
    return store_->is_restoring_redundancy(members);
  }
  bool has_unfinished_job() const override { return had_unfinished_marker_; }
  bool is_writing_marker() const override { return is_writing_marker_; }
  bool has_finished_job() const override { return had_finished_marker_; }
  void resign_leadership() override { store_->resign_leadership(); }
  void announce_exit() override { store_->announce_exit(); }
  void finish_job() override;
  void finish_drain() override;
  void save_job_end(const RecordedEnd& end) override { store_->save_job_end(end); }
  std::optional<int> find_missed_exit_status() const override {
    return store_->find_missed_exit_status();
  }

 private:
  bool has_marker(const std::filesystem::path& path) const;
  void write_marker(const std::filesystem::path& path) const;

  const std::shared_ptr<MembershipStore> store_;
  const Paths paths_;
  const std::string job_name_;
  const size_t node_count_;
  const bool had_unfinished_marker_ = has_marker(paths_.unfinished);
  const bool had_finished_marker_ = !had_unfinished_marker_ && has_marker(paths_.finished);
  std::atomic<bool> is_writing_marker_ = false;
  // Protects the members that follow it.
  std::mutex mutex_;
  bool has_absent_nodes_ = false;
  std::future<void> marker_write_;
};

}  // namespace tidemark
