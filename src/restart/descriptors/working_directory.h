// The program's working directory in a checkpoint.
#pragma once

#include "restart/log/process_resource.h"

namespace tidemark {

// Follows a successful chdir() or fchdir(), live or replayed, on any thread.
void record_directory_change();

ProcessResource& get_working_directory_resource();

}  // namespace tidemark
