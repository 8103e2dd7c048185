#include "restart/files/directory_listings.h"

#include <dirent.h>
#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/log/write_run.h"

namespace tidemark {
namespace {

// Per checkpoint.
constexpr size_t kMaxLoggedSize = size_t{64} << 20;
constexpr size_t kChunkSize = 32768;

// A record has `output_count` as its result, and the other two as its data.
struct Listing {
  int64_t output_count = 0;
  FixedMessage path;
  // As getdents64() returns them.
  std::string entries;
};

// Of the initial thread's outputs, live or replayed.
constinit std::atomic<int64_t> output_count = 0;
constinit size_t logged_size = 0;
// Never destroyed: a thread may still read a listing of an earlier replay.
constinit const std::vector<Listing>* listings = nullptr;
// By descriptor: the listing from which its last read was served.
constinit std::array<std::atomic<const Listing*>, kFirstLibraryDescriptor> open_listings{};

Listing decode_listing(const CallRecord& record) {
  const std::string_view data(reinterpret_cast<const char*>(record.get_data()), record.data_size);
  return {record.result, FixedMessage("{}", data.substr(0, data.find('\0'))),
          std::string(data.substr(sizeof(FixedMessage)))};
}

// The listing that preceded the next output, or else the first one. Null after the replay.
const Listing* find_listing(std::string_view path) {
  if (!is_replaying()) return nullptr;
  const Listing* result = nullptr;
  for (const Listing& listing : *listings) {
    if (listing.path.get_text() == path &&
        (result == nullptr || listing.output_count <= output_count)) {
      result = &listing;
    }
  }
  return result;
}

// Returns the entries that follow `position` to the caller of getdents64().
long serve_entries(const Call& call, std::string_view entries, int64_t position) {
  const iovec buffer = call.get_segments().front();
  size_t size = 0;
  bool has_reached_position = position == 0;
  for (dirent64 entry{}; !entries.empty(); entries.remove_prefix(entry.d_reclen)) {
    std::memcpy(&entry, entries.data(), offsetof(dirent64, d_name));
    if (!has_reached_position) {
      has_reached_position = entry.d_off == position;
      continue;
    }
    if (size + entry.d_reclen > buffer.iov_len) break;
    size += entries.copy(static_cast<char*>(buffer.iov_base) + size, entry.d_reclen);
    position = entry.d_off;
  }
  if (!has_reached_position ||
      call_kernel(SYS_lseek, call.get_descriptor(), position, SEEK_SET) != position) {
    fail_replay(FixedMessage("a second thread cannot continue its listing of {} at position {}",
                             get_descriptor_path(call.get_descriptor()).get_text(), position));
  }
  return size == 0 && !entries.empty() ? -EINVAL : static_cast<long>(size);
}

}  // namespace

std::string read_entries(const char* path) {
  const long descriptor = call_kernel(SYS_open, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  std::string entries;
  for (long result = 1; result > 0;) {
    const size_t size = entries.size();
    entries.resize(size + kChunkSize);
    result = call_kernel(SYS_getdents64, descriptor, &entries[size], kChunkSize);
    entries.resize(size + std::max(result, 0L));
  }
  call_kernel(SYS_close, descriptor);
  return entries;
}

bool log_directory_listing(const FixedMessage& path, ListingVersion& version) {
  const FileStatus status = read_file_status(path.get_text());
  if (version.change_time_ns != 0 && version.change_time_ns == status.get_change_time_ns()) {
    return true;
  }
  version.change_time_ns = has_old_timestamp(status) ? status.get_change_time_ns() : 0;
  std::string entries = read_entries(path.get_text());
  const uint64_t hash = std::hash<std::string>()(entries);
  if (std::exchange(version.hash, hash) == hash) return true;
  logged_size += sizeof path + entries.size();
  if (logged_size > kMaxLoggedSize) return false;
  // The output must wait for this record.
  write_run.end_run();
  const std::array<iovec, 2> segments{
      {{const_cast<FixedMessage*>(&path), sizeof path}, {entries.data(), entries.size()}}};
  append_record({.number = kDirectoryListingNumber,
                 .kind = CallRecordKind::hint,
                 .data_size = sizeof path + entries.size(),
                 .result = output_count},
                segments);
  return true;
}

void count_output() { ++output_count; }

int64_t get_output_count() { return output_count; }

void reset_listing_limit() { logged_size = 0; }

void load_directory_listings() {
  std::vector<Listing> loaded_listings;
  // Otherwise the replay continues after its last output, whose effect no listing shows.
  if (log_state.reader.ends_in_output()) {
    for (const CallRecord* record : log_state.reader.list_hints(kDirectoryListingNumber))
      loaded_listings.push_back(decode_listing(*record));
  }
  if (listings == nullptr || !listings->empty() || !loaded_listings.empty())
    listings = new std::vector(std::move(loaded_listings));
}

void verify_directory_listing(const CallRecord& record) {
  if (!listings->empty()) return;
  const Listing listing = decode_listing(record);
  if (read_entries(listing.path.get_text()) == listing.entries) return;
  fail_replay(FixedMessage("{} has changed since a second thread listed it, after the last commit",
                           listing.path.get_text()));
}

long read_unrecorded_entries(const Call& call, long (*execute_call)(const Call&)) {
  const int descriptor = call.get_descriptor();
  if (listings == nullptr || !is_application_descriptor(descriptor)) {
    return execute_call(call);
  }
  const long position = call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR);
  const FixedMessage path = get_descriptor_path(descriptor);
  // A listing may have begun before the checkpoint.
  if (position == 0 || open_listings[descriptor] == nullptr) {
    open_listings[descriptor] = find_listing(path.get_text());
  }
  const Listing* const listing = open_listings[descriptor];
  long result = execute_call(call);
  if (result < 0 || listing == nullptr ||
      std::string_view(listing->path.get_text()) != path.get_text()) {
    return result;
  }
  result = serve_entries(call, listing->entries, position);
  if (result == 0) open_listings[descriptor] = nullptr;
  return result;
}

}  // namespace tidemark
