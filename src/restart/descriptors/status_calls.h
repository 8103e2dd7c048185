// The results of stat(), statx() and their variants, in one format.
#pragma once

#include <sys/stat.h>

#include "restart/log/call.h"

namespace tidemark {

bool is_status_call(const Call& call);
// Returns the result of the successful `call`, without its device and inode numbers.
struct stat read_call_status(const Call& call);
// Stores `status` as the result of `call`. With `keeps_identity`, which requires that the call has
// succeeded, its device and inode numbers stay.
void write_call_status(const Call& call, struct stat status, bool keeps_identity);

}  // namespace tidemark
