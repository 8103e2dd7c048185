#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/fields.h"

namespace tidemark {

enum class RestartMode : uint8_t {
  // A failed rank continues from its checkpoint and its input log.
  automatic,
  // A failed rank starts again in main if it is TDM_RESTARTABLE, and is otherwise lost.
  phases,
};

enum class ReplicationMode : uint8_t {
  // The backups receive every diff.
  diffs,
  // The backups rebuild the pages that only one rank uses by replaying that rank.
  replay,
  // Like `diffs` for the worker's process. The node lets it omit diffs where that is faster, and if
  // a failed replay would end the job anyway. It is not the default until independent tests have
  // compared the two modes; see journal/decisions/automatic-replication.md.
  automatic,
};

enum class OpenMpMode : uint8_t {
  // Parallel regions get a fixed order and static schedules, and a replay may pass them.
  ordered,
  // The runtime is unchanged, and each commit after a region takes a checkpoint. That is off by
  // default because it is many times slower, but it also protects a program with a data race that
  // no
  // audit sees; see journal/decisions/deterministic-openmp.md.
  native,
};

inline constexpr bool kHasEarlyReleaseByDefault = true;

struct RestartOptions {
  RestartMode mode = RestartMode::automatic;
  ReplicationMode replication = ReplicationMode::diffs;
  // The time between two checkpoints of a rank, which bounds the work that a replay repeats.
  int64_t max_replay_time_ms = 45'000;
  // For checkpoints and input logs, on each host. A node replaces an empty path by its default.
  std::string directory;
  // The absolute paths of the directories that the user declares equal on all hosts.
  std::vector<std::string> common_directories;
  // The parent of the ranks' private TMPDIR, which each node sets. If it is empty, they have none.
  std::string scratch_root;
  // If it is not empty, each TMPDIR is below a symbolic link in this directory.
  std::string scratch_link_root;
  // The text of --restore-prefix; see resolve_restore_prefix().
  std::string restore_prefix;
  OpenMpMode openmp = OpenMpMode::ordered;
  // See ExclusivePages. It removes the copy, the hashes and the write protection from each step. It
  // is off by default because a rank restarts if it blocks while another needs such a page. Turn it
  // on for barrier programs with a stable partition; see journal/decisions/exclusive-pages.md.
  bool has_exclusive_pages = false;
  // A protected rank gets a lock before its backups answer, which saves a round trip if its node
  // has the token: about one of the six in a step of the flood solver. It is off by default because
  // a rank that is cut off can then take a lock, which P5 excludes. Turn it on for short steps on a
  // network with milliseconds of latency; see journal/decisions/round-trips.md.
  bool has_unconfirmed_acquires = false;
  // A contended lock passes between protected ranks before the backups have its release, which
  // saves a round trip in each handover; see PendingSuffixes.
  bool has_early_release = kHasEarlyReleaseByDefault;
  TIDEMARK_FIELDS(mode, replication, max_replay_time_ms, directory, common_directories,
                  scratch_root, scratch_link_root, restore_prefix, openmp, has_exclusive_pages,
                  has_unconfirmed_acquires, has_early_release)

  // Returns the private TMPDIR of the rank with `rank_index`, the link above it, or an empty path.
  std::string get_scratch_path(uint32_t rank_index) const {
    const std::string& root = scratch_link_root.empty() ? scratch_root : scratch_link_root;
    return root.empty() ? "" : root + '/' + std::to_string(rank_index);
  }
};

}  // namespace tidemark
