// Each scenario prepares some state, calls continue_in_new_process(), and checks that state.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

namespace tidemark::test {

// Saves the file "image", and exits with kSavedStatus. Returns the image's size in the process that
// restores it. If the save fails, prints the reason and exits with kRefusedStatus.
uint64_t continue_in_new_process();

constexpr int kSavedStatus = 10;
constexpr int kRefusedStatus = 11;

using Scenarios = std::map<std::string, std::function<void()>>;

Scenarios get_memory_scenarios();
Scenarios get_thread_scenarios();
Scenarios get_signal_scenarios();

}  // namespace tidemark::test
