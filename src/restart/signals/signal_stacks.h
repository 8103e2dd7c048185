// A trapped call inside a signal handler puts a second signal frame on the stack, for which an
// alternate stack of SIGSTKSZ bytes has no room. So the kernel gets a larger substitute.
#pragma once

#include <ucontext.h>

#include <csignal>

namespace tidemark {

// sigaltstack() for the SIGSYS handler, whose return installs `context`. Returns 0 or a negated
// error number.
long change_signal_stack(const stack_t* stack, stack_t* old_stack, ucontext_t& context);

}  // namespace tidemark
