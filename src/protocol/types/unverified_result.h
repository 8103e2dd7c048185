// The mark of a rank whose result may differ from that of an undisturbed job. Such a job finishes
// its computation, and then exits with status 1.
#pragma once

#include <optional>
#include <string>

#include "common/fields.h"
#include "common/identifiers.h"

namespace tidemark {

// The exit status with which such a job ends. It tells the nodes that every rank has finished, and
// they exit with 1. No process has this status.
inline constexpr int kUnverifiedJobStatus = 257;

struct UnverifiedResult {
  Rank rank{};
  std::string reason;
  bool operator==(const UnverifiedResult&) const = default;
  TIDEMARK_FIELDS(rank, reason)
};

inline std::string describe_result(const UnverifiedResult& result) {
  return "the result of rank " + std::to_string(to_index(result.rank)) +
         " is unverified: " + result.reason;
}

// Keeps the result of the lower rank in `total`.
inline void merge_result(std::optional<UnverifiedResult>& total,
                         const std::optional<UnverifiedResult>& part) {
  if (part && (!total || part->rank < total->rank)) total = part;
}

}  // namespace tidemark
