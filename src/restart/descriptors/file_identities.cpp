#include "restart/descriptors/file_identities.h"

#include <algorithm>

#include "restart/descriptors/file_location.h"

namespace tidemark {
namespace {

constexpr ino_t kInodeIncrement = ino_t{1} << 52;

// They stay reserved after close(), because a file that avoids one must keep its own identity.
// The newest entry replaces the oldest.
constinit std::array<FileIdentity, 4096> reserved_identities;
constinit std::atomic<size_t> reservation_count = 0;
constinit std::atomic<bool> has_new_assignment = false;

struct CopyIdentity {
  FileIdentity kernel_identity;
  FileIdentity program_identity;
};

// An entry may outlast its file. Each identity is in at most one, and a free entry is zero.
constinit std::array<CopyIdentity, kFirstLibraryDescriptor> copy_identities;
constinit std::atomic<size_t> copy_count = 0;

std::span<CopyIdentity> get_copy_identities() {
  return std::span(copy_identities).first(copy_count);
}

bool is_reserved(FileIdentity identity) {
  const size_t count = std::min(reservation_count.load(), reserved_identities.size());
  return std::ranges::count(std::span(reserved_identities).first(count), identity) != 0;
}

}  // namespace

FileIdentity translate_identity(FileIdentity identity) {
  const bool has_assignment = has_new_assignment || reservation_count != 0;
  for (int descriptor = 0; has_assignment && descriptor < kFirstLibraryDescriptor; ++descriptor) {
    const DescriptorState& state = get_descriptor_state(descriptor);
    if (state.identity == identity && state.program_identity != FileIdentity{})
      return state.program_identity;
  }
  for (const CopyIdentity& copy : get_copy_identities()) {
    if (copy.kernel_identity == identity) return copy.program_identity;
  }
  identity.device = translate_device_number(identity.device);
  while (is_reserved(identity) ||
         (identity != FileIdentity{} && std::ranges::count(get_copy_identities(), identity,
                                                           &CopyIdentity::program_identity) != 0))
    identity.inode += kInodeIncrement;
  return identity;
}

void assign_program_identity(int descriptor, FileIdentity identity) {
  DescriptorState& state = get_descriptor_state(descriptor);
  // The file of such an entry has been removed, because its inode number was reused.
  for (CopyIdentity& copy : get_copy_identities()) {
    if ((copy.program_identity == identity) != (copy.kernel_identity == state.identity)) copy = {};
  }
  state.program_identity = identity;
  has_new_assignment = true;
}

void assign_copy_identity(int descriptor, FileIdentity identity) {
  assign_program_identity(descriptor, identity);
  const std::span<CopyIdentity> copies = get_copy_identities();
  if (std::ranges::count(copies, identity, &CopyIdentity::program_identity) != 0) return;
  const size_t index =
      std::ranges::find(copies, FileIdentity{}, &CopyIdentity::program_identity) - copies.begin();
  if (index == copy_identities.size()) return;
  copy_identities[index] = {get_descriptor_state(descriptor).identity, identity};
  if (index == copies.size()) ++copy_count;
}

void clear_copy_identities() { copy_count = 0; }

void reserve_assigned_identities() {
  if (!has_new_assignment) return;
  for (const int descriptor : list_application_descriptors()) {
    const FileIdentity identity = get_descriptor_state(descriptor).program_identity;
    if (identity == FileIdentity{} || is_reserved(identity)) continue;
    reserved_identities[reservation_count % reserved_identities.size()] = identity;
    ++reservation_count;
  }
  has_new_assignment = false;
}

}  // namespace tidemark
