#include "restart/files/library_identities.h"

#include <link.h>
#include <sys/stat.h>

#include <map>
#include <string>

#include "restart/image/image_format.h"
#include "restart/log/cancellation.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// The kernel's device numbers have 32 bits.
constexpr dev_t kFirstUniqueDevice = dev_t{1} << 62;

// The inode, the size and the change time.
using FileVersion = std::tuple<ino_t, off_t, time_t, long>;

constinit AddressRange loader_code_range;
// The st_dev by which the loader knows each file. Never destroyed: exit handlers call dlopen() too.
constinit std::map<FileVersion, dev_t>* library_devices = nullptr;

FileVersion get_file_version(const struct stat& status) {
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

struct stat* find_library_status(const Call& call) {
  if ((call.number != SYS_fstat && call.number != SYS_newfstatat) ||
      !loader_code_range.contains(get_trapped_call_address())) {
    return nullptr;
  }
  auto* const status = static_cast<struct stat*>(call.get_segments().front().iov_base);
  return S_ISREG(status->st_mode) ? status : nullptr;
}

}  // namespace

void record_loaded_libraries() {
  library_devices = new std::map<FileVersion, dev_t>;
  for_each_line("/proc/self/maps", [](std::string_view line) {
    const AddressRange range{parse_integer(take_word(line, "-"), 16),
                             parse_integer(take_word(line), 16)};
    if (range.contains(_r_debug.r_brk)) loader_code_range = range;
    if (take_word(line)[2] != 'x') return;
    const std::string path(line.substr(std::min(line.find('/'), line.size())));
    struct stat status {};
    if (call_kernel(SYS_stat, path.c_str(), &status) == 0) {
      library_devices->emplace(get_file_version(status), status.st_dev);
    }
  });
}

void translate_library_identity(const Call& call) {
  struct stat* const status = find_library_status(call);
  if (status == nullptr) return;
  const auto entry = library_devices->find(get_file_version(*status));
  status->st_dev = entry != library_devices->end() ? entry->second
                                                   : kFirstUniqueDevice + library_devices->size();
}

void record_library_identity(const Call& call) {
  if (const struct stat* status = find_library_status(call)) {
    library_devices->emplace(get_file_version(*status), status->st_dev);
  }
}

}  // namespace tidemark
