#pragma once

#include <string_view>

namespace tidemark {

// Whether the OpenMP runtime's function `name` needs no wrapper, because neither its result nor its
// effect depends on the order of the threads.
bool is_order_independent(std::string_view name);

}  // namespace tidemark
