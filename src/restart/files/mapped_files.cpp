#include "restart/files/mapped_files.h"

#include <fcntl.h>
#include <sys/mman.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/last_write.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/files/host_paths.h"
#include "restart/files/logged_contents.h"
#include "restart/files/saved_mappings.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/image/image_format.h"
#include "restart/log/attachment.h"
#include "restart/log/expected_record.h"
#include "restart/log/hints.h"
#include "restart/log/strict_mode.h"
#include "restart/log/write_run.h"

namespace tidemark {
namespace {

// A replay keeps logged contents in memory. Beyond this size per checkpoint, a library that is
// older than the program has only a hash.
constexpr int64_t kMaxInstalledLibrarySize = int64_t{16} << 20;
constexpr int64_t kHashedChunkSize = int64_t{1} << 20;

// The attachment of the record that precedes the mapping of a file.
struct MappedFile {
  std::string path;
  // Or other data of the C library. A checkpoint takes these for constant too.
  bool is_library = false;
  bool is_read_only = false;
  // For a library: the preceding one's records have the contents.
  bool is_part_of_last_library = false;
  uint64_t contents_record_size = 0;
  // For a library whose contents the log does not have.
  std::optional<uint64_t> contents_hash;

  TIDEMARK_FIELDS(path, is_library, is_read_only, is_part_of_last_library, contents_record_size,
                  contents_hash)
};

// The dynamic loader maps a whole library, and then each segment over that.
struct LoggedLibrary {
  int descriptor = -1;
  FileIdentity identity;
  int64_t begin = 0;
  int64_t end = 0;
};

constinit LoggedLibrary last_logged_library;
constinit int64_t installed_library_size = 0;
// Null if that library has a hash. Never destroyed: exit handlers make system calls too.
constinit ContentsRecords* last_replayed_library = nullptr;
// Of the libraries that were logged since the last one that has waited for the backup.
constinit size_t unreplicated_size = 0;

// A mapping shows the rest of its last page too.
int64_t get_end_offset(int64_t offset, size_t size) {
  return offset + static_cast<int64_t>((size + kImagePageSize - 1) & ~(kImagePageSize - 1));
}

uint64_t compute_checksum(const Call& call) { return call.arguments[1] ^ call.arguments[5] << 20; }

std::optional<uint64_t> hash_mapped_range(const Call& call) {
  return hash_file_range(static_cast<int>(call.arguments[4]), call.arguments[5],
                         get_end_offset(call.arguments[5], call.arguments[1]));
}

int create_memory_file(const char* name, const std::string& path, const ContentsRecords& records,
                       int64_t offset, size_t size) {
  const auto file = static_cast<int>(call_kernel(SYS_memfd_create, name, MFD_CLOEXEC));
  const long result =
      file < 0 ? file : write_logged_contents(file, records, offset, get_end_offset(offset, size));
  if (result == 0) return file;
  fail_replay(FixedMessage("the mapped file {} cannot be restored on this host: {}", path,
                           std::strerror(static_cast<int>(-result))));
}

// Returns whether the backup must take the records before the program continues.
bool log_library(const Call& call, MappedFile& file) {
  const auto descriptor = static_cast<int>(call.arguments[4]);
  const struct stat status = get_descriptor_status(descriptor).status;
  const int64_t begin = call.arguments[5];
  const int64_t end = std::min(get_end_offset(begin, call.arguments[1]), status.st_size);
  LoggedLibrary& last = last_logged_library;
  file.is_part_of_last_library =
      (call.arguments[3] & MAP_FIXED) != 0 && last.descriptor == descriptor &&
      last.identity == get_identity(status) && last.begin <= begin && end <= last.end;
  if (file.is_part_of_last_library) return false;
  last = {descriptor, get_identity(status), begin, end};
  if (locate_file(descriptor).is_unchanged_input) {
    if (installed_library_size + (end - begin) > kMaxInstalledLibrarySize) {
      file.contents_hash = hash_mapped_range(call);
      if (file.contents_hash) return false;
    }
    installed_library_size += std::max<int64_t>(end - begin, 0);
  }
  bool has_replicated = false;
  std::vector<std::byte> contents;
  for (int64_t offset = begin; offset < end && is_log_active(); offset += std::ssize(contents)) {
    const size_t size = std::min<size_t>(end - offset, get_max_contents_size());
    if (read_bytes(descriptor, offset, size, contents) < 0 || contents.empty()) {
      disable_replay(FixedMessage("the mapped file {} cannot be read", file.path));
      break;
    }
    file.contents_record_size += log_file_contents(contents, offset);
    unreplicated_size += contents.size();
    if (unreplicated_size < get_max_contents_size()) continue;
    replicate_synced_records();
    unreplicated_size = 0;
    has_replicated = true;
  }
  return has_replicated;
}

void record_mapping(const Call& call, MappedFile& file) {
  // A transfer reserves the rank's locks, so a replay must come this far.
  const bool is_binding = file.is_library && log_library(call, file);
  append_record_with_attachment({.number = SYS_mmap,
                                 .descriptor = static_cast<int16_t>(call.arguments[4]),
                                 .finishes_output = is_binding,
                                 .checksum = compute_checksum(call)},
                                encode_value(file));
  if (is_binding) replicate_synced_records();
}

int replay_mapping(const Call& call, MappedFile& file) {
  const CallRecord& record =
      expect_record(CallRecordKind::call, SYS_mmap, compute_checksum(call), call.name);
  file = decode_attachment<MappedFile>(record);
  log_state.reader.consume_record();
  const size_t size = call.arguments[1];
  const int64_t offset = call.arguments[5];
  if (!file.is_library) return copy_removed_file(file.path, offset, size);
  if (file.contents_hash) {
    if (hash_mapped_range(call) != file.contents_hash) {
      fail_replay(FixedMessage(
          "the library {} is absent or has changed since the program loaded it", file.path));
    }
    delete std::exchange(last_replayed_library, nullptr);
  } else if (!file.is_part_of_last_library) {
    delete std::exchange(last_replayed_library, new auto(log_state.reader.list_preceding_records(
                                                    record, file.contents_record_size)));
  }
  if (last_replayed_library == nullptr) return -1;
  // With this prefix, a checkpoint does not take it for a data file.
  return create_memory_file("tidemark-library", file.path, *last_replayed_library, offset, size);
}

}  // namespace

std::optional<uint64_t> hash_file_range(int descriptor, int64_t begin, int64_t end) {
  uint64_t hash = 0;
  std::vector<std::byte> bytes;
  for (int64_t offset = begin; offset < end; offset += kHashedChunkSize) {
    if (read_bytes(descriptor, offset, std::min(end - offset, kHashedChunkSize), bytes) < 0) {
      return std::nullopt;
    }
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
  }
  return hash;
}

int prepare_mapping(const Call& call) {
  const auto [address, size, protection, flags, descriptor, offset] = call.arguments;
  const bool is_shared = (flags & MAP_SHARED) != 0;
  const bool is_file = (flags & MAP_ANONYMOUS) == 0;
  if (!is_shared && !is_file) return -1;
  if (is_shared) record_shared_mapping();
  FixedMessage name = is_file ? get_descriptor_path(static_cast<int>(descriptor))
                              : FixedMessage("anonymous memory");
  if (is_shared && (protection & PROT_WRITE) != 0) {
    disable_replay(
        FixedMessage("the program made a writable shared mapping of {}", name.get_text()));
  }
  require_commit_checkpoint(FixedMessage("the program mapped {}", name.get_text()));
  // The dynamic loader sets MAP_DENYWRITE.
  bool is_library = (flags & MAP_DENYWRITE) != 0 || is_system_data(name.get_text());
  bool is_read_only = (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
  if (is_file) check_copy_valid(static_cast<int>(descriptor));
  int copy = -1;
  if (is_file && is_recorded_thread && is_log_active()) {
    const RecordingScope scope;
    MappedFile file{name.get_text(), is_library, is_read_only};
    write_run.end_run();
    skip_optional_hints();
    if (is_replaying()) {
      copy = replay_mapping(call, file);
    } else {
      check_host_path(call);
      record_mapping(call, file);
    }
    // In a replay, the descriptor may be a placeholder.
    name = FixedMessage("{}", file.path);
    is_library = file.is_library;
    is_read_only = file.is_read_only;
  } else if (is_file) {
    check_host_path(call);
  }
  // A replay does not open a writable file that the log closes, so it cannot map it.
  if (!is_library) {
    track_unlogged_input(
        FixedMessage("the program mapped {}", name.get_text()),
        is_read_only || is_scratch_path(name.get_text()) ? name.get_text() : nullptr,
        is_recorded_thread ? InputAccess::new_mapping : InputAccess::path);
  }
  return copy;
}

int copy_removed_file(const std::string& path, int64_t offset, size_t size) {
  const ContentsRecords* const records = find_removed_contents(path);
  return records != nullptr ? create_memory_file("mapping", path, *records, offset, size) : -1;
}

void clear_logged_library() {
  last_logged_library = {};
  installed_library_size = 0;
}

}  // namespace tidemark
