// Calls the OpenMP runtime's own functions, and collects the wrappers that replace them.
#pragma once

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <tuple>
#include <vector>

#include "interpose/redirection.h"

namespace tidemark {

// All parameters of the wrapped functions are integers or pointers, and none has more than eight. A
// wrapper may read more arguments than the caller has passed.
using RuntimeFunction = long (*)(long, long, long, long, long, long, long, long);
using RuntimeArguments = std::array<long, 8>;
using RuntimeHandler = long (*)(RuntimeArguments);

template <size_t kSize>
struct FunctionName {
  constexpr FunctionName(const char (&name)[kSize]) { std::ranges::copy(name, text); }
  char text[kSize]{};
};

template <FunctionName kName>
inline constinit RuntimeFunction original_function = nullptr;

// Requires that RuntimeWrappers has found the function.
template <FunctionName kName>
long call_original(RuntimeArguments arguments = {}) {
  return std::apply(original_function<kName>, arguments);
}

// For a function without parameters that returns an int.
template <FunctionName kName>
int query_runtime() {
  return static_cast<int>(call_original<kName>());
}

class RuntimeWrappers {
 public:
  // `runtime` is a result of dlopen().
  explicit RuntimeWrappers(void* runtime) : runtime_(runtime) {}

  // Returns null if the runtime has no such function.
  void* find_function(const char* name) const { return ::dlsym(runtime_, name); }
  // Returns whether the runtime has all these functions.
  template <FunctionName... kNames>
  bool find_originals() const {
    ((original_function<kNames> = reinterpret_cast<RuntimeFunction>(find_function(kNames.text))),
     ...);
    return ((original_function<kNames> != nullptr) && ...);
  }

  // Does nothing if the runtime has no such function.
  template <FunctionName kName, RuntimeHandler kHandler>
  void add_handler() {
    const RuntimeFunction wrapper = forward_arguments<kHandler>;
    if (find_originals<kName>()) add_wrapper({kName.text, wrapper});
  }
  void add_wrapper(const Redirection& redirection) { redirections_.push_back(redirection); }

  bool has_wrapper(std::string_view name) const {
    return std::ranges::count(redirections_, name, &Redirection::name) != 0;
  }
  const std::vector<Redirection>& get_redirections() const { return redirections_; }

 private:
  template <RuntimeHandler kHandler, class... Values>
  static long forward_arguments(Values... values) {
    return kHandler({values...});
  }

  void* runtime_;
  std::vector<Redirection> redirections_;
};

}  // namespace tidemark
