// Bytes of a file in the call log, for a replay that cannot read them from the file. Their records
// directly precede that of the call which needs them.
#pragma once

#include <span>
#include <vector>

#include "restart/log/record.h"

namespace tidemark {

using ContentsRecords = std::vector<const CallRecord*>;

// The most bytes in one record. The backup must take the records after each such size.
size_t get_max_contents_size();
// `contents` are the file's bytes at `offset`. Returns the size of the records.
uint64_t log_file_contents(std::span<const std::byte> contents, int64_t offset = 0);

// Writes the bytes of `records` that are in [begin, end) to their offsets. Returns 0 or a negated
// error number.
long write_logged_contents(int descriptor, const ContentsRecords& records, int64_t begin = 0,
                           int64_t end = INT64_MAX);

}  // namespace tidemark
