// Compares the next call of a replay with the log.
#pragma once

#include "restart/log/record.h"

namespace tidemark {

// Returns the next record, which it has not consumed. The replay fails unless it has the given kind
// (or is an intent, for `call`), number and checksum. `name` describes what the program does.
const CallRecord& expect_record(CallRecordKind kind, int number, uint64_t checksum,
                                const char* name);

}  // namespace tidemark
