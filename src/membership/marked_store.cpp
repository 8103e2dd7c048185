#include "membership/marked_store.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "common/files.h"

namespace tidemark {

MarkedStore::MarkedStore(std::shared_ptr<MembershipStore> store, std::filesystem::path marker_path,
                         std::string job_name)
    : store_(std::move(store)),
      marker_path_(std::move(marker_path)),
      job_name_(std::move(job_name)) {
  std::string line;
  std::getline(std::ifstream(marker_path_), line);
  had_marker_ = line == job_name_;
}

void MarkedStore::set_members(uint64_t version, const std::vector<NodeId>& members) {
  store_->set_members(version, members);
  const std::scoped_lock lock(mutex_);
  if (marker_write_.valid()) return;
  marker_write_ = std::async(std::launch::async, [this] { write_marker(); });
}

void MarkedStore::write_marker() const try {
  create_durable_directories(marker_path_.parent_path());
  publish_file(marker_path_, job_name_ + "\n", {.is_durable = true});
} catch (const std::system_error& error) {
  spdlog::warn("a restart of all nodes would not be detected; pass a writable --run-directory: {}",
               error.what());
}

void MarkedStore::finish_job() {
  const std::scoped_lock lock(mutex_);
  if (marker_write_.valid()) marker_write_.wait();
  std::error_code ignored;
  std::filesystem::remove(marker_path_, ignored);
}

}  // namespace tidemark
