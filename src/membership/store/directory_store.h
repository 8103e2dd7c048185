#pragma once

#include <filesystem>

#include "common/posix.h"
#include "membership/store/membership_store.h"

namespace tidemark {

// A register in a local or shared (NFS) directory. Any number of processes may use it at once. It
// takes no lock, so a paused process delays no other, and it keeps one value besides those of
// swaps in progress.
class DirectoryStore final : public MembershipStore {
 public:
  // `directory` belongs to this job alone. If it does not exist, it is created with mode 0700.
  // Throws std::system_error, also if another user owns it or can write to it.
  explicit DirectoryStore(const std::filesystem::path& directory);

  std::optional<StoredValue> read_value() override;
  [[nodiscard]] bool compare_and_swap(uint64_t expected_version, const std::string& value) override;
  void verify_storage() override;
  uint64_t get_identity() const override { return identity_; }

 private:
  // Calls `function`, and converts its errors to StoreUnavailable with `path_` in the message.
  template <class Function>
  auto access_directory(const Function& function);
  void open_directory();

  std::filesystem::path path_;
  // Whoever can write to a parent of `path_` can replace the directory, so all accesses use
  // `directory_`, the path of this descriptor. It is replaced only if its mount has failed.
  FileDescriptor descriptor_;
  std::filesystem::path directory_;
  uint64_t identity_ = 0;
};

}  // namespace tidemark
