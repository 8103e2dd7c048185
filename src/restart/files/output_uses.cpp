#include "restart/files/output_uses.h"

#include "restart/files/host_paths.h"

namespace tidemark {
namespace {

// It bounds the rank's record. No rank has copies of more outputs.
constexpr size_t kMaxAccessCount = 8192;
// Its key stands for all outputs beyond kMaxAccessCount.
constexpr std::string_view kAnyOutputPath;

PathKey compute_key(std::string_view path) {
  return compute_output_key(get_first_host_hash(), path);
}

}  // namespace

void OutputUses::add_written_path(const std::string& path) {
  PathKey key = compute_key(path);
  if (access_keys_.size() >= kMaxAccessCount && !access_keys_.contains(key))
    key = compute_key(kAnyOutputPath);
  if (access_keys_.insert(key).second) new_uses_.push_back({.key = key});
}

void OutputUses::add_carried_path(const std::string& path) {
  for (const PathKey key : {compute_key(path), compute_key(kAnyOutputPath)}) {
    if (write_keys_.insert(key).second) new_uses_.push_back({key, PathUseKind::write, path});
  }
}

}  // namespace tidemark
