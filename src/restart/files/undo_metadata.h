// Reads what an undo record stores about a path. The functions run inside a LibraryScope.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/undo_record.h"

namespace tidemark {

bool is_empty_directory(const std::string& path);
// Omits those that cannot be read.
std::map<std::string, std::string> read_extended_attributes(const std::string& path);
// Returns UndoRecord::name_checksums for the directory at `path`.
std::vector<uint64_t> compute_name_checksums(const std::string& path);

}  // namespace tidemark
