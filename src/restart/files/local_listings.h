// Continues the initial thread's listing of a host's own directory in another host's copy. The
// offsets of that differ, so the rank keeps the names that the listing has returned.
#pragma once

#include <optional>

#include "restart/log/call.h"

namespace tidemark {

// Executes the initial thread's getdents64() with `run_call`, live or replayed.
long run_listing_call(const Call& call, long (*run_call)(const Call&));
// Precedes each other call, live or replayed. A seek to a returned entry keeps the listing valid.
// Thread-safe.
void invalidate_local_listing(const Call& call);

// For a live call at an invalid offset. Returns whether this host's directory has the same names as
// that in which the listing began.
bool try_resume_listing(const Call& call);
// Returns the result of a getdents64() for which that has succeeded.
std::optional<long> read_resumed_listing(const Call& call);
// Call in a restored process.
void clear_resumed_listings();

// Precedes each live call. The replay fails if it continues a listing of another host's directory,
// unless try_resume_listing() succeeds.
void check_directory_offset(const Call& call);

}  // namespace tidemark
