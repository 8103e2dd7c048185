// The file begins with the head, one word with the version and the index of the value's slot. A
// slot holds a size and a value. A swap locks another slot, fills it, and replaces the head with an
// atomic instruction. The kernel frees the lock of a killed process.
#include "membership/store/local_store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <thread>

#include "common/detached_task.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxSlotCount = 256;
constexpr std::chrono::milliseconds kCreationRetryInterval{5};
constexpr std::chrono::seconds kCreationLockTimeout{5};
constexpr std::chrono::seconds kWriteCheckTimeout{1};

FileDescriptor open_file(const fs::path& path) {
  return FileDescriptor(::open(path.c_str(), O_RDWR | O_CLOEXEC));
}

// Returns the entries that could be read. The process of a directory in /proc may exit.
std::vector<fs::path> list_entries(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// The part of `path` that does not depend on TMPDIR.
std::string get_store_name(const fs::path& path) {
  return "/" / path.parent_path().filename() / path.filename();
}

// Returns whether `link` in /proc leads to a file of this user that was deleted at `path` or, if
// `accepts_other_parent`, to any with its store name.
bool is_link_to_store(const fs::path& link, const fs::path& path, bool accepts_other_parent) {
  constexpr const char* kDeletedSuffix = " (deleted)";
  std::error_code ignored;
  const std::string target = fs::read_symlink(link, ignored);
  const std::string name = get_store_name(path);
  const bool has_name = accepts_other_parent
                            ? target.ends_with(name) || target.ends_with(name + kDeletedSuffix)
                            : target == path.string() + kDeletedSuffix;
  struct stat status {};
  return has_name && ::stat(link.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

std::optional<FileDescriptor> open_file_of_other_process(const fs::path& path) {
  for (const fs::path& process : list_entries("/proc")) {
    // Another network namespace can run an independent job with the same addresses.
    std::error_code ignored;
    const bool shares_network = fs::read_symlink(process / "ns/net", ignored) ==
                                fs::read_symlink("/proc/self/ns/net", ignored);
    for (const fs::path& link : list_entries(process / "fd")) {
      if (!is_link_to_store(link, path, shares_network)) continue;
      FileDescriptor file = open_file(link);
      // The process may have reused its descriptor meanwhile.
      if (is_link_to_store(fmt::format("/proc/self/fd/{}", file.get()), path, shares_network)) {
        return file;
      }
    }
    // Another process has completed this search without a result.
    if (fs::exists(path)) break;
  }
  return std::nullopt;
}

// Serializes the search for the file and its creation among processes that share no directory. The
// result is bound to an abstract address and accepts no connection. A paused holder delays the
// others only until kCreationLockTimeout.
FileDescriptor acquire_creation_lock(const fs::path& path) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{};
  address.sun_family = AF_UNIX;
  fmt::format_to(address.sun_path + 1, "tidemark-{:x}",
                 std::hash<std::string>()(get_store_name(path)));
  const auto deadline = std::chrono::steady_clock::now() + kCreationLockTimeout;
  while (!fs::exists(path) &&
         ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
         errno == EADDRINUSE && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kCreationRetryInterval);
  }
  return socket;
}

// Btrfs otherwise needs free space to overwrite allocated blocks. It accepts the flag only for an
// empty file, and other file systems refuse it.
void disable_copy_on_write(int descriptor) {
  int flags = 0;
  ::ioctl(descriptor, FS_IOC_GETFLAGS, &flags);
  flags = (flags | FS_NOCOW_FL) & ~FS_COMPR_FL;
  ::ioctl(descriptor, FS_IOC_SETFLAGS, &flags);
}

FileDescriptor open_shared_file(const fs::path& path) {
  const FileDescriptor creation_lock = acquire_creation_lock(path);
  if (std::optional<FileDescriptor> file = open_file_of_other_process(path))
    return std::move(*file);
  return FileDescriptor(
      check_system_call(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path));
}

FileDescriptor open_or_create_file(const fs::path& path, size_t size) {
  FileDescriptor file = open_shared_file(path);
  const auto is_allocated = [&] {
    struct stat status {};
    check_system_call(::fstat(file.get(), &status), path);
    return std::cmp_greater_equal(status.st_size, size);
  };
  if (is_allocated()) return file;
  check_file_size_limit(size);
  // Where glibc emulates posix_fallocate(), a second call could overwrite a concurrent swap.
  check_system_call(TEMP_FAILURE_RETRY(::flock(file.get(), LOCK_EX)), path);
  disable_copy_on_write(file.get());
  const int error = is_allocated() ? 0 : ::posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  ::flock(file.get(), LOCK_UN);
  if (error == 0) return file;
  throw std::system_error(
      error, std::generic_category(),
      fmt::format("allocating {} bytes for {} (see TMPDIR)", size, path.string()));
}

class SlotLock {
 public:
  SlotLock(int descriptor, size_t slot_index)
      : descriptor_(descriptor), slot_index_(slot_index), is_held_(set_lock(F_WRLCK)) {}
  SlotLock(const SlotLock&) = delete;
  ~SlotLock() { set_lock(F_UNLCK); }

  bool is_held() const { return is_held_; }

 private:
  bool set_lock(int16_t type) const {
    struct flock range {};
    range.l_type = type;
    range.l_start = static_cast<off_t>(slot_index_);
    range.l_len = 1;
    return ::fcntl(descriptor_, F_OFD_SETLK, &range) == 0;
  }

  const int descriptor_;
  const size_t slot_index_;
  const bool is_held_;
};

}  // namespace

LocalStore::LocalStore(const fs::path& path, Capacity capacity)
    : path_(fs::weakly_canonical(path)),
      capacity_(capacity),
      file_(open_or_create_file(path_, get_slot_offset(capacity.slot_count))),
      head_mapping_(sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get()) {}

size_t LocalStore::get_slot_offset(size_t slot_index) const {
  return sizeof(uint64_t) + slot_index * (sizeof(uint64_t) + capacity_.max_value_size);
}

void LocalStore::check_transfer(ssize_t result, size_t expected_size) const {
  if (std::cmp_equal(result, expected_size)) return;
  throw StoreUnavailable(fmt::format("{} (see TMPDIR): {}", path_.string(),
                                     std::generic_category().message(result < 0 ? errno : EIO)));
}

void LocalStore::read_range(size_t offset, void* data, size_t size) const {
  check_transfer(::pread(file_.get(), data, size, static_cast<off_t>(offset)), size);
}

void LocalStore::write_range(size_t offset, const void* data, size_t size) const {
  check_transfer(::pwrite(file_.get(), data, size, static_cast<off_t>(offset)), size);
}

std::atomic_ref<uint64_t> LocalStore::get_head() const {
  // With a truncated or stale file this throws, whereas the mapping would raise SIGBUS.
  char last_byte = 0;
  read_range(get_slot_offset(capacity_.slot_count) - 1, &last_byte, 1);
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(head_mapping_.data()));
}

std::optional<StoredValue> LocalStore::read_value() {
  while (const uint64_t head = get_head().load()) {
    const size_t offset = get_slot_offset(head % kMaxSlotCount);
    uint64_t size = 0;
    read_range(offset, &size, sizeof size);
    std::string value(std::min<uint64_t>(size, capacity_.max_value_size), '\0');
    read_range(offset + sizeof size, value.data(), value.size());
    // A slot changes only after the head has left it, and no head occurs twice.
    if (get_head().load() == head) return StoredValue{head / kMaxSlotCount, std::move(value)};
  }
  return std::nullopt;
}

void LocalStore::verify_storage() try {
  if (!write_check_.valid()) {
    FileDescriptor file(check_system_call(::fcntl(file_.get(), F_DUPFD_CLOEXEC, 0), path_));
    // A write of 0 bytes needs no slot, but waits for a frozen file system like any other.
    write_check_ = start_detached_task([file = std::move(file), path = path_] {
      check_system_call(static_cast<int>(::pwrite(file.get(), "", 0, 0)), path);
    });
  }
  if (write_check_.wait_for(kWriteCheckTimeout) != std::future_status::ready)
    throw StoreUnavailable(fmt::format("writes to {} block (see TMPDIR)", path_.string()));
  write_check_.get();
} catch (const std::system_error& error) {
  throw StoreUnavailable(error.what());
}

bool LocalStore::compare_and_swap(uint64_t expected_version, const std::string& value) {
  const uint64_t size = value.size();
  if (size > capacity_.max_value_size) {
    throw StoreUnavailable(fmt::format("a value of {} bytes exceeds the limit of {} bytes in {}",
                                       size, capacity_.max_value_size, path_.string()));
  }
  for (size_t slot_index = 0; slot_index < capacity_.slot_count; ++slot_index) {
    const SlotLock lock(file_.get(), slot_index);
    uint64_t head = get_head().load();
    if (head / kMaxSlotCount != expected_version) return false;
    if (!lock.is_held() || head % kMaxSlotCount == slot_index) continue;
    write_range(get_slot_offset(slot_index), &size, sizeof size);
    write_range(get_slot_offset(slot_index) + sizeof size, value.data(), size);
    return get_head().compare_exchange_strong(head,
                                              (expected_version + 1) * kMaxSlotCount + slot_index);
  }
  throw StoreUnavailable(fmt::format("none of the {} slots of {} can be locked",
                                     capacity_.slot_count, path_.string()));
}

}  // namespace tidemark
