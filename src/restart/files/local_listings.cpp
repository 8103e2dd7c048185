#include "restart/files/local_listings.h"

#include <dirent.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstring>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "restart/descriptors/descriptor_table.h"
#include "restart/files/directory_listings.h"
#include "restart/log/hints.h"
#include "restart/log/path_lock.h"

namespace tidemark {
namespace {

struct ReturnedEntry {
  size_t name_hash = 0;
  // Its `d_off`, which telldir() returns after it.
  int64_t next_offset = 0;
};

struct LocalListing {
  // See hash_names(). It is that of the whole directory, at the first getdents64().
  long names_hash = 0;
  std::vector<ReturnedEntry> returned_entries;
  // This host's entries that had not been returned at try_resume_listing().
  std::optional<std::string> resumed_entries;
  size_t resumed_offset = 0;
};

// By descriptor. Never destroyed: exit handlers make system calls too.
constinit std::map<int, LocalListing>* listings = nullptr;
// By descriptor: only run_listing_call() has changed its offset since its listing began.
constinit std::array<std::atomic<bool>, kFirstLibraryDescriptor> has_valid_listing{};

// Calls visit(entry, name_hash) for each of `entries`, which are a result of getdents64().
void for_each_listed_entry(std::string_view entries, const auto& visit) {
  for (dirent64 entry{}; !entries.empty(); entries.remove_prefix(entry.d_reclen)) {
    std::memcpy(&entry, entries.data(), offsetof(dirent64, d_name));
    visit(entries.substr(0, entry.d_reclen),
          std::hash<std::string_view>()(&entries[offsetof(dirent64, d_name)]));
  }
}

// The result is positive, and does not depend on the order of `entries`.
long hash_names(std::string_view entries) {
  size_t sum = 0;
  for_each_listed_entry(entries, [&](std::string_view, size_t name_hash) { sum += name_hash; });
  return static_cast<long>(sum >> 1 | 1);
}

std::string read_all_entries(int descriptor) {
  return read_entries(FixedMessage("/proc/self/fd/{}", descriptor).get_text());
}

LocalListing* find_local_listing(const Call& call) {
  const int descriptor = call.get_descriptor();
  return call.number == SYS_getdents64 && is_application_descriptor(descriptor) &&
                 has_valid_listing[descriptor]
             ? &listings->at(descriptor)
             : nullptr;
}

void begin_listing(int descriptor, long names_hash) {
  run_with_path_lock([&] {
    if (listings == nullptr) listings = new std::map<int, LocalListing>;
    std::erase_if(*listings, [](const auto& entry) { return !has_valid_listing[entry.first]; });
    (*listings)[descriptor] = {.names_hash = names_hash};
    has_valid_listing[descriptor] = true;
  });
}

// For seekdir(). Returns whether `call` moves to the position after exactly one returned entry.
bool try_rewind_listing(const Call& call) {
  const int descriptor = call.get_descriptor();
  if (call.number != SYS_lseek || call.arguments[2] != SEEK_SET || call.arguments[1] == 0 ||
      !is_recorded_thread || !is_application_descriptor(descriptor) ||
      !has_valid_listing[descriptor]) {
    return false;
  }
  LocalListing& listing = listings->at(descriptor);
  std::vector<ReturnedEntry>& entries = listing.returned_entries;
  if (std::ranges::count(entries, call.arguments[1], &ReturnedEntry::next_offset) != 1)
    return false;
  run_with_path_lock([&] {
    const auto last = std::ranges::find(entries, call.arguments[1], &ReturnedEntry::next_offset);
    entries.erase(std::next(last), entries.end());
    listing.resumed_entries.reset();
  });
  return true;
}

}  // namespace

long run_listing_call(const Call& call, long (*run_call)(const Call&)) {
  const int descriptor = call.get_descriptor();
  if (!is_application_descriptor(descriptor) || get_real_process_id() != log_state.process_id)
    return run_call(call);
  const bool is_live_start = !is_replaying() &&
                             call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR) == 0 &&
                             !get_descriptor_state(descriptor).has_invalid_offset;
  const long result = run_call(call);
  if (result <= 0) return result;
  // A local file system leaves more room only at the end of the listing.
  if (result + sizeof(dirent64) > call.get_buffer_size()) {
    const long names_hash = run_hint(kNamesHashNumber, descriptor, call.name, {}, [&] {
      return is_live_start && is_on_host_local_file_system(descriptor)
                 ? hash_names(read_all_entries(descriptor))
                 : 0;
    });
    if (names_hash != 0) begin_listing(descriptor, names_hash);
  }
  if (LocalListing* const listing = find_local_listing(call)) {
    run_with_path_lock([&] {
      for_each_listed_entry(
          {reinterpret_cast<const char*>(call.arguments[1]), static_cast<size_t>(result)},
          [&](std::string_view entry, size_t name_hash) {
            ReturnedEntry& returned =
                listing->returned_entries.emplace_back(ReturnedEntry{name_hash});
            std::memcpy(&returned.next_offset, &entry[offsetof(dirent64, d_off)], sizeof(int64_t));
          });
    });
  }
  return result;
}

void invalidate_local_listing(const Call& call) {
  const auto invalidate = [](long descriptor) {
    if (is_application_descriptor(descriptor)) has_valid_listing[descriptor] = false;
  };
  if (try_rewind_listing(call)) return;
  if (call.effect == Effect::seek || call.effect == Effect::close ||
      call.effect == Effect::duplicate) {
    invalidate(call.get_descriptor());
  }
  if (call.number == SYS_dup2 || call.number == SYS_dup3) invalidate(call.arguments[1]);
}

bool try_resume_listing(const Call& call) {
  LocalListing* const listing = find_local_listing(call);
  if (listing == nullptr) return false;
  if (listing->resumed_entries) return true;
  const std::string entries = read_all_entries(call.get_descriptor());
  if (hash_names(entries) != listing->names_hash) return false;
  std::vector<ReturnedEntry> returned = listing->returned_entries;
  std::ranges::sort(returned, {}, &ReturnedEntry::name_hash);
  std::string& resumed_entries = listing->resumed_entries.emplace();
  listing->resumed_offset = 0;
  for_each_listed_entry(entries, [&](std::string_view entry, size_t name_hash) {
    if (std::ranges::binary_search(returned, name_hash, {}, &ReturnedEntry::name_hash)) return;
    // This host's offset could equal one that the program has kept from an earlier host.
    const auto offset = static_cast<int64_t>(name_hash >> 2 | size_t{1} << 62);
    const size_t position = resumed_entries.size() + offsetof(dirent64, d_off);
    resumed_entries += entry;
    std::memcpy(&resumed_entries[position], &offset, sizeof offset);
  });
  return true;
}

std::optional<long> read_resumed_listing(const Call& call) {
  LocalListing* const listing = find_local_listing(call);
  if (listing == nullptr || !listing->resumed_entries ||
      !get_descriptor_state(call.get_descriptor()).has_invalid_offset) {
    return std::nullopt;
  }
  const std::string_view entries =
      std::string_view(*listing->resumed_entries).substr(listing->resumed_offset);
  size_t size = 0;
  for (dirent64 entry{}; size < entries.size(); size += entry.d_reclen) {
    std::memcpy(&entry, &entries[size], offsetof(dirent64, d_name));
    if (size + entry.d_reclen > call.get_buffer_size()) break;
  }
  listing->resumed_offset += entries.copy(reinterpret_cast<char*>(call.arguments[1]), size);
  return size == 0 && !entries.empty() ? -EINVAL : static_cast<long>(size);
}

void clear_resumed_listings() {
  if (listings == nullptr) return;
  for (auto& [descriptor, listing] : *listings) listing.resumed_entries.reset();
}

void check_directory_offset(const Call& call) {
  if (!is_application_descriptor(call.get_descriptor())) return;
  DescriptorState& state = get_descriptor_state(call.get_descriptor());
  if (!state.has_invalid_offset) return;
  const bool is_rewind =
      call.number == SYS_lseek && call.arguments[1] == 0 && call.arguments[2] == SEEK_SET;
  if (is_rewind || call.effect == Effect::close) state.has_invalid_offset = false;
  if (call.number != SYS_getdents && call.number != SYS_getdents64) return;
  if (try_resume_listing(call)) return;
  fail_replay(FixedMessage(
      "it was listing the directory {}, which is on a local file system of the failed host",
      get_descriptor_path(call.get_descriptor()).get_text()));
}

}  // namespace tidemark
