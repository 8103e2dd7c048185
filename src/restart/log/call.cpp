#include "restart/log/call.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <climits>
#include <cstdio>
#include <cstring>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "restart/log/cancellation.h"
#include "restart/log/executable_link.h"

namespace tidemark {
namespace {

// The kernel's struct termios and struct termios2, which differ from the C library's.
constexpr int16_t kTerminalSettingsSize = 36;
constexpr int16_t kTerminalSettings2Size = 44;
constexpr uint32_t kGetTerminalSettings2 = 0x802c542a;

}  // namespace

Call::Call(const CallDescription& description, const SystemCallArguments& arguments)
    : CallDescription(description), arguments(arguments) {
  if (effect == Effect::open && path_index != kNoArgument) refine_open();
  if (number == SYS_preadv2 || number == SYS_pwritev2) refine_vector_transfer();
  if (number == SYS_fcntl) refine_fcntl();
  if (number == SYS_ioctl) refine_ioctl();
  // The exchange of two paths leaves no trace of whether it has happened.
  if (number == SYS_renameat2 && (arguments[4] & RENAME_EXCHANGE) != 0) {
    treatment = Treatment::unreplayable;
  }
  if (buffer_index == kNoArgument || arguments[buffer_index] == 0) return;
  buffer_ = {reinterpret_cast<void*>(arguments[buffer_index]),
             static_cast<size_t>(buffer_size < 0 ? arguments[buffer_index + 1] : buffer_size)};
}

void Call::refine_open() {
  if (number == SYS_open) arguments = {AT_FDCWD, arguments[0], arguments[1], arguments[2]};
  if (number == SYS_creat) {
    arguments = {AT_FDCWD, arguments[0], O_WRONLY | O_CREAT | O_TRUNC, arguments[1]};
  }
  static_cast<CallDescription&>(*this) = *find_call_description(SYS_openat);
  if ((get_open_flags() & (O_CREAT | O_TRUNC)) != 0) treatment = Treatment::output;
}

// Without flags, these calls equal older ones. The offset -1 means that of the descriptor.
void Call::refine_vector_transfer() {
  if (static_cast<int>(arguments[5]) != 0) return;
  const bool has_own_offset = arguments[3] != -1;
  static_cast<CallDescription&>(*this) =
      *find_call_description(number == SYS_preadv2 ? (has_own_offset ? SYS_preadv : SYS_readv)
                                                   : (has_own_offset ? SYS_pwritev : SYS_writev));
}

void Call::refine_fcntl() {
  switch (static_cast<int>(arguments[1])) {
    case F_GETFD:
    case F_GETFL:
    case F_GETPIPE_SZ:
      break;
    case F_SETFD:
    case F_SETFL:
      effect = Effect::set_attribute;
      break;
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      effect = Effect::duplicate;
      break;
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      effect = Effect::lock;
      break;
    case F_GETLK:
    case F_OFD_GETLK:
      buffer_index = 2;
      buffer_size = sizeof(struct flock);
      break;
    default:
      treatment = Treatment::unreplayable;
  }
}

void Call::refine_ioctl() {
  buffer_index = 2;
  switch (static_cast<uint32_t>(arguments[1])) {
    case TCGETS:
      buffer_size = kTerminalSettingsSize;
      break;
    case kGetTerminalSettings2:
      buffer_size = kTerminalSettings2Size;
      break;
    case TIOCGWINSZ:
      buffer_size = sizeof(winsize);
      break;
    case FIONREAD:
    case TIOCGPGRP:
      buffer_size = sizeof(int);
      break;
    case FIOCLEX:
    case FIONCLEX:
    case FIONBIO:
      effect = Effect::set_attribute;
      break;
    default:
      treatment = Treatment::unreplayable;
  }
}

long Call::execute_call() const {
  if (path_index != kNoArgument) {
    if (const auto result = execute_on_executable_link(number, arguments, path_index))
      return *result;
  }
  return invoke_cancellable_call(number, arguments);
}

const char* Call::get_path() const {
  if (path_index == kNoArgument || arguments[path_index] == 0) return "";
  return reinterpret_cast<const char*>(arguments[path_index]);
}

int Call::get_directory() const {
  const bool has_directory = path_index > 0 && number != SYS_link && number != SYS_symlink;
  return has_directory ? static_cast<int>(arguments[path_index - 1]) : AT_FDCWD;
}

std::span<const iovec> Call::get_segments() const {
  if (buffer_size != kVectorSizeInNextArgument) return {&buffer_, 1};
  // The kernel refuses a longer vector.
  if (buffer_.iov_len > IOV_MAX) return {};
  return {static_cast<const iovec*>(buffer_.iov_base), buffer_.iov_len};
}

size_t Call::get_buffer_size() const {
  size_t size = 0;
  for (const iovec& segment : get_segments()) size += segment.iov_len;
  return size;
}

size_t Call::get_result_size(long result) const {
  if (result < 0 || effect == Effect::write || buffer_.iov_base == nullptr) return 0;
  return buffer_size < 0 ? result : buffer_size;
}

uint64_t Call::compute_checksum() const {
  uint64_t checksum = XXH3_64bits_withSeed(get_path(), std::strlen(get_path()), get_descriptor());
  const auto add_value = [&](long value) {
    checksum = XXH3_64bits_withSeed(&value, sizeof value, checksum);
  };
  if (effect == Effect::write) {
    for_each_segment(get_segments(), SIZE_MAX, [&](const std::byte* data, size_t size) {
      checksum = XXH3_64bits_withSeed(data, size, checksum);
    });
  } else {
    // Equal sizes guarantee that the recorded result fits.
    for (const iovec& segment : get_segments()) add_value(static_cast<long>(segment.iov_len));
  }
  switch (number) {
    case SYS_pread64:
    case SYS_preadv:
    case SYS_pwrite64:
    case SYS_pwritev:
      add_value(arguments[3]);
      break;
    case SYS_lseek:
    case SYS_ftruncate:
    case SYS_truncate:
      add_value(arguments[1]);
      break;
    case SYS_fcntl:
    case SYS_ioctl:
    case SYS_flock:
    case SYS_dup2:
    case SYS_dup3:
      add_value(static_cast<int>(arguments[1]));
      break;
    case SYS_openat:
      add_value(get_open_flags());
      break;
    default:
      break;
  }
  return checksum;
}

}  // namespace tidemark
