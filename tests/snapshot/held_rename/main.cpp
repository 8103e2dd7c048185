// Preloaded into nodes. While the file "hold" exists in the working directory, no manifest gets its
// final name, and the file "held" shows that a node is waiting.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <string_view>

extern "C" int rename(const char* old_path, const char* new_path) noexcept {
  while (std::string_view(new_path).ends_with(".manifest") && ::access("hold", F_OK) == 0) {
    ::close(::creat("held", 0600));
    ::usleep(10'000);
  }
  return ::renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}
