#pragma once

#include <filesystem>
#include <optional>

#include "common/locked_directory.h"
#include "common/subprocess.h"
#include "etcd/client/crypto.h"

namespace tidemark::etcd {

// A private directory that is removed however the node ends: by the destructor; after SIGKILL, by
// a reaper process outside the node's process group; and if that is killed too, by the next
// DataDirectory in the same parent.
class DataDirectory {
 public:
  // Throws std::exception.
  explicit DataDirectory(const std::filesystem::path& parent,
                         const std::string& name = create_nonce());

  const std::filesystem::path& get_path() const { return directory_->get_path(); }
  // The reaper waits until every process that holds this descriptor has ended.
  int get_user_descriptor() const { return pipe_input_.get(); }

 private:
  FileDescriptor pipe_input_;
  std::optional<Subprocess> reaper_;
  std::optional<LockedDirectory> directory_;
};

// The path of a DataDirectory is this prefix, followed by its name.
std::string get_data_directory_prefix(const std::filesystem::path& parent);

// Throws std::exception unless a member could keep its data under `parent`.
void check_free_space(const std::filesystem::path& parent);

}  // namespace tidemark::etcd
