// Regroups the records of permuted view blocks into the stages of node blocks.
#pragma once

#include <optional>

#include "worker/paging/encoded_diff.h"
#include "worker/paging/worker_context.h"

namespace tidemark {

// A view block of a column strip has about one row, and a node block about 50. The records
// therefore wait in a buffer, until that is full or a request depends on them. Guarded by the
// worker's mutex.
class DiffGatherer {
 public:
  explicit DiffGatherer(WorkerContext& context) : context_(context) {}

  // Takes the place of a StageRequest for a view block with `order`, and frees the diffs.
  void add_records(const PageOrder& order, PageSet compared_pages, EncodedDiff encoded,
                   EncodedDiff checked);
  // Queues the stages of all records in the channel.
  void flush_records();
  bool has_records() const { return !pages_.empty(); }

 private:
  // The size is 0 for a page without that record.
  struct StoredRecord {
    uint32_t offset = 0;
    uint16_t size = 0;
    RecordKind kind{};
  };
  struct ComparedPage {
    uint32_t node_page = 0;
    StoredRecord encoded;
    StoredRecord checked;
  };

  // Stores the records of `encoded` in the member `record` of `pages`, which has one element for
  // each of `compared_pages`.
  void store_records(EncodedDiff& encoded, PageMask compared_pages, std::span<ComparedPage> pages,
                     StoredRecord ComparedPage::*record);
  // `pages` are distinct, ascend, and belong to one node block.
  EncodedDiff build_diff(std::span<const ComparedPage> pages, StoredRecord ComparedPage::*record);

  WorkerContext& context_;
  ArenaWriter writer_{context_.channel.get_arena()};
  // A checkpoint would contain a buffer of the heap, even after it is freed.
  std::optional<ChunkedMapping> buffer_;
  size_t used_size_ = 0;
  // In the order of their comparisons.
  std::vector<ComparedPage> pages_;
};

}  // namespace tidemark
