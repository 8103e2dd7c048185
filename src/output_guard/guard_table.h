// A restart runs the rank's wrapper again, whose commands have had their effects already. Until the
// restore, a preloaded library keeps them from destroying the job's files; see interposers.cpp.
// This is the state that the wrapper's processes share. It must not need the C++ runtime library.
#pragma once

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <cstdint>
#include <cstring>
#include <span>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// Has the table's locator: its inode in decimal, directly followed by its absolute path.
inline constexpr const char* kGuardTableVariable = "TIDEMARK_GUARD_TABLE";
// Marks the process that fills the table and then executes its arguments. It has the words
// ReplaySettings::commit_count, ReplaySettings::log_size and the path of the library.
inline constexpr const char* kGuardStartVariable = "TIDEMARK_GUARD_START";

// The label of an image has this bit if the job's command is not the program itself.
inline constexpr uint64_t kWrappedLabelBit = uint64_t{1} << 63;

// The state of one of the rank's outputs before the wrapper has run again.
struct OutputSample {
  // GuardTable::get_key() of the path, or 0 if the file could not be read.
  uint64_t key = 0;
  uint64_t inode = 0;
  int64_t size = 0;
  std::array<char, 64> last_bytes{};
};

// A lock-free hash table in a memory file of the node, from keys to flags.
class GuardTable {
 public:
  enum Flag : uint64_t {
    // For canonical paths. The rank has written the file, or a file below the directory.
    output = 1,
    output_directory = 2,
    // This run of the wrapper has created the file.
    created = 4,
    // The wrapper takes the file for removed.
    hidden = 8,
    // The wrapper takes the file for a new or truncated one.
    replaced = 16,
    // The wrapper has really opened the output for writing.
    written = 32,
    // For get_program_key(): a process has executed the program, and that has loaded the library.
    started = 64,
    loaded = 128,
    // The wrapper opens the file, and the program inherits that descriptor. For get_pipe_key(): the
    // restored program or one of its filters writes to the pipe.
    inherited = 256,
    // The wrapper's calls on the path reach its shadow file.
    shadowed = 512,
    shadow_file = 1024,
    // The shadow file replaces the file only if a filter opens that with O_CREAT after the restore.
    deferred = 2048,
    // The file was kept although its difference from its shadow file may be an earlier wrapper's.
    stale = 4096,
    // The wrapper has opened it for reading in that state.
    read_while_stale = 8192,
  };
  static constexpr size_t kSlotCount = size_t{1} << 19;
  static constexpr size_t kMaxShadowCount = 4096;
  static constexpr size_t kMaxSampleCount = 4096;
  // A file of up to this size keeps its inode when the wrapper rewrites it.
  static constexpr long kMaxHeaderSize = 4096;
  // The indices of the words that follow the slots.
  enum WordIndex : size_t { active = kSlotCount, start_time, shadow_count, shadow_paths };
  static constexpr size_t kFileSize = shadow_paths * sizeof(uint64_t) + kMaxShadowCount * PATH_MAX +
                                      kMaxSampleCount * sizeof(OutputSample);

  static uint64_t get_key(const char* text, uint64_t number = 0) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    uint64_t hash = (number + 1) * kMultiplier;
    for (; *text != '\0'; ++text) {
      hash = (hash ^ hash >> 32 ^ static_cast<unsigned char>(*text)) * kMultiplier;
    }
    return (hash | 1ULL << 63) & ~kFlagMask;
  }
  // A file system has the flag `output` if the wrapper's earlier run has seen it too.
  static uint64_t get_device_key(dev_t device) { return get_key("", device); }
  static uint64_t get_pipe_inode_key(ino_t inode) { return get_key("/pipe/", inode); }
  static uint64_t get_pipe_key(int descriptor) {
    struct stat status {};
    call_kernel(SYS_fstat, descriptor, &status);
    return S_ISFIFO(status.st_mode) ? get_pipe_inode_key(status.st_ino)
                                    : get_key("/other/", descriptor);
  }
  static uint64_t get_program_key(int process_id, const char* path) {
    const char* separator = std::strrchr(path, '/');
    return get_key(separator == nullptr ? path : separator + 1, process_id);
  }

  // Returns false if `locator` is null, or names a table that the node has closed.
  bool map_file(const char* locator) {
    if (locator == nullptr) return false;
    ino_t inode = 0;
    for (; *locator >= '0' && *locator <= '9'; ++locator) inode = 10 * inode + (*locator - '0');
    struct stat status {};
    if (call_kernel(SYS_newfstatat, AT_FDCWD, locator, &status, 0) != 0 || status.st_ino != inode ||
        status.st_size != kFileSize) {
      return false;
    }
    const long descriptor = call_kernel(SYS_openat, AT_FDCWD, locator, O_RDWR | O_CLOEXEC);
    const long address =
        call_kernel(SYS_mmap, 0, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    call_kernel(SYS_close, descriptor);
    if (address >= 0) slots_ = reinterpret_cast<uint64_t*>(address);
    return address >= 0;
  }
  void unmap_file() {
    if (slots_ != nullptr) call_kernel(SYS_munmap, slots_, kFileSize);
    slots_ = nullptr;
  }

  bool is_active() const { return slots_ != nullptr && load_slot(active) != 0; }
  // The remaining functions require a mapped file.
  void set_active(bool is_active) {
    __atomic_store_n(&slots_[active], is_active ? 1 : 0, __ATOMIC_SEQ_CST);
  }

  // When the rank's first program started, in nanoseconds of CLOCK_REALTIME.
  uint64_t get_start_time() const { return load_slot(start_time); }
  void set_start_time(uint64_t time_ns) { slots_[start_time] = time_ns; }
  // The modification time that the node gives to a repeated wrapper's own files at the restore. Any
  // later write changes it. It has whole seconds, which each file system can store.
  timespec get_wrapper_timestamp() const {
    return {.tv_sec = static_cast<time_t>(get_start_time() / 1'000'000'000)};
  }
  bool has_wrapper_timestamp(const struct stat& status) const {
    return status.st_mtim.tv_sec == get_wrapper_timestamp().tv_sec && status.st_mtim.tv_nsec == 0;
  }

  // A shadow file has the path of its original and one more extension. Returns false if the list is
  // full. `path` is absolute, and shorter than PATH_MAX.
  bool add_shadow_path(const char* path) {
    const uint64_t index = __atomic_fetch_add(&slots_[shadow_count], 1, __ATOMIC_SEQ_CST);
    if (index >= kMaxShadowCount) return false;
    std::memcpy(get_path_buffer(index) + 1, path + 1, std::strlen(path));
    __atomic_store_n(get_path_buffer(index), '/', __ATOMIC_SEQ_CST);
    return true;
  }
  size_t get_shadow_count() const { return load_slot(shadow_count); }
  void for_each_shadow_path(const auto& visit_path) const {
    for (size_t index = 0; index < load_slot(shadow_count) && index < kMaxShadowCount; ++index) {
      const char* const path = get_path_buffer(index);
      if (__atomic_load_n(path, __ATOMIC_SEQ_CST) != '\0') visit_path(path);
    }
  }

  std::span<OutputSample> get_samples() const {
    return {reinterpret_cast<OutputSample*>(get_path_buffer(kMaxShadowCount)), kMaxSampleCount};
  }

  uint64_t get_flags(uint64_t key) { return update_flags(key, 0); }
  // Returns the previous flags. A full table ignores new keys.
  uint64_t update_flags(uint64_t key, uint64_t added_flags, uint64_t removed_flags = 0) {
    for (size_t probe_count = 0; probe_count < kMaxProbeCount; ++probe_count) {
      const size_t index = ((key >> 40) + probe_count) % kSlotCount;
      uint64_t slot = load_slot(index);
      if (slot == 0 && added_flags == 0) return 0;
      while (slot == 0 || (slot & ~kFlagMask) == key) {
        if (__atomic_compare_exchange_n(&slots_[index], &slot,
                                        (slot & ~removed_flags) | key | added_flags, false,
                                        __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {
          return slot & kFlagMask;
        }
      }
    }
    return 0;
  }

  void mark_own_program_loaded() {
    const auto* path = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));
    update_flags(get_program_key(get_real_process_id(), path), loaded);
  }
  // Such a program is static or setuid, or has another LD_PRELOAD.
  bool has_unguarded_program() const {
    for (size_t index = 0; index < kSlotCount; ++index) {
      if ((load_slot(index) & (started | loaded)) == started) return true;
    }
    return false;
  }

 private:
  static constexpr uint64_t kFlagMask = 0x3fff;
  static constexpr size_t kMaxProbeCount = 4096;

  uint64_t load_slot(size_t index) const {
    return __atomic_load_n(&slots_[index], __ATOMIC_SEQ_CST);
  }

  char* get_path_buffer(size_t index) const {
    return reinterpret_cast<char*>(&slots_[shadow_paths]) + index * PATH_MAX;
  }

  uint64_t* slots_ = nullptr;
};

}  // namespace tidemark
