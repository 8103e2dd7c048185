#include "membership/store/marked_store.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "common/files.h"

namespace tidemark {

MarkedStore::MarkedStore(std::shared_ptr<MembershipStore> store, Paths paths, std::string job_name,
                         size_t node_count)
    : store_(std::move(store)),
      paths_(std::move(paths)),
      job_name_(std::move(job_name)),
      node_count_(node_count) {}

bool MarkedStore::has_marker(const std::filesystem::path& path) const {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line == job_name_;
}

void MarkedStore::set_members(uint64_t version, const std::vector<NodeId>& members) {
  store_->set_members(version, members);
  const std::scoped_lock lock(mutex_);
  has_absent_nodes_ = members.size() < node_count_;
  if (marker_write_.valid()) return;
  is_writing_marker_ = true;
  marker_write_ = std::async(std::launch::async, [this] {
    std::error_code ignored;
    std::filesystem::remove(paths_.finished, ignored);
    write_marker(paths_.unfinished);
    is_writing_marker_ = false;
  });
}

void MarkedStore::write_marker(const std::filesystem::path& path) const try {
  create_durable_directories(path.parent_path());
  publish_file(path, job_name_ + "\n", {.is_durable = true});
} catch (const std::system_error& error) {
  spdlog::warn("a restart of all nodes would not be detected; pass a writable --run-directory: {}",
               error.what());
}

void MarkedStore::finish_job() {
  const std::scoped_lock lock(mutex_);
  if (marker_write_.valid()) marker_write_.wait();
  if (has_absent_nodes_) write_marker(paths_.finished);
  std::error_code ignored;
  std::filesystem::remove(paths_.unfinished, ignored);
}

void MarkedStore::finish_drain() {
  const std::scoped_lock lock(mutex_);
  if (marker_write_.valid()) marker_write_.wait();
  std::error_code ignored;
  std::filesystem::remove(paths_.unfinished, ignored);
}

}  // namespace tidemark
