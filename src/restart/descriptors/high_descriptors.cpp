#include "restart/descriptors/high_descriptors.h"

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/interface.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// By descriptor, from kFirstLibraryDescriptor. The identity shows whether the library has reused a
// number, because close() is not trapped. All descriptors beyond this table count as the program's.
constinit std::array<FileIdentity, 4096> program_identities;
constinit bool has_exceeded_table = false;

void track_high_descriptor(long descriptor) {
  const long index = descriptor - kFirstLibraryDescriptor;
  if (index < 0) return;
  if (index < std::ssize(program_identities)) {
    program_identities[index] =
        get_identity(get_descriptor_status(static_cast<int>(descriptor)).status);
  } else {
    has_exceeded_table = true;
  }
  disable_replay(
      FixedMessage("the program has a descriptor above {}", kFirstLibraryDescriptor - 1));
}

bool is_high_descriptor(int descriptor) {
  const int index = descriptor - kFirstLibraryDescriptor;
  if (index < 0) return false;
  if (index >= std::ssize(program_identities)) return has_exceeded_table;
  return program_identities[index] != FileIdentity{} &&
         program_identities[index] == get_identity(get_descriptor_status(descriptor).status);
}

}  // namespace

void track_initial_high_descriptors(const std::string& channel_descriptors) {
  const std::string channel_list = fmt::format(",{},", channel_descriptors);
  for_each_numeric_entry("/proc/self/fd", [&](int descriptor) {
    if (channel_list.find(fmt::format(",{},", descriptor)) == std::string::npos)
      track_high_descriptor(descriptor);
  });
}

void track_high_descriptors(const Call& call, long result) {
  switch (call.number) {
    case SYS_pipe:
    case SYS_pipe2:
    case SYS_socketpair: {
      const auto* pair =
          reinterpret_cast<int*>(call.arguments[call.number == SYS_socketpair ? 3 : 0]);
      track_high_descriptor(pair[0]);
      return track_high_descriptor(pair[1]);
    }
    case SYS_accept:
    case SYS_accept4:
    case SYS_memfd_create:
    case SYS_signalfd4:
      return track_high_descriptor(result);
    default:
      if (call.effect == Effect::open || call.effect == Effect::duplicate)
        track_high_descriptor(result);
  }
}

std::optional<std::string> find_high_descriptor() {
  std::optional<std::string> reason;
  for_each_numeric_entry("/proc/self/fd", [&](int descriptor) {
    if (reason || !is_high_descriptor(descriptor)) return;
    reason =
        fmt::format("the program has a descriptor above {}: {} ({})", kFirstLibraryDescriptor - 1,
                    descriptor, get_descriptor_path(descriptor).get_text());
  });
  return reason;
}

}  // namespace tidemark
