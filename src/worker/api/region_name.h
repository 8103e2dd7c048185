#pragma once

#include <fmt/format.h>

#include <cstring>
#include <stdexcept>

#include "protocol/types/worker_messages.h"

namespace tidemark {

// Arguments may point into shared memory, so they are used outside the worker's mutex.
inline std::string copy_region_name(const char* name) {
  if (name == nullptr) throw std::invalid_argument("name is NULL");
  std::string region_name(name, ::strnlen(name, kMaxRegionNameSize + 1));
  if (region_name.empty()) throw std::invalid_argument("name is empty");
  if (region_name.size() > kMaxRegionNameSize) {
    throw std::invalid_argument(
        fmt::format("name \"{:.32}...\" is longer than {} bytes", region_name, kMaxRegionNameSize));
  }
  return region_name;
}

}  // namespace tidemark
