// How another process of this executable is started as a shadow, and finds a kernel in itself.
#pragma once

#include "channel/kernel_messages.h"

namespace tidemark {

using KernelFunction = void (*)(const void* arguments);

// Returns nothing unless the executable itself links libtidemark. A shadow of any other executable
// would run its main function.
std::optional<ShadowProgram> describe_program();

// For a constructor of the library. In a shadow, `run_shadow` is called in place of the program's
// main function, after the program's static constructors.
void replace_main_in_shadow(int (*run_shadow)(int input_descriptor));

// Both return nothing or null if no loaded object has the code. They hash the code's segment.
std::optional<KernelAddress> find_address(KernelFunction kernel);
KernelFunction find_kernel(KernelAddress address);

}  // namespace tidemark
