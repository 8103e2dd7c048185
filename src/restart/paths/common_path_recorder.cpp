#include "restart/paths/common_path_recorder.h"

namespace tidemark {
namespace {

// Calls `function` with each key on which the result of the call depends, and with whether the
// rank's own write of that key removes the dependency.
template <class Function>
void for_each_dependency(const PathEntry& entry, PathAccess access, Function function) {
  const auto add_path = [&](std::string_view path, bool has_contents, bool has_type) {
    if (has_contents) function(compute_path_key(path, PathAspect::contents), true);
    if (has_type) function(compute_path_key(path, PathAspect::type), true);
  };
  const std::string_view path = entry.path;
  for (size_t size = path.find('/', 1); size < path.size(); size = path.find('/', size + 1))
    add_path(path.substr(0, size), true, size > entry.existing_size);
  const bool is_directory = S_ISDIR(entry.status.st_mode);
  add_path(path, is_directory || access != PathAccess::replace, !is_directory);
  // A rename of a directory gives other names to its entries.
  if (is_directory && (access == PathAccess::list || may_change_path(access)))
    function(compute_path_key(path, PathAspect::entries), false);
  if (!is_directory && entry.status.st_nlink > 1) function(kLinkedFileKey, false);
}

// Returns null, or a relative clause that tells why the access may depend on the host.
const char* describe_comparison(DigestComparison comparison, PathAccess access) {
  switch (comparison) {
    case DigestComparison::equal:
      return nullptr;
    case DigestComparison::unhashed:
      if (access == PathAccess::status) return nullptr;
      return "whose copy in a --common-directory cannot be compared, because no checkpoint has "
             "its hash from the first host";
    case DigestComparison::unlisted:
      return "which cannot be compared, because the common directories have too many entries";
    case DigestComparison::different:
      break;
  }
  return "whose copy in a --common-directory differs from that of its first host";
}

}  // namespace

void CommonPathRecorder::insert_key(PathKey key, PathUseKind kind) const {
  if (!table_->insert_entry({key, kind, rank_})) table_->insert_entry({kAnyPathKey, kind, rank_});
}

void CommonPathRecorder::record_access(const PathEntry& entry, PathAccess access) const {
  if (is_bytecode_cache(entry.path)) return;
  const PathKey contents_key = compute_path_key(entry.path, PathAspect::contents);
  insert_key(contents_key, PathUseKind::access);
  if (access == PathAccess::read || access == PathAccess::update)
    table_->get_file_digests().request_hash(contents_key);
  for_each_dependency(entry, access,
                      [&](PathKey key, bool) { insert_key(key, PathUseKind::access); });
}

const char* CommonPathRecorder::record_displaced_access(const PathEntry& entry,
                                                        PathAccess access) const {
  if (is_bytecode_cache(entry.path)) return nullptr;
  record_access(entry, access);
  const auto is_written = [&](PathKey key) {
    return table_->has_entry({key, PathUseKind::write, rank_});
  };
  const PathKey key = compute_path_key(entry.path, PathAspect::contents);
  // A replacement must not destroy another process's output.
  bool has_changed = table_->has_entry({key}) && !is_written(key);
  const char* difference = nullptr;
  for_each_dependency(entry, access, [&](PathKey dependency, bool is_replaceable) {
    if (is_replaceable && is_written(dependency)) return;
    has_changed |= table_->has_entry({dependency});
    if (difference == nullptr && digests_ != nullptr)
      difference = describe_comparison(digests_->compare_digests(dependency), access);
    insert_key(dependency, PathUseKind::dependency);
  });
  // It conflicts with the loss of events on any node.
  insert_key(kAnyPathKey, PathUseKind::dependency);
  if (has_changed || table_->has_entry({kAnyPathKey})) {
    return "which another process may have changed on this host's disk during the job";
  }
  if (difference != nullptr) return difference;
  // Only a write changes a file that has existed before such an open().
  if (may_change_path(access) && (access != PathAccess::update || entry.status.st_size == 0))
    record_write(entry, access);
  return table_->is_full(PathUseKind::write) || table_->is_full(PathUseKind::dependency)
             ? "which is one of too many paths in a --common-directory"
             : nullptr;
}

void CommonPathRecorder::record_write(const PathEntry& entry, PathAccess access) const {
  const std::string_view path = entry.path;
  if (is_bytecode_cache(path)) return;
  insert_key(compute_path_key(path, PathAspect::type), PathUseKind::write);
  if (access != PathAccess::create_directory)
    insert_key(compute_path_key(path, PathAspect::contents), PathUseKind::write);
  insert_key(compute_path_key(path.substr(0, path.rfind('/')), PathAspect::entries),
             PathUseKind::write);
  // It conflicts with the accesses for which any node has had no room.
  insert_key(kAnyPathKey, PathUseKind::write);
}

}  // namespace tidemark
