#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <mutex>

#include "membership/membership_store.h"

namespace tidemark {

// Adds a marker file to a store that ends with the job's nodes. The file exists from the node's
// first configuration until it learns the job's result. Nothing else distinguishes a restart of all
// nodes from their first start.
class MarkedStore final : public MembershipStore {
 public:
  // A marker at `marker_path` that holds another `job_name` counts as absent. If the marker cannot
  // be written, a warning is logged.
  MarkedStore(std::shared_ptr<MembershipStore> store, std::filesystem::path marker_path,
              std::string job_name);

  std::optional<StoredValue> read_value() override { return store_->read_value(); }
  [[nodiscard]] bool compare_and_swap(uint64_t version, const std::string& value) override {
    return store_->compare_and_swap(version, value);
  }
  void verify_storage() override { store_->verify_storage(); }
  void set_members(uint64_t version, const std::vector<NodeId>& members) override;
  bool is_restoring_redundancy(const std::vector<Member>& members) override {
    return store_->is_restoring_redundancy(members);
  }
  bool has_unfinished_job() const override { return had_marker_; }
  void finish_job() override;

 private:
  void write_marker() const;

  const std::shared_ptr<MembershipStore> store_;
  const std::filesystem::path marker_path_;
  const std::string job_name_;
  bool had_marker_ = false;
  // Protects `marker_write_`.
  std::mutex mutex_;
  std::future<void> marker_write_;
};

}  // namespace tidemark
