// The kernel neither reports nor accepts a path of PATH_MAX bytes or more.
#pragma once

#include <string>

namespace tidemark {

// The absolute path of an open file or directory. It is empty if that is too long for /proc, unless
// it is a directory with readable ancestors, a file in the working directory, or a file that
// can be mapped.
std::string read_long_path(int descriptor);
// Opens an absolute path with O_PATH and `flags`. Returns the descriptor or a negated error number.
long open_long_path(const std::string& path, int flags);

}  // namespace tidemark
