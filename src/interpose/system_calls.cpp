#include "interpose/system_calls.h"

#include <utility>

#include "interpose/wrappers.h"

namespace tidemark {

static void redirect_path_functions() {
  static constinit bool is_redirected = false;
  if (!std::exchange(is_redirected, true)) redirect_functions(list_path_wrappers());
}

void interpose_system_calls(uint64_t base_address) {
  shared_base_address = base_address;
  redirect_functions(list_descriptor_wrappers());
  redirect_functions(list_stream_wrappers());
  redirect_functions(list_mapping_wrappers());
  redirect_path_functions();
}

void set_output_observer(OutputObserver observer) { output_observer = observer; }

void set_path_observer(PathObserver observer) {
  path_observer = observer;
  if (observer != nullptr) redirect_path_functions();
}

}  // namespace tidemark
