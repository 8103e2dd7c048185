// The seccomp filters that the program installs itself. Reading a filter back needs CAP_SYS_ADMIN,
// so each one is copied at its installation, and a restore installs the copies.
#pragma once

#include <optional>
#include <string>

#include "restart/log/process_resource.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {

// Before the call filter exists, only wrappers of prctl() and syscall() see an installation.
void redirect_filter_functions();

bool installs_seccomp_filter(long number, long first_argument);
// Follows such a call if it has not returned an error. Thread-safe.
void record_program_filter(long number, const SystemCallArguments& arguments, long result);
// Precedes apply_filter() in the first process.
void count_setup_filters();

// Its restore installs the program's filters and the call filter, in their first order.
ProcessResource& get_filter_resource();

}  // namespace tidemark
