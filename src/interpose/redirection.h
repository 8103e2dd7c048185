// Redirects other objects' calls of libc functions at run time. Unlike exported definitions, this
// does not depend on the link order and works after dlopen(); see
// journal/decisions/system-calls.md.
#pragma once

#include <vector>

namespace tidemark {

struct Redirection {
  template <class Function>
  Redirection(const char* name, Function* wrapper)
      : name(name), wrapper(reinterpret_cast<void*>(wrapper)) {}

  const char* name;
  void* wrapper;
};

// Binds each name to its wrapper in all present and future objects of the process, except in the
// calling library, which must be linked with `-z now`. A wrapper therefore reaches the original by
// calling it by name, but must not take its address. Names that nothing defines are ignored.
// So are link, unlink, truncate and utime, unless their first definition is the C library's.
// Call once per name, while no thread is in dlopen() or dlclose(). Throws std::system_error.
void redirect_functions(const std::vector<Redirection>& redirections);

}  // namespace tidemark
