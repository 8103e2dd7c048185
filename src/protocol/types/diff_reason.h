#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tidemark {

// Why a commit's reply tells the worker to send all diffs of its next one.
enum class DiffReason : uint8_t {
  option,
  missing_checkpoint,
  missing_audit,
  tolerated_loss,
  missing_barrier,
  memory_limit,
  commit_checkpoints,
  resent_pages,
  few_pages,
};

// By DiffReason.
inline constexpr auto kDiffReasonTexts = std::to_array<std::string_view>({
    "--replication is diffs",
    "the rank or a backup has no checkpoint",
    "no audit covers the rank's recent commits",
    "a rank has TDM_RESTARTABLE or TDM_RETURN_ERRORS without TDM_ALLOW_REPLAY",
    "the ranks have not passed a barrier",
    "the memory limit leaves no room for sending all pages at once",
    "the rank takes commit checkpoints too often",
    "other ranks use the rank's pages too often",
    "the rank writes few pages that no other rank uses",
});

}  // namespace tidemark
