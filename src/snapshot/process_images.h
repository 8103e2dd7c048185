// The processes of a snapshot. Unlike its pages, they continue only under the release that wrote
// them. See docs/design/process-snapshots.md.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "common/posix.h"
#include "protocol/types/home_map.h"
#include "protocol/types/path_uses.h"
#include "protocol/types/unverified_result.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// The name is empty if the size is 0.
struct ImageFileDescription {
  std::string file_name;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
  TIDEMARK_FIELDS(file_name, size_bytes, checksum)
};

// A checkpoint and an input log whose replay ends in the rank's arrival at a snapshot's barrier.
struct RankImage {
  Rank rank{};
  // The commits in the log.
  uint64_t commit_count = 0;
  ImageFileDescription checkpoint;
  ImageFileDescription log;
  StreamOffsets checkpoint_streams;
  // The job has read and printed this much.
  StreamOffsets final_streams;
  // These two are set if the journal is on the host's own disk: see read_disk_id(). It leads back
  // to this image while it has this file of FileStates.
  uint64_t disk_id = 0;
  std::string states_name;
  TIDEMARK_FIELDS(rank, commit_count, checkpoint, log, checkpoint_streams, final_streams, disk_id,
                  states_name)
};

// The images of one node, or of all.
struct ImageSet {
  std::vector<RankImage> images;
  // Why a rank that cannot resume in main has no image, or empty.
  std::string missing_reason;
  // A resume must have the same.
  std::vector<std::string> command;
  std::string options;
  uint64_t build_id = 0;
  // The result of summarize_path_uses() for each rank.
  std::set<PathUse> path_uses;
  // For journals on the hosts' own disks: a copy of each node's entry of FileStates. It is
  // replicated like an image, so it outlasts the node's disk.
  std::vector<ImageFileDescription> state_files;
  // The encoded FileStates of the inputs in common directories among those, which every node needs.
  std::vector<Bytes> common_inputs;
  // Ranks have mapped these between the release and their cuts. They have no pages yet.
  std::vector<Region> new_regions;
  // That of a rank at its cut.
  std::optional<UnverifiedResult> unverified_result;
  TIDEMARK_FIELDS(images, missing_reason, command, options, build_id, path_uses, state_files,
                  common_inputs, new_regions, unverified_result)

  bool is_empty() const { return images.empty() && missing_reason.empty(); }
  void merge_images(const ImageSet& other);
  // These two omit the empty files.
  std::vector<ImageFileDescription> list_files() const;
  std::vector<std::string> list_file_names() const;
};

std::string encode_image_set(const ImageSet& set);
// Throws std::exception.
ImageSet decode_image_set(const std::string& text);

// The key `processes` of a manifest, which every release can read.
struct SnapshotProcesses {
  // If it is not empty, the snapshot has no images, and the other members are unset.
  std::string missing_reason;
  uint64_t build_id = 0;
  std::vector<std::string> file_names;
  // The generation's file in the undo journal.
  std::string journal_file_name;
  // See `journal_birth_time_ns`.
  uint64_t journal_inode = 0;
  // The result of encode_image_set(), for the release with `build_id`.
  std::string image_set;
  // With `journal_inode`, it tells the journal from a copy. It is 0 if it is unknown.
  int64_t journal_birth_time_ns = 0;

  bool has_images() const { return missing_reason.empty(); }
};

// Writes the first `size_bytes` of `source` durably. Throws std::exception.
ImageFileDescription write_image_file(const std::filesystem::path& directory,
                                      uint64_t barrier_count, const FileDescriptor& source,
                                      uint64_t size_bytes);
// Throws DamagedSnapshot for other contents, and otherwise as open_trusted_file().
FileDescriptor open_image_file(const std::filesystem::path& directory,
                               const ImageFileDescription& description);

// Opens a file or a directory for reading. Throws DamagedSnapshot if it is missing, and another
// std::exception unless only this user can have written it: its contents run as this user.
FileDescriptor open_trusted_file(const std::filesystem::path& path);

}  // namespace tidemark
