#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tidemark {

// Returns a hash of the code of this process by path: the executable, each loaded library, each
// Python script among its arguments, and each imported Python module. A hash depends only on the
// contents.
std::map<std::string, uint64_t> hash_code_files();

}  // namespace tidemark
