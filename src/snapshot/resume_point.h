#pragma once

#include <filesystem>
#include <functional>
#include <stdexcept>
#include <vector>

#include "common/bytes.h"
#include "snapshot/format.h"
#include "snapshot/snapshot_options.h"

namespace tidemark {

// The job must end, with this reason.
struct ResumeError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The generation from which a job starts, if any. A failure during the restoration leads to a
// second choice, which must equal the first. Outlives the node's incarnations. One thread calls it.
// Throws ResumeError.
class ResumePoint {
 public:
  struct GenerationId {
    // Of the manifest in use. The checksum is 0 until the generation is known.
    uint64_t barrier_count = 0;
    uint64_t checksum = 0;
    uint64_t lineage_id = 0;
    // As in ResumePlan.
    uint64_t newest_checksum = 0;
    // As in Manifest.
    uint64_t predecessor_checksum = 0;
    // As in ResumePlan. The encoding has the size of this structure.
    uint64_t has_images = 0;
    TIDEMARK_FIELDS(barrier_count, checksum, lineage_id, newest_checksum, predecessor_checksum,
                    has_images)
  };

  ResumePoint(const SnapshotOptions& options, uint64_t base_address)
      : directory_(options.resume_directory), base_address_(base_address) {}

  // Empty unless the job resumes.
  const std::filesystem::path& get_directory() const { return directory_; }
  // Throws unless a generation with `base_address` suits the job.
  void check_base_address(uint64_t base_address) const;
  // Precedes any use of a generation.
  void record_generation(const GenerationId& id, uint64_t base_address);
  const GenerationId& get_id() const { return id_; }
  // `handler` may be empty. It runs when the generation becomes known.
  void set_generation_handler(std::function<void()> handler) {
    on_generation_ = std::move(handler);
  }

  // In a job that resumes, every protocol message ends with the ID of the generation that its
  // sender or an earlier one has used, or with 0.
  void append_id(std::vector<Bytes>& message_pieces) const;
  // Returns the message without it.
  Bytes check_id(Bytes message);

 private:
  void record_id(const GenerationId& id);

  std::filesystem::path directory_;
  uint64_t base_address_;
  GenerationId id_;
  std::function<void()> on_generation_;
};

}  // namespace tidemark
