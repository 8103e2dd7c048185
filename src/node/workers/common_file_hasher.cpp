#include "node/workers/common_file_hasher.h"

#include <fcntl.h>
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

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// The ranks' first checkpoints have the hashes of what the thread reads in this time.
constexpr std::chrono::seconds kMaxStartDelay{1};
constexpr off_t kMaxUrgentSize = off_t{1} << 30;
constexpr size_t kChunkSize = size_t{256} << 10;
constexpr int kLowestPriority = 19;
// For anything but a readable regular file with some bytes.
constexpr uint64_t kNoContentsHash = 1;

struct ListedFile {
  uint64_t status_hash = 0;
  // It is 0 unless there are contents to read.
  off_t size = 0;
  std::string path;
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
    return add_key(PathAspect::contents, {type << 48 | size, size, path});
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

uint64_t hash_contents(const std::string& path, std::span<std::byte> buffer,
                       const std::weak_ptr<bool>& token) {
  // The path may be that of a pipe by now.
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_NOREUSE);
  uint64_t hash = 0;
  ssize_t size = 0;
  for (off_t offset = 0; (size = ::pread(file.get(), buffer.data(), buffer.size(), offset)) > 0;
       offset += size) {
    if (token.expired()) return FileDigest::kPendingHash;
    hash = compute_checksum(buffer.data(), size, hash);
  }
  return size < 0 ? kNoContentsHash : std::max(hash, kNoContentsHash);
}

}  // namespace

CommonFileHasher::CommonFileHasher(const std::vector<std::string>& directories, Mapping table) {
  Listing listing;
  for (const std::string& directory : directories)
    list_path(fs::weakly_canonical(directory), listing);
  FileDigestTable& shared_table = reinterpret_cast<PathUseTable*>(table.data())->get_file_digests();
  std::multimap<off_t, std::pair<std::string, FileDigest*>> pending_files;
  for (auto& [key, file] : listing) {
    FileDigest& digest = shared_table.digests[shared_table.count++];
    digest = {key, file.status_hash, file.size == 0 ? kNoContentsHash : FileDigest::kPendingHash};
    if (file.size != 0) pending_files.insert({file.size, {std::move(file.path), &digest}});
  }
  if (pending_files.empty()) return;
  start_detached_task([table = std::move(table), files = std::move(pending_files),
                       token = std::weak_ptr(token_)] {
    const auto start_time = std::chrono::steady_clock::now();
    std::vector<std::byte> buffer(kChunkSize);
    for (const auto& [size, file] : files) {
      if (token.expired()) return;
      // It applies to this thread alone, and to its requests to the disk.
      if (size > kMaxUrgentSize || std::chrono::steady_clock::now() > start_time + kMaxStartDelay)
        ::setpriority(PRIO_PROCESS, 0, kLowestPriority);
      std::atomic_ref(file.second->contents_hash) = hash_contents(file.first, buffer, token);
    }
  }).wait_for(kMaxStartDelay);
}

}  // namespace tidemark
