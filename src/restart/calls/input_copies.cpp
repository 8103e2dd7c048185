#include "restart/calls/input_copies.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_repair.h"
#include "restart/calls/local_file_table.h"
#include "restart/calls/unlogged_outputs.h"

namespace tidemark {
namespace {

// These bound the time of hashing, and the size of `hashed_inputs`.
constexpr int64_t kMaxTotalHashedSize = int64_t{1} << 30;
constexpr int64_t kMinCountedSize = int64_t{64} << 10;

struct HashedInput {
  int64_t size = 0;
  int64_t change_time_ns = 0;
  uint64_t contents_hash = 0;
};

// By device, inode number and birth time.
using HashedInputs = std::map<std::tuple<dev_t, ino_t, int64_t>, HashedInput>;

// Never destroyed: exit handlers make system calls too.
constinit HashedInputs* hashed_inputs = nullptr;
constinit int64_t total_hashed_size = 0;

// Returns 0 for a file that has changed since the first call, which is no constant input.
uint64_t get_input_hash(const FileLocation& location, const struct stat& status) {
  if (hashed_inputs == nullptr) hashed_inputs = new HashedInputs;
  const HashedInputs::key_type key{status.st_dev, status.st_ino, location.birth_time_ns};
  if (!hashed_inputs->contains(key)) {
    const int64_t counted_size = std::max(status.st_size, kMinCountedSize);
    if (counted_size > kMaxTotalHashedSize - total_hashed_size) return 0;
    total_hashed_size += counted_size;
    (*hashed_inputs)[key] = {status.st_size, get_change_time_ns(status),
                             hash_file_contents(location.path).value_or(0)};
  }
  const HashedInput& input = (*hashed_inputs)[key];
  const bool is_unchanged =
      input.size == status.st_size && input.change_time_ns == get_change_time_ns(status);
  return is_unchanged ? input.contents_hash : 0;
}

}  // namespace

void add_input_hash(int descriptor, FileLocation& location, bool is_recorded) {
  if (location.host_id == 0 || location.is_unchanged_input || location.size == 0 ||
      !is_readable(descriptor) || !can_access_local_files() || is_input_copy_changed(descriptor)) {
    return;
  }
  const struct stat status = get_descriptor_status(descriptor).status;
  std::optional<LocalFile> file = find_local_file(location.path);
  const bool is_own_file = file && file->state == LocalFileState::changed;
  if (status.st_nlink == 0 || (is_own_file && (!file->has_unlogged_change || file->is_lost()))) {
    return;
  }
  location.contents_hash = get_input_hash(location, status);
  // lost_files.h needs the hash of a file that the rank's subprocess has copied.
  if (is_own_file && !file->contents_hash && location.contents_hash != 0 &&
      get_change_time_ns(file->status) == get_change_time_ns(status)) {
    file->contents_hash = location.contents_hash;
    store_local_file(location.path, *file, is_recorded);
  }
}

void check_input_copy_write(int descriptor) {
  if (!is_application_descriptor(descriptor)) return;
  const DescriptorState& state = get_descriptor_state(descriptor);
  if (state.copy_modification_time_ns != 0 &&
      get_identity(get_descriptor_status(descriptor).status) == state.identity) {
    fail_replay(FixedMessage("the open file {} is on a local file system of the failed host",
                             get_descriptor_path(descriptor).get_text()));
  }
}

bool is_input_copy_changed(int descriptor) {
  const DescriptorState& state = get_descriptor_state(descriptor);
  if (state.copy_modification_time_ns == 0) return false;
  const struct stat status = get_descriptor_status(descriptor).status;
  // Another thread may have closed the copy.
  return get_identity(status) == state.identity &&
         get_modification_time_ns(status) != state.copy_modification_time_ns;
}

}  // namespace tidemark
