#pragma once

#include <future>
#include <thread>

namespace tidemark {

// Runs `function` on a new thread. Unlike with std::async(), the result's destructor does not wait,
// so `function` may block without end, and must own its data.
template <class Function>
std::future<std::invoke_result_t<Function>> start_detached_task(Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace tidemark
