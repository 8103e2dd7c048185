#include "restart/descriptors/descriptor_table.h"

#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>

#include "common/file_systems.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr unsigned kMemoryDeviceMajor = 1;

constinit std::array<FileIdentity, 3> stream_identities;
constinit std::array<DescriptorState, kFirstLibraryDescriptor> descriptor_states;
constinit std::array<std::atomic<bool>, kFirstLibraryDescriptor> used_descriptors{};

}  // namespace

std::vector<int> list_application_descriptors() {
  std::vector<int> descriptors;
  for_each_numeric_entry("/proc/self/fd",
                         [&](int descriptor) { descriptors.push_back(descriptor); });
  std::erase_if(descriptors, [](int descriptor) {
    return !is_application_descriptor(descriptor) ||
           call_kernel(SYS_fcntl, descriptor, F_GETFD) < 0;
  });
  return descriptors;
}

void identify_standard_streams() {
  stream_identities = {};
  std::array<FileIdentity, 3> identities;
  for (int stream = 0; stream < 3; ++stream) {
    const DescriptorStatus descriptor = get_descriptor_status(stream);
    if (descriptor.kind == DescriptorKind::other) {
      identities[stream] = get_identity(descriptor.status);
    }
  }
  stream_identities = identities;
}

DescriptorStatus get_descriptor_status(int descriptor) {
  DescriptorStatus result;
  if (call_kernel(SYS_fstat, descriptor, &result.status) != 0) return result;
  const mode_t mode = result.status.st_mode;
  const FileIdentity identity = get_identity(result.status);
  // Several streams may be one terminal or pipe.
  const bool is_original = descriptor < 3 && stream_identities[descriptor] == identity;
  const auto stream = std::ranges::find(stream_identities, identity) - stream_identities.begin();
  if (S_ISREG(mode) || S_ISDIR(mode)) {
    result.kind = DescriptorKind::file;
  } else if (S_ISCHR(mode) && major(result.status.st_rdev) == kMemoryDeviceMajor) {
    result.kind = DescriptorKind::device;
  } else if (stream < 3) {
    result.kind = DescriptorKind::stream;
    result.stream = is_original ? descriptor : static_cast<int>(stream);
  } else {
    result.kind = DescriptorKind::other;
  }
  return result;
}

FixedMessage get_descriptor_path(int descriptor) {
  std::array<char, sizeof(FixedMessage)> path{};
  call_kernel(SYS_readlink, FixedMessage("/proc/self/fd/{}", descriptor).get_text(), path.data(),
              path.size() - 1);
  return FixedMessage("{}", path.data());
}

bool is_on_host_local_file_system(int descriptor) {
  struct statfs status {};
  call_kernel(SYS_fstatfs, descriptor, &status);
  return is_host_local_file_system(status.f_type);
}

bool is_unlinked_nfs_path(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.size() > 4 && name.starts_with(".nfs") &&
         name.find_first_not_of("0123456789abcdef", 4) == std::string_view::npos;
}

void for_each_open_link(const char* target,
                        const std::function<void(int, const FixedMessage&)>& visit) {
  for_each_numeric_entry("/proc", [&](int process_id) {
    if (process_id <= 0 || process_id == get_real_process_id()) return;
    for_each_numeric_entry(FixedMessage("/proc/{}/fd", process_id).get_text(), [&](int descriptor) {
      const FixedMessage link("/proc/{}/fd/{}", process_id, descriptor);
      std::array<char, sizeof(FixedMessage)> text{};
      call_kernel(SYS_readlink, link.get_text(), text.data(), text.size() - 1);
      if (std::strcmp(text.data(), target) == 0) visit(process_id, link);
    });
  });
}

bool is_writable_link(const FixedMessage& link) {
  struct stat status {};
  return call_kernel(SYS_lstat, link.get_text(), &status) == 0 && (status.st_mode & S_IWUSR) != 0;
}

DescriptorState& get_descriptor_state(int descriptor) { return descriptor_states[descriptor]; }

DescriptorState& track_descriptor(int descriptor) {
  DescriptorState& state = descriptor_states[descriptor];
  const DescriptorState previous_state = std::exchange(state, {});
  struct stat status {};
  if (call_kernel(SYS_fstat, descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return state;
  state.identity = get_identity(status);
  if (state.identity == previous_state.identity) {
    state.sync_error = previous_state.sync_error;
    state.program_identity = previous_state.program_identity;
    state.copy_state = previous_state.copy_state;
  }
  state.is_host_local = is_on_host_local_file_system(descriptor);
  state.was_reachable =
      state.identity == previous_state.identity
          ? previous_state.was_reachable
          : status.st_nlink != 0 &&
                (state.is_host_local ||
                 !is_unlinked_nfs_path(get_descriptor_path(descriptor).get_text()));
  return state;
}

bool sync_descriptor(int descriptor) {
  DescriptorState& state = descriptor_states[descriptor];
  if (!std::exchange(state.is_dirty, false) || state.is_host_local) return true;
  const long result = call_kernel(SYS_fdatasync, descriptor);
  // EINVAL means that the file system has nothing to sync.
  if (result >= 0 || result == -EINVAL) return true;
  state.sync_error = static_cast<int>(-result);
  for (DescriptorState& other_state : descriptor_states) {
    if (other_state.identity != FileIdentity{} && other_state.identity == state.identity)
      other_state.sync_error = static_cast<int>(-result);
  }
  return false;
}

void mark_descriptor_used(int descriptor) {
  if (is_application_descriptor(descriptor)) used_descriptors[descriptor] = true;
}

bool is_descriptor_used(int descriptor) { return used_descriptors[descriptor]; }

}  // namespace tidemark
