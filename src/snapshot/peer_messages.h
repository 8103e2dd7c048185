// Messages of Service::snapshot. Each request has one reply.
#pragma once

#include <set>
#include <variant>

#include "snapshot/epoch_record.h"
#include "snapshot/part.h"
#include "snapshot/process_request.h"

namespace tidemark {

// Reply: ManifestList, without the manifests that have these names.
struct ManifestQuery {
  std::set<std::string> known_names;
  TIDEMARK_FIELDS(known_names)
};

// Both by file name.
struct ManifestList {
  std::map<std::string, std::string> texts;
  std::map<std::string, std::string> damage;
  TIDEMARK_FIELDS(texts, damage)
};

// Reply: PartList, without the parts that the node lacks. The node verifies all their pages.
struct PartQuery {
  std::vector<PartDescription> parts;
  TIDEMARK_FIELDS(parts)
};

// Both by file name.
struct PartList {
  std::map<std::string, BlockRanges> blocks;
  std::map<std::string, std::string> damage;
  TIDEMARK_FIELDS(blocks, damage)
};

// To a node's parent, which passes it on towards the coordinator. Reply: ResumePlan.
struct PlanRequest {
  TIDEMARK_FIELDS()
};

// The generation from which the job starts.
struct ResumePlan {
  struct Source {
    // Has an intact copy of the part.
    NodeId node{};
    BlockRanges blocks;
    TIDEMARK_FIELDS(node, blocks)
  };
  std::string manifest_name;
  std::string manifest_text;
  // By the file names of the parts that have pages.
  std::map<std::string, Source> sources;
  // Of the newest manifest, whether the plan uses or skips it.
  uint64_t newest_checksum = 0;
  // The ranks continue from the generation's images, and the files are rolled back.
  bool has_images = false;
  // Why that rollback may be incomplete, or empty.
  std::string unverified_reason;
  TIDEMARK_FIELDS(manifest_name, manifest_text, sources, newest_checksum, has_images,
                  unverified_reason)
};

// Reply: ImageReply.
struct ImageRequest {
  PartDescription part;
  std::vector<PageSet> pages;
  TIDEMARK_FIELDS(part, pages)
};

struct ImageReply {
  std::vector<PageImage> images;
  std::string damage;
  TIDEMARK_FIELDS(images, damage)
};

// From the coordinator, if the nodes do not share the directory. Reply: Inventory.
struct PublishRequest {
  std::string manifest_text;
  // The manifests that the reply omits.
  std::set<std::string> known_names;
  TIDEMARK_FIELDS(manifest_text, known_names)
};

// The generations in a --snapshot-directory.
struct Inventory {
  // The file names of the parts, by the file name of their manifest.
  std::map<std::string, std::vector<std::string>> generations;
  // The parts of all manifests whose size and index have been verified.
  std::set<std::string> intact_parts;
  // If it is not empty, the snapshot fails.
  std::string error;
  // Those of `generations` whose processes can continue. Their images count as parts.
  std::set<std::string> generations_with_images;
  TIDEMARK_FIELDS(generations, intact_parts, error, generations_with_images)
};

// For a node whose directory has the manifest but not `part`.
struct CopyRequest {
  PartDescription part;
  NodeId source{};
  // As in ChunkRequest.
  bool is_for_resume = false;
  TIDEMARK_FIELDS(part, source, is_for_resume)
};

struct CopyReply {
  // It is empty if the copy is durable.
  std::string error;
  TIDEMARK_FIELDS(error)
};

// From the coordinator to the nodes in `copies`. Each makes its own. Reply: CopyErrors.
struct CopyPlan {
  std::map<NodeId, std::vector<CopyRequest>> copies;
  // The job or a user waits for them, unlike for those of --snapshot-interval.
  bool is_urgent = false;
  TIDEMARK_FIELDS(copies, is_urgent)
};

// By file name. The other copies are durable.
struct CopyErrors {
  std::map<std::string, std::string> errors;
  TIDEMARK_FIELDS(errors)
};

// For a file in the --snapshot-directory. Reply: ChunkReply.
struct ChunkRequest {
  std::string file_name;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  // The file is in the --resume directory instead.
  bool is_for_resume = false;
  TIDEMARK_FIELDS(file_name, offset, size_bytes, is_for_resume)
};

struct ChunkReply {
  Bytes bytes;
  std::string error;
  TIDEMARK_FIELDS(bytes, error)
};

// From the coordinator, if the nodes do not share the directory. Reply: Acknowledgement.
struct SnapshotResult {
  uint64_t barrier_count = 0;
  // After a success: the files of lower barriers that remain.
  std::set<std::string> kept_names;
  // After a failure: the snapshot's files.
  std::vector<std::string> failed_names;
  TIDEMARK_FIELDS(barrier_count, kept_names, failed_names)
};

// From the coordinator, after the failure of a snapshot that was to stop the job. Reply:
// Acknowledgement.
struct StopCancellation {
  TIDEMARK_FIELDS()
};

// Reply: FileList, of the --resume directory.
struct FileQuery {
  TIDEMARK_FIELDS()
};

struct FileList {
  // It is equal for the nodes of one host that share the directory.
  std::string directory_id;
  std::set<std::string> file_names;
  TIDEMARK_FIELDS(directory_id, file_names)
};

// A datagram to the coordinator of `epoch`; see DrainSnapshot. Reply: DrainReply, once it is known.
struct DrainQuery {
  Epoch epoch{};
  TIDEMARK_FIELDS(epoch)
};

struct DrainReply {
  Epoch epoch{};
  // If it is empty, a resume needs no other disks than those of the members of `epoch`.
  std::string error;
  TIDEMARK_FIELDS(epoch, error)
};

// Asks for ProcessStage::trial. Reply: RollbackReply.
struct TrialRequest {
  std::string manifest_text;
  std::vector<std::string> restored_paths;
  TIDEMARK_FIELDS(manifest_text, restored_paths)
};

// The next six are for images on the hosts' own disks; see local_journal.h.
// Reply: DiskSurvey, of the --resume directory. The node verifies the images that it has.
struct DiskQuery {
  std::string manifest_name;
  uint64_t barrier_count = 0;
  // As in SnapshotProcesses.
  std::string image_set;
  // As in ProcessRequest.
  bool needs_rollback = false;
  uint64_t lineage_id = 0;
  TIDEMARK_FIELDS(manifest_name, barrier_count, image_set, needs_rollback, lineage_id)
};

struct DiskSurvey {
  uint64_t disk_id = 0;
  // Both by file name.
  std::set<std::string> intact_images;
  std::map<std::string, std::string> damage;
  // Why this disk's journal does not lead to the generation, or empty.
  std::string journal_damage;
  // The reason of one MarkRequest since the barrier, by its disk.
  std::map<uint64_t, std::string> shared_marks;
  std::map<uint64_t, std::string> own_marks;
  std::vector<EpochRecord> epoch_records;
  TIDEMARK_FIELDS(disk_id, intact_images, damage, journal_damage, shared_marks, own_marks,
                  epoch_records)
};

// To one node of each disk. Reply: RollbackReply.
struct RollbackRequest {
  std::string manifest_name;
  std::string manifest_text;
  // As in ProcessRequest.
  bool needs_rollback = false;
  bool has_other_journals = false;
  ProcessStage stage = ProcessStage::plan;
  TIDEMARK_FIELDS(manifest_name, manifest_text, needs_rollback, has_other_journals, stage)
};

// As in ProcessOutcome.
struct RollbackReply {
  std::string error;
  std::string unverified_reason;
  TIDEMARK_FIELDS(error, unverified_reason)
};

// Only the journal of `disk_id` can undo a change after this barrier. Reply: CopyReply.
struct MarkRequest {
  uint64_t barrier_count = 0;
  uint64_t disk_id = 0;
  std::string reason;
  // Otherwise it concerns only files on that host's own disks.
  bool is_shared = true;
  uint64_t lineage_id = 0;
  TIDEMARK_FIELDS(barrier_count, disk_id, reason, is_shared, lineage_id)
};

// All changes after this barrier are undone. Reply: Acknowledgement.
struct MarkRemoval {
  uint64_t barrier_count = 0;
  uint64_t lineage_id = 0;
  TIDEMARK_FIELDS(barrier_count, lineage_id)
};

struct Acknowledgement {
  TIDEMARK_FIELDS()
};

// Replaces any reply, and ends the job.
struct PeerError {
  std::string message;
  TIDEMARK_FIELDS(message)
};

using PeerRequest =
    std::variant<ManifestQuery, PartQuery, PlanRequest, ImageRequest, PublishRequest,
                 SnapshotResult, StopCancellation, CopyPlan, ChunkRequest, DiskQuery,
                 RollbackRequest, MarkRequest, MarkRemoval, FileQuery, DrainQuery, TrialRequest>;
using PeerReply = std::variant<ManifestList, PartList, ResumePlan, ImageReply, Inventory,
                               Acknowledgement, PeerError, CopyReply, ChunkReply, DiskSurvey,
                               RollbackReply, FileList, DrainReply, CopyErrors>;

}  // namespace tidemark
