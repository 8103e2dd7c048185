#include "node/workers/common_file_hasher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "common/checksum.h"
#include "common/detached_task.h"
#include "common/file_digest_table.h"
#include "common/file_systems.h"
#include "common/path_use_table.h"
#include "snapshot/undo_directory.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

using Clock = std::chrono::steady_clock;

// The total size of the files for which the node's start waits.
constexpr off_t kMaxInitialSizeBytes = off_t{16} << 30;
constexpr std::chrono::seconds kSilentWaitTime{4};
constexpr std::chrono::milliseconds kRequestPollInterval{50};
// It doubles with each version of the table, because each costs a checkpoint.
constexpr std::chrono::seconds kFirstVersionInterval{2};
constexpr size_t kChunkSize = size_t{256} << 10;
constexpr int kLowestPriority = 19;
// For anything but a readable regular file with some bytes.
constexpr uint64_t kNoContentsHash = 1;

struct ListedFile {
  uint64_t status_hash = 0;
  // It is 0 unless there are contents to read.
  off_t size = 0;
  std::string path;
  uint64_t inode_hash = 0;
};

using Listing = std::map<PathKey, ListedFile>;

uint64_t hash_text(const std::string& text) {
  return compute_checksum(text.data(), text.size(), 0);
}

// The keys are those that CommonDirectoryWatcher would report for a change of the path.
void list_path(const fs::path& path, Listing& listing) {
  struct stat status {};
  if (is_bytecode_cache(path.native()) || ::lstat(path.c_str(), &status) != 0) return;
  const auto add_key = [&](PathAspect aspect, ListedFile file) {
    listing[compute_path_key(path.native(), aspect)] = std::move(file);
    if (listing.size() > FileDigestTable::kMaxCount) listing.erase(std::prev(listing.end()));
  };
  const uint64_t type = status.st_mode & S_IFMT;
  std::error_code error;
  if (S_ISDIR(status.st_mode) || S_ISLNK(status.st_mode)) add_key(PathAspect::type, {type});
  if (S_ISLNK(status.st_mode))
    return add_key(PathAspect::contents, {hash_text(fs::read_symlink(path, error))});
  if (!S_ISDIR(status.st_mode)) {
    const off_t size = S_ISREG(status.st_mode) ? status.st_size : 0;
    const std::string inode = fmt::format("{} {} {} {}", status.st_dev, status.st_ino,
                                          status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    return add_key(PathAspect::contents, {type << 48 | size, size, path, hash_text(inode)});
  }
  if (struct statfs file_system{};
      ::statfs(path.c_str(), &file_system) != 0 || !is_host_local_file_system(file_system.f_type)) {
    return;
  }
  // The sum does not depend on the order of the entries.
  uint64_t names_hash = 0;
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (!is_bytecode_cache(entry->path().native())) names_hash += hash_text(entry->path());
    list_path(entry->path(), listing);
  }
  add_key(PathAspect::entries, {names_hash});
}

// A file that has not been read equals only itself, and a full table only one on the same host.
uint64_t hash_directory(const FileDigestTable& table, std::span<const PathKey> keys,
                        uint64_t host_hash) {
  uint64_t hash = table.count == FileDigestTable::kMaxCount ? host_hash : 0;
  for (const PathKey key : keys) {
    const FileDigest* const digest = find_file_digest(table.get_digests(), key);
    if (digest == nullptr) continue;
    const uint64_t contents_hash = digest->load_contents_hash();
    const std::array<uint64_t, 3> values{
        to_index(key), digest->status_hash,
        contents_hash == FileDigest::kPendingHash ? digest->identity_hash : contents_hash};
    hash = compute_checksum(values.data(), sizeof values, hash);
  }
  return hash;
}

struct PendingFile {
  off_t size = 0;
  std::string path;
  // In FileDigestTable::digests.
  size_t index = 0;
};

// What the two threads share.
struct HashTask {
  void hash_file(const PendingFile& file, std::span<std::byte> buffer) const;
  void hash_files(std::span<const PendingFile> selected_files) const;
  // Also increments the table's version. Returns once that covers all files.
  void serve_requests();

  Mapping mapping;
  std::weak_ptr<bool> token;
  FileDigestTable& table = reinterpret_cast<PathUseTable*>(mapping.data())->get_file_digests();
  // From the smallest to the largest.
  std::vector<PendingFile> files{};
  std::atomic<bool> has_new_hashes = false;
  std::atomic<bool> is_complete = false;
};

void HashTask::hash_file(const PendingFile& file, std::span<std::byte> buffer) const {
  FileDigest& digest = table.digests[file.index];
  // The other thread may finish the same file first.
  const auto is_needed = [&] {
    return !token.expired() && digest.load_contents_hash() == FileDigest::kPendingHash;
  };
  if (!is_needed()) return;
  // The path may be that of a pipe by now.
  const FileDescriptor input(
      ::open(file.path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  ::posix_fadvise(input.get(), 0, 0, POSIX_FADV_NOREUSE);
  uint64_t hash = 0;
  ssize_t size = 0;
  for (off_t offset = 0; (size = ::pread(input.get(), buffer.data(), buffer.size(), offset)) > 0;
       offset += size) {
    if (!is_needed()) return;
    hash = compute_checksum(buffer.data(), size, hash);
  }
  uint64_t expected = FileDigest::kPendingHash;
  std::atomic_ref(digest.contents_hash)
      .compare_exchange_strong(expected,
                               size < 0 ? kNoContentsHash : std::max(hash, kNoContentsHash));
}

void HashTask::hash_files(std::span<const PendingFile> selected_files) const {
  std::vector<std::byte> buffer(kChunkSize);
  for (const PendingFile& file : selected_files) hash_file(file, buffer);
}

void HashTask::serve_requests() {
  std::vector<std::byte> buffer(kChunkSize);
  Clock::duration version_interval = kFirstVersionInterval;
  Clock::time_point next_version_time;
  while (!token.expired() && !is_complete) {
    if (Clock::now() >= next_version_time && has_new_hashes.exchange(false)) {
      ++table.version;
      next_version_time = Clock::now() + version_interval;
      version_interval *= 2;
    }
    if (!table.has_new_request.exchange(false)) {
      std::this_thread::sleep_for(kRequestPollInterval);
      continue;
    }
    for (const PendingFile& file : files) {
      if (table.is_requested[file.index]) hash_file(file, buffer);
    }
    has_new_hashes = true;
  }
  ++table.version;
}

}  // namespace

CommonFileHasher::CommonFileHasher(const std::vector<std::string>& directories,
                                   const std::vector<fs::path>& job_directories, Mapping table,
                                   std::chrono::milliseconds timeout) {
  Listing listing;
  std::map<std::string, std::vector<PathKey>> directory_keys;
  for (const std::string& directory : directories) {
    const fs::path path = fs::weakly_canonical(directory);
    Listing directory_listing;
    list_path(path, directory_listing);
    Listing job_listing;
    for (const fs::path& job_directory : job_directories) {
      std::error_code error;
      const fs::path job_path = fs::weakly_canonical(job_directory, error);
      if (job_path.native().starts_with((path / "").native())) list_path(job_path, job_listing);
    }
    for (const auto& [key, file] : directory_listing) {
      if (!job_listing.contains(key)) directory_keys[path].push_back(key);
    }
    listing.merge(directory_listing);
    while (listing.size() > FileDigestTable::kMaxCount) listing.erase(std::prev(listing.end()));
  }
  if (listing.empty()) return;
  const std::shared_ptr<HashTask> task(new HashTask{std::move(table), token_});
  const std::string boot_id = read_boot_id();
  // Without a boot ID, the file counts as another one for each node.
  const uint64_t host_hash =
      boot_id.empty() ? Clock::now().time_since_epoch().count() : hash_text(boot_id);
  for (auto& [key, file] : listing) {
    const size_t index = task->table.count++;
    task->table.digests[index] = {key, file.status_hash, host_hash + file.inode_hash,
                                  file.size == 0 ? kNoContentsHash : FileDigest::kPendingHash};
    if (file.size != 0) task->files.push_back({file.size, std::move(file.path), index});
  }
  const auto hash_directories = [&] {
    for (const auto& [path, keys] : directory_keys)
      directory_hashes_[path] = hash_directory(task->table, keys, host_hash);
  };
  if (task->files.empty()) {
    hash_directories();
    return;
  }
  std::ranges::sort(task->files, {}, &PendingFile::size);
  size_t initial_count = 0;
  for (off_t remaining_size = kMaxInitialSizeBytes;
       initial_count < task->files.size() && task->files[initial_count].size <= remaining_size;) {
    remaining_size -= task->files[initial_count++].size;
  }
  std::promise<void> promise;
  const std::future<void> initial_hashes = promise.get_future();
  start_detached_task([task, initial_count, promise = std::move(promise)]() mutable {
    task->hash_files(std::span(task->files).first(initial_count));
    task->has_new_hashes = true;
    promise.set_value();
    // It applies to this thread alone, and to its requests to the disk.
    ::setpriority(PRIO_PROCESS, 0, kLowestPriority);
    task->hash_files(std::span(task->files).subspan(initial_count));
    task->is_complete = true;
  });
  const Clock::time_point deadline = Clock::now() + timeout;
  if (timeout > kSilentWaitTime &&
      initial_hashes.wait_for(kSilentWaitTime) != std::future_status::ready) {
    spdlog::warn(
        "this node hashes its common directories for up to {} s before it answers the others",
        std::chrono::ceil<std::chrono::seconds>(timeout).count());
  }
  // The ranks' first checkpoints have the hashes that exist by now.
  if (initial_hashes.wait_until(deadline) == std::future_status::ready)
    task->has_new_hashes = false;
  hash_directories();
  start_detached_task([task] { task->serve_requests(); });
}

}  // namespace tidemark
