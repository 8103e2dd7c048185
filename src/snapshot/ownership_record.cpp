#include "snapshot/ownership_record.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cinttypes>
#include <csignal>
#include <random>
#include <thread>

#include "common/files.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr int kRenewalsPerLease = 4;
constexpr std::chrono::seconds kRemovalTimeout{2};

std::string format_name(const RecordName& name) {
  return fmt::format("{:x}-{:x}-{}-{:x}", name.job_id, name.lock_scope, name.lease_length_ms,
                     name.renewal_number);
}

bool is_missing_error(int error) { return error == ENOENT || error == ESTALE; }

FileDescriptor open_directory(const fs::path& path) {
  return FileDescriptor(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

// The state of the thread of an OwnershipRecord.
struct Renewer {
  void renew_until_released(const std::future<void>& release_request);
  // Returns 0 or an error number.
  int rename_file(const FileDescriptor& parent) const;
  // Returns false if the record has disappeared.
  bool renew_lease();
  void set_deadline(BootClock::time_point deadline) const {
    lease->deadline = deadline;
    if (handlers.on_deadline_change) handlers.on_deadline_change();
  }

  fs::path path;
  // It follows a directory that is moved, whereas `path` survives a new mount.
  FileDescriptor directory;
  RecordName name;
  OwnershipRecord::Handlers handlers;
  std::shared_ptr<RecordLease> lease;
  bool has_reported_error = false;
};

int Renewer::rename_file(const FileDescriptor& parent) const {
  RecordName next_name = name;
  ++next_name.renewal_number;
  const std::string target = format_name(next_name);
  if (::renameat(parent.get(), format_name(name).c_str(), parent.get(), target.c_str()) == 0)
    return 0;
  return errno;
}

bool Renewer::renew_lease() {
  const BootClock::time_point start_time = BootClock::now();
  int error = rename_file(directory);
  if (error != 0) {
    if (FileDescriptor reopened = open_directory(path); reopened.get() >= 0) {
      directory = std::move(reopened);
      error = rename_file(directory);
    }
  }
  RecordName next_name = name;
  ++next_name.renewal_number;
  struct stat status {};
  if (error == 0) {
    name = next_name;
    set_deadline(start_time + std::chrono::milliseconds(name.lease_length_ms));
  } else if (::fstatat(directory.get(), format_name(next_name).c_str(), &status, 0) == 0) {
    // NFS has lost the reply to this rename or to an earlier one, whose time is unknown.
    name = next_name;
  } else if (is_missing_error(error)) {
    return false;
  } else if (!std::exchange(has_reported_error, true)) {
    spdlog::warn("renewing {}: {}", path.string(), std::generic_category().message(error));
  }
  return true;
}

void Renewer::renew_until_released(const std::future<void>& release_request) {
  const std::chrono::milliseconds interval(name.lease_length_ms / kRenewalsPerLease);
  while (release_request.wait_for(interval) == std::future_status::timeout) {
    if (renew_lease()) continue;
    if (BootClock::now() >= lease->deadline.load() || handlers.has_successor()) {
      lease->is_superseded = true;
    } else {
      set_deadline(BootClock::time_point::max());
      lease->is_deleted = true;
    }
    return;
  }
  ::unlinkat(directory.get(), format_name(name).c_str(), 0);
  ::rmdir(path.c_str());
}

}  // namespace

std::optional<RecordName> read_record_name(const fs::path& path) {
  revalidate_directory(path);
  std::error_code error;
  const fs::directory_iterator entry(path, error);
  if (is_missing_error(error.value())) return std::nullopt;
  if (error) throw std::system_error(error, path.string());
  RecordName name;
  if (entry == fs::directory_iterator()) {
    // It succeeds only if the record is abandoned or incomplete.
    if (::rmdir(path.c_str()) == 0) return std::nullopt;
    return name;
  }
  // NOLINTNEXTLINE(cert-err34-c): only this user writes the record.
  if (std::sscanf(entry->path().filename().c_str(), "%" SCNx64 "-%" SCNx64 "-%" SCNu64 "-%" SCNx64,
                  &name.job_id, &name.lock_scope, &name.lease_length_ms,
                  &name.renewal_number) != 4) {
    throw std::runtime_error(entry->path().string() + " is not an ownership record; remove it");
  }
  return name;
}

bool try_remove_record(const fs::path& path, const RecordName& name) {
  if (::unlink((path / format_name(name)).c_str()) != 0) {
    if (!is_missing_error(errno)) check_system_call(-1, "removing " + path.string());
    return false;
  }
  ::rmdir(path.c_str());
  return true;
}

std::unique_ptr<OwnershipRecord> OwnershipRecord::try_create(const fs::path& path, RecordName name,
                                                             Handlers handlers) {
  std::random_device device;
  name.renewal_number = std::uniform_int_distribution<uint64_t>()(device);
  const BootClock::time_point start_time = BootClock::now();
  // A directory replaces only an empty one, so the record appears atomically with its file.
  const fs::path temporary_path = fmt::format("{}.{:x}", path.string(), name.renewal_number);
  check_system_call(::mkdir(temporary_path.c_str(), 0700), temporary_path);
  const bool is_created = FileDescriptor(::open((temporary_path / format_name(name)).c_str(),
                                                O_WRONLY | O_CREAT | O_CLOEXEC, 0600))
                                  .get() >= 0 &&
                          ::rename(temporary_path.c_str(), path.c_str()) == 0;
  if (!is_created) {
    const int error = errno;
    std::error_code ignored_error;
    fs::remove_all(temporary_path, ignored_error);
    if (error == ENOTEMPTY || error == EEXIST || is_missing_error(error)) return nullptr;
    throw std::system_error(error, std::generic_category(), "creating " + path.string());
  }
  auto record = std::make_unique<OwnershipRecord>();
  record->lease_->deadline = start_time + std::chrono::milliseconds(name.lease_length_ms);
  std::packaged_task<void()> renew_record(
      [renewer = Renewer{path, open_directory(path), name, std::move(handlers), record->lease_},
       release_request = record->release_request_.get_future()]() mutable {
        sigset_t signals;
        ::sigfillset(&signals);
        ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
        renewer.renew_until_released(release_request);
      });
  record->completion_ = renew_record.get_future();
  std::thread(std::move(renew_record)).detach();
  return record;
}

OwnershipRecord::~OwnershipRecord() {
  release_request_.set_value();
  if (completion_.valid()) completion_.wait_for(kRemovalTimeout);
}

}  // namespace tidemark
