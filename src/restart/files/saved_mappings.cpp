#include "restart/files/saved_mappings.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <set>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/files/exclusive_mappings.h"
#include "restart/files/host_dependency.h"
#include "restart/files/host_paths.h"
#include "restart/files/interface.h"
#include "restart/files/mapped_files.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/image/image_format.h"
#include "restart/log/strict_mode.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct SavedMapping {
  AddressRange range;
  int protection = 0;
  bool is_shared = false;
  // That of the descriptor of a shared mapping, which limits mprotect().
  int access_mode = O_RDONLY;
  uint64_t offset = 0;
  uint64_t inode = 0;
  std::string name;
  // Nothing if no path leads to the file.
  std::optional<FileLocation> location;
  // The addresses of the pages that the program has changed in a private mapping.
  std::vector<uintptr_t> changed_pages;
};

class FileMappings final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void restore_state(ReplayMode mode) override;
  const std::vector<SavedMapping>& get_data_mappings() const { return *data_mappings_; }
  std::span<const AddressRange> get_exclusive_ranges() const { return *exclusive_ranges_; }

 private:
  std::vector<SavedMapping>* data_mappings_ = nullptr;
  std::vector<AddressRange>* exclusive_ranges_ = nullptr;
};

constinit FileMappings file_mappings;

// The shared mappings, by address and inode, whose files had no writer on this host. A file without
// a name gets no new one.
constinit std::set<std::pair<uintptr_t, uint64_t>>* unwritten_mappings = nullptr;
constinit std::atomic<bool> has_new_shared_mapping = false;

// Code is exempt, because Linux refuses writes to a running executable.
std::vector<SavedMapping> list_data_mappings() {
  std::set<std::string, std::less<>> code_paths;
  std::vector<SavedMapping> mappings;
  for_each_line("/proc/self/maps", [&](std::string_view line) {
    SavedMapping mapping{
        .range = {parse_integer(take_word(line, "-"), 16), parse_integer(take_word(line), 16)}};
    const std::string_view permissions = take_word(line);
    mapping.protection =
        (permissions[0] == 'r' ? PROT_READ : 0) | (permissions[1] == 'w' ? PROT_WRITE : 0);
    mapping.is_shared = permissions[3] == 's';
    mapping.offset = parse_integer(take_word(line), 16);
    take_word(line);
    mapping.inode = parse_integer(take_word(line));
    const std::string_view path = line.substr(std::min(line.find_first_not_of(' '), line.size()));
    // Shared memory is a memory file of the library, and checkpoints refuse the program's.
    if (!path.starts_with('/') || kLibraryMappingRange.contains(mapping.range.begin) ||
        path.starts_with("/memfd:tidemark") || is_system_data(path)) {
      return;
    }
    if (permissions[2] == 'x') code_paths.emplace(path);
    mapping.name = path;
    mappings.push_back(std::move(mapping));
  });
  std::erase_if(mappings, [&](const auto& mapping) { return code_paths.contains(mapping.name); });
  return mappings;
}

std::optional<FileLocation> locate_mapped_file(const SavedMapping& mapping) {
  const long handle = call_kernel(SYS_open, mapping.name.c_str(), O_PATH | O_CLOEXEC);
  if (handle < 0) return std::nullopt;
  FileLocation location = locate_file(static_cast<int>(handle));
  call_kernel(SYS_close, handle);
  return location.inode != 0 ? std::optional(std::move(location)) : std::nullopt;
}

bool has_writable_descriptor(const SavedMapping& mapping) {
  return std::ranges::any_of(list_application_descriptors(), [&](int descriptor) {
    return get_descriptor_status(descriptor).status.st_ino == mapping.inode &&
           (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
  });
}

// For a shared mapping of a file without a name, whose copy would not show later writes.
std::optional<std::string> find_other_writer(const SavedMapping& mapping) {
  const std::string directory = mapping.name.substr(0, mapping.name.rfind('/') + 1);
  if (log_state.options.has_other_hosts && !mapping.name.starts_with("/memfd:")) {
    const long handle = call_kernel(SYS_open, directory.c_str(), O_PATH | O_CLOEXEC);
    const bool is_local = is_on_host_local_file_system(static_cast<int>(handle));
    call_kernel(SYS_close, handle);
    if (handle >= 0 && !is_local) return "another host may write to it";
  }
  if (unwritten_mappings == nullptr)
    unwritten_mappings = new std::set<std::pair<uintptr_t, uint64_t>>;
  if (has_new_shared_mapping.exchange(false)) unwritten_mappings->clear();
  const std::pair key(mapping.range.begin, mapping.inode);
  if (unwritten_mappings->contains(key)) return std::nullopt;
  int writer_id = 0;
  for_each_open_link(mapping.name.c_str(), [&](int process_id, const FixedMessage& link) {
    struct stat status {};
    if (is_writable_link(link) && call_kernel(SYS_stat, link.get_text(), &status) == 0 &&
        status.st_ino == mapping.inode) {
      writer_id = process_id;
    }
  });
  for_each_numeric_entry("/proc", [&](int process_id) {
    if (get_subprocess_tracer().is_tracer(process_id)) return;
    for_each_line(FixedMessage("/proc/{}/maps", process_id).get_text(), [&](std::string_view line) {
      take_word(line);
      if (take_word(line) != "rw-s" || !line.ends_with(mapping.name)) return;
      take_word(line);
      take_word(line);
      if (parse_integer(take_word(line)) == mapping.inode) writer_id = process_id;
    });
  });
  if (writer_id != 0) return fmt::format("process {} can write to it", writer_id);
  unwritten_mappings->insert(key);
  return std::nullopt;
}

int read_access_mode(AddressRange range) {
  return is_writable_link(FixedMessage("/proc/self/map_files/{:x}-{:x}", range.begin, range.end))
             ? O_RDWR
             : O_RDONLY;
}

std::vector<uintptr_t> list_changed_pages(AddressRange range) {
  // See the kernel's Documentation/admin-guide/mm/pagemap.rst.
  constexpr uint64_t kFilePageBit = uint64_t{1} << 61;
  constexpr uint64_t kSwappedOrPresentBits = uint64_t{3} << 62;
  const RawFile pagemap("/proc/self/pagemap");
  std::vector<uintptr_t> pages;
  std::array<uint64_t, 512> entries{};
  for (uintptr_t address = range.begin; address < range.end; address += kImagePageSize) {
    const size_t index = (address - range.begin) / kImagePageSize % entries.size();
    if (index == 0) {
      call_kernel(SYS_pread64, pagemap.get(), entries.data(), sizeof entries,
                  address / kImagePageSize * sizeof(uint64_t));
    }
    if ((entries[index] & kSwappedOrPresentBits) != 0 && (entries[index] & kFilePageBit) == 0) {
      pages.push_back(address);
    }
  }
  return pages;
}

long check_mapping_step(const SavedMapping& mapping, long result) {
  if (result >= 0) return result;
  fail_replay(FixedMessage("the file {} cannot be mapped again: {}", mapping.name,
                           std::strerror(static_cast<int>(-result))));
}

// Returns a memory file with the image's contents of the mapping.
long copy_mapping(const SavedMapping& mapping) {
  const long descriptor = check_mapping_step(mapping, call_kernel(SYS_memfd_create, "mapping", 0));
  const iovec segment{reinterpret_cast<void*>(mapping.range.begin), mapping.range.size()};
  check_mapping_step(
      mapping, write_segments(static_cast<int>(descriptor), {&segment, 1}, segment.iov_len, 0));
  return descriptor;
}

// Returns a negative value if the image's contents stand in for the file.
long open_mapped_file(const SavedMapping& mapping) {
  std::string failure;
  // Later writes to a rebuilt scratch file must show in the mapping.
  if (mapping.location && is_scratch_path(mapping.name)) {
    return open_located_file(*mapping.location, "", mapping.access_mode, failure);
  }
  const int copy =
      copy_removed_file(mapping.name, static_cast<int64_t>(mapping.offset), mapping.range.size());
  if (copy >= 0 || !mapping.location) return copy;
  check_host_mapping(mapping.name);
  long file = open_located_file(*mapping.location, "", mapping.access_mode, failure);
  // The image has the contents of a host's own disk, where another host may have a different copy.
  const uint64_t host_id = mapping.location->host_id;
  if (file >= 0 && locate_file(static_cast<int>(file)).host_id != host_id) {
    call_kernel(SYS_close, std::exchange(file, -1));
  }
  if (!failure.empty() && host_id == 0 && mapping.is_shared)
    fail_replay(FixedMessage("{}", failure));
  if (file < 0 && is_on_other_host(*mapping.location)) record_copied_mapping(mapping.name);
  return file;
}

void restore_mapping(const SavedMapping& mapping) {
  const size_t size = mapping.range.size();
  check_mapping_step(mapping, call_kernel(SYS_mprotect, mapping.range.begin, size, PROT_READ));
  const long file = open_mapped_file(mapping);
  const long descriptor = file >= 0 ? file : copy_mapping(mapping);
  const bool is_shared = mapping.is_shared && file >= 0;
  const long address = check_mapping_step(
      mapping, call_kernel(SYS_mmap, 0, size, is_shared ? PROT_READ : PROT_READ | PROT_WRITE,
                           is_shared ? MAP_SHARED : MAP_PRIVATE | MAP_NORESERVE, descriptor,
                           file >= 0 ? mapping.offset : 0));
  for (const uintptr_t page : mapping.changed_pages) {
    std::memcpy(reinterpret_cast<void*>(address + page - mapping.range.begin),
                reinterpret_cast<const void*>(page), kImagePageSize);
  }
  check_mapping_step(mapping, call_kernel(SYS_mprotect, address, size, mapping.protection));
  check_mapping_step(mapping, call_kernel(SYS_mremap, address, size, size,
                                          MREMAP_MAYMOVE | MREMAP_FIXED, mapping.range.begin));
  call_kernel(SYS_close, descriptor);
}

}  // namespace

std::optional<std::string> FileMappings::save_state() {
  if (data_mappings_ == nullptr) data_mappings_ = new std::vector<SavedMapping>;
  if (exclusive_ranges_ == nullptr) exclusive_ranges_ = new std::vector<AddressRange>;
  *data_mappings_ = list_data_mappings();
  exclusive_ranges_->clear();
  std::erase_if(*data_mappings_, [this](const SavedMapping& mapping) {
    const bool is_exclusive = mapping.is_shared && mapping.protection == (PROT_READ | PROT_WRITE) &&
                              is_exclusive_mapping(mapping.range, mapping.inode, mapping.name);
    if (is_exclusive) exclusive_ranges_->push_back(mapping.range);
    return is_exclusive;
  });
  for (SavedMapping& mapping : *data_mappings_) {
    mapping.location = locate_mapped_file(mapping);
    if (mapping.location) track_saved_mapping(mapping.name.c_str());
    if (!mapping.location && mapping.is_shared && has_writable_descriptor(mapping)) {
      return fmt::format("the program has mapped {}, and can write to it", mapping.name);
    }
    if (const auto reason =
            !mapping.location && mapping.is_shared ? find_other_writer(mapping) : std::nullopt) {
      return fmt::format("the program has mapped {}, and {}", mapping.name, *reason);
    }
    if (mapping.is_shared) {
      mapping.access_mode = read_access_mode(mapping.range);
    } else {
      mapping.changed_pages = list_changed_pages(mapping.range);
    }
  }
  return std::nullopt;
}

std::span<const AddressRange> get_exclusive_mappings() {
  return file_mappings.get_exclusive_ranges();
}

std::optional<std::string> find_mapping_writer(const std::string& path) {
  for (const SavedMapping& mapping : list_data_mappings()) {
    if (mapping.name != path) continue;
    if (has_writable_descriptor(mapping)) return "can write to it";
    if (auto reason = mapping.is_shared ? find_other_writer(mapping) : std::nullopt) return reason;
  }
  return std::nullopt;
}

void record_shared_mapping() { has_new_shared_mapping = true; }

void record_saved_mappings() {
  for (const SavedMapping& mapping : file_mappings.get_data_mappings()) {
    track_unlogged_input(FixedMessage("the program has mapped {}", mapping.name),
                         mapping.name.c_str(), InputAccess::saved_mapping);
  }
}

void FileMappings::restore_state(ReplayMode mode) {
  if (mode == ReplayMode::detached) return;
  for (const SavedMapping& mapping : *data_mappings_) restore_mapping(mapping);
  for (const AddressRange range : *exclusive_ranges_) {
    check_mapping_step({.name = "of a semaphore"}, restore_exclusive_mapping(range));
  }
}

ProcessResource& get_mapping_resource() { return file_mappings; }

}  // namespace tidemark
