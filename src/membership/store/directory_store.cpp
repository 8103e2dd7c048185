// DIRECTORY/register holds one empty file, head.VERSION.SWAP_ID, and the record that it names,
// value.VERSION.SWAP_ID/record. A swap writes its record and renames the head. Each head name
// exists only once, so one rename of it succeeds, however long a competitor was paused and whatever
// was pruned. The first swap renames a complete directory to `register`, which fails once that
// exists.
#include "membership/store/directory_store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statvfs.h>

#include <cinttypes>
#include <fstream>
#include <random>
#include <sstream>

#include "common/detached_task.h"
#include "common/fields.h"
#include "common/files.h"
#include "common/posix.h"
#include "membership/store/string_codec.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr size_t kHistoryLength = 64;
constexpr int kMaxReadAttemptCount = 100;

struct Record {
  uint64_t version = 0;
  // The most recent successful swaps. The last one installed this record.
  std::vector<uint64_t> swap_ids;
  std::string value;
  TIDEMARK_FIELDS(version, swap_ids, value)
};

std::string get_file_name(std::string_view kind, const Record& record) {
  return fmt::format("{}.{}.{:016x}", kind, record.version, record.swap_ids.back());
}

FileDescriptor open_file(const fs::path& path, int flags) {
  return FileDescriptor(check_system_call(::open(path.c_str(), flags | O_CLOEXEC, 0600), path));
}

void write_file(const fs::path& path, std::string_view content) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  write_text(file.get(), content, path);
  check_system_call(::fsync(file.get()), path);
}

// Removing a file that a failed NFS client has read takes the server's lease, and locks the file's
// directory on this host meanwhile. So each record has a directory of its own.
void write_record(const fs::path& register_path, const Record& record) {
  const fs::path directory = register_path / get_file_name("value", record);
  create_private_directory(directory);
  write_file(directory / "record", encode_string(record));
  sync_directory(directory);
}

// A concurrent swap can hide the head from a listing or prune its record, so reads are repeated.
std::optional<Record> read_record(const fs::path& directory) {
  const fs::path register_path = directory / "register";
  revalidate_directory(directory);
  if (!fs::exists(register_path)) return std::nullopt;
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    for (const fs::directory_entry& entry : fs::directory_iterator(register_path)) {
      const std::string name = entry.path().filename();
      if (!name.starts_with("head.")) continue;
      const fs::path path = register_path / ("value" + name.substr(name.find('.')));
      std::ostringstream content;
      // The record of an earlier release is a file.
      std::error_code ignored;
      content << std::ifstream(fs::is_directory(path, ignored) ? path / "record" : path).rdbuf();
      auto record = decode_string<Record>(content.str());
      if (record && !record->swap_ids.empty()) return record;
    }
  }
  throw StoreUnavailable(fmt::format("{} holds no readable value", register_path.string()));
}

// An NFS client retransmits a rename whose reply was lost, and then reports an error for a rename
// that took effect. The history in the current record tells the two cases apart.
bool was_installed(const fs::path& directory, const Record& record, std::error_code rename_error) {
  const std::optional<Record> current = read_record(directory);
  if (!current || current->version < record.version ||
      current->version - record.version >= current->swap_ids.size()) {
    throw StoreUnavailable(fmt::format("the outcome of swap {} in {} is unknown: {}",
                                       record.version, directory.string(), rename_error.message()));
  }
  const size_t age = current->version - record.version;
  return current->swap_ids[current->swap_ids.size() - 1 - age] == record.swap_ids.back();
}

bool commit_by_rename(const fs::path& directory, const Record& record, const fs::path& source,
                      const fs::path& target) {
  std::error_code error;
  fs::rename(source, target, error);
  if (error && !was_installed(directory, record, error)) return false;
  sync_directory(target.parent_path());
  return true;
}

void remove_if_possible(const fs::path& path) {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

// Records of lower versions are either superseded or belong to swaps that can no longer succeed.
void prune_records(const fs::path& register_path, uint64_t version) {
  for (const fs::directory_entry& entry : fs::directory_iterator(register_path)) {
    uint64_t entry_version = 0;
    if (std::sscanf(entry.path().filename().c_str(), "value.%" SCNu64, &entry_version) == 1 &&
        entry_version < version) {
      remove_if_possible(entry.path());
    }
  }
}

// The swap does not wait for the removals; see write_record(). A later one removes what remains.
void start_pruning(const fs::path& register_path, uint64_t version) {
  start_detached_task([directory = open_file(register_path, O_DIRECTORY), version] {
    prune_records(fmt::format("/proc/self/fd/{}", directory.get()), version);
  });
}

bool install_first_record(const fs::path& directory, const Record& record) {
  const fs::path staging_path = directory / get_file_name("staging", record);
  create_private_directory(staging_path);
  open_file(staging_path / get_file_name("head", record), O_WRONLY | O_CREAT);
  write_record(staging_path, record);
  sync_directory(staging_path);
  if (commit_by_rename(directory, record, staging_path, directory / "register")) return true;
  remove_if_possible(staging_path);
  return false;
}

bool install_next_record(const fs::path& directory, const Record& current, const Record& record) {
  const fs::path register_path = directory / "register";
  const fs::path record_path = register_path / get_file_name("value", record);
  try {
    write_record(register_path, record);
  } catch (const std::system_error&) {
    // A later swap may have pruned the record's directory.
    if (read_record(directory).value_or(current).version == current.version) throw;
    remove_if_possible(record_path);
    return false;
  }
  // After a power loss, the new head must not exist without its record.
  sync_directory(register_path);
  if (!commit_by_rename(directory, record, register_path / get_file_name("head", current),
                        register_path / get_file_name("head", record))) {
    remove_if_possible(record_path);
    return false;
  }
  start_pruning(register_path, record.version);
  return true;
}

uint64_t create_random_id() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

// Returns the random number of the directory's first user, or 0 if it cannot be read.
uint64_t read_or_create_identity(const fs::path& directory) try {
  const fs::path path = directory / "identity";
  if (!fs::exists(path))
    publish_file(path, std::to_string(create_random_id()), {.can_replace = false});
  revalidate_directory(directory);
  uint64_t identity = 0;
  std::ifstream(path) >> identity;
  return identity;
} catch (const std::system_error&) {
  // A node may take part in a job without a working store. Its checks of the store report that.
  return 0;
}

}  // namespace

DirectoryStore::DirectoryStore(const fs::path& directory) : path_(fs::absolute(directory)) {
  if (!path_.has_filename()) path_ = path_.parent_path();
  fs::create_directories(path_.parent_path());
  open_directory();
  identity_ = read_or_create_identity(directory_);
}

void DirectoryStore::open_directory() {
  descriptor_ = open_private_directory(path_);
  directory_ = fmt::format("/proc/self/fd/{}", descriptor_.get());
}

template <class Function>
auto DirectoryStore::access_directory(const Function& function) try {
  // Without the register, `path_` may be below the mount point of a file system that is absent.
  struct statvfs status {};
  if (::fstatvfs(descriptor_.get(), &status) != 0 && fs::exists(path_ / "register"))
    open_directory();
  if (fs::hard_link_count(directory_) == 0 && !fs::is_directory(path_)) {
    throw StoreUnavailable(fmt::format("{} is not a directory", directory_.string()));
  }
  return function();
} catch (const std::runtime_error& error) {
  std::string message = error.what();
  if (const size_t offset = message.find(directory_.native()); offset != std::string::npos) {
    message.replace(offset, directory_.native().size(), path_.native());
  }
  throw StoreUnavailable(message);
}

std::optional<StoredValue> DirectoryStore::read_value() {
  std::optional<Record> record = access_directory([&] { return read_record(directory_); });
  if (!record) return std::nullopt;
  return StoredValue{record->version, std::move(record->value)};
}

bool DirectoryStore::compare_and_swap(uint64_t expected_version, const std::string& value) {
  return access_directory([&] {
    const Record current = read_record(directory_).value_or(Record{});
    if (current.version != expected_version) return false;
    Record record{expected_version + 1, current.swap_ids, value};
    if (record.swap_ids.size() >= kHistoryLength) record.swap_ids.erase(record.swap_ids.begin());
    record.swap_ids.push_back(create_random_id());
    return expected_version == 0 ? install_first_record(directory_, record)
                                 : install_next_record(directory_, current, record);
  });
}

void DirectoryStore::verify_storage() {
  access_directory([&] {
    const fs::path path = directory_ / fmt::format("check.{}.{}", get_host_name(), ::getpid());
    publish_file(path, "check");
    fs::remove(path);
  });
}

}  // namespace tidemark
