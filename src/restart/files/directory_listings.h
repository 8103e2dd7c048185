// The listings of directories that other threads than the initial one have read. A replay must not
// see the entries that later outputs have created or removed, so the log gets the listing before
// each output at which it has changed, and a replay's threads read that.
#pragma once

#include <string>

#include "restart/log/call.h"
#include "restart/log/log_state.h"

namespace tidemark {

// The last logged listing of one directory.
struct ListingVersion {
  std::optional<uint64_t> hash;
  // Zero if the directory can change and keep this time.
  int64_t change_time_ns = 0;
};

// Returns the results of getdents64(), which are empty if the directory cannot be opened.
std::string read_entries(const char* path);

// Precedes a live output. Returns false if the log cannot take the listing.
bool log_directory_listing(const FixedMessage& path, ListingVersion& version);
// Follows those calls, also in a replay.
void count_output();
int64_t get_output_count();
// Precedes a new log.
void reset_listing_limit();

// Call in a restored process.
void load_directory_listings();
// For a record with kDirectoryListingNumber. The replay fails if it can neither serve that listing
// nor find it unchanged.
void verify_directory_listing(const CallRecord& record);
// Executes a getdents64() that is not recorded.
long read_unrecorded_entries(const Call& call, long (*execute_call)(const Call&));

}  // namespace tidemark
