// Executes or replays the calls with the treatments `hint` and `memory`.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

long run_hint_call(const Call& call);
long run_memory_call(Call call);

}  // namespace tidemark
