#pragma once

#include <atomic>
#include <filesystem>
#include <future>

#include "common/posix.h"
#include "membership/store/membership_store.h"

namespace tidemark {

// A register for the processes of one host, in one file that each keeps open. Its blocks are
// allocated at the start, so it works after the file system has filled up or the file has been
// deleted. A process that is paused during a swap occupies one slot, and delays no other.
class LocalStore final : public MembershipStore {
 public:
  // All users of a file pass the same values.
  struct Capacity {
    size_t max_value_size = 0;
    // One slot holds the value, and each swap in progress needs another. From 2 to 256.
    size_t slot_count = 0;
  };

  // Opens the file at `path`, or one that another process uses and whose path ends or ended in the
  // same two names, or creates it. The parent of `path` is a private directory. Throws
  // std::system_error.
  LocalStore(const std::filesystem::path& path, Capacity capacity);

  std::optional<StoredValue> read_value() override;
  [[nodiscard]] bool compare_and_swap(uint64_t expected_version, const std::string& value) override;
  void verify_storage() override;

 private:
  size_t get_slot_offset(size_t slot_index) const;
  std::atomic_ref<uint64_t> get_head() const;
  void read_range(size_t offset, void* data, size_t size) const;
  void write_range(size_t offset, const void* data, size_t size) const;
  void check_transfer(ssize_t result, size_t expected_size) const;

  const std::filesystem::path path_;
  const Capacity capacity_;
  const FileDescriptor file_;
  const Mapping head_mapping_;
  // Valid while the write of an earlier verify_storage() is pending.
  std::future<void> write_check_;
};

}  // namespace tidemark
