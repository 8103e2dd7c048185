#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/pages.h"
#include "protocol/types/configuration.h"

namespace tidemark {

// The ranks that have written one block in the last two barrier periods in which any rank did. The
// last one may be incomplete, and an earlier writer may only have initialized the block.
class BlockWriters {
 public:
  struct Writer {
    Rank rank{};
    PageMask pages = 0;
    uint64_t barrier_count = 0;
  };

  // Ignores further ranks once the list is full (I6).
  void add_pages(Rank rank, PageMask pages, uint64_t barrier_count);
  // Call when the last period is complete.
  void remove_earlier_writers();
  const std::vector<Writer>& get_writers() const { return writers_; }

 private:
  std::vector<Writer> writers_;
  uint64_t barrier_count_ = 0;
};

// Chooses among the writers of the pages that move at one barrier.
//
// Every node that writes a page needs all its changes, and so does the home's backup. If the backup
// is one of those nodes, each change takes one transfer less (see Publisher and Replicator).
//
// Each home of a block costs every writer of its pages another diff. So if a rank writes many pages
// of a block that have several other writers, such a *part* gets one home.
class HomeSelector {
 public:
  explicit HomeSelector(const Configuration& configuration)
      : configuration_(configuration), loads_(configuration.get_worker_count()) {}

  // `homes` has the main writer of each of `pages`. Replaces it with a writer whose backup also
  // writes the page, unless that would overload the writer's shard.
  void select_homes(const BlockWriters& writers, PageSet pages,
                    std::array<ShardId, kPagesPerBlock>& homes);

 private:
  struct Load {
    // The pages of which the rank is the main writer, and those that it has received.
    uint64_t main_page_count = 0;
    uint64_t assigned_page_count = 0;
    double get_ratio() const;
  };

  struct Part {
    Rank rank{};
    PageMask pages = 0;
    // The rank's load ratio with a pseudo-random fraction of `pages`.
    double load_ratio = 0;
  };

  // Returns the pages that are in no part.
  PageMask assign_parts(const std::vector<BlockWriters::Writer>& writers,
                        const std::vector<BlockWriters::Writer>& candidates, PageSet pages,
                        std::array<ShardId, kPagesPerBlock>& homes);
  // Among the `writers` that write about the most of `pages`, unless those are few.
  std::optional<Part> find_least_loaded_part(const std::vector<BlockWriters::Writer>& writers,
                                             PageSet pages) const;
  // Among the writers of page `index`.
  std::optional<Rank> find_least_loaded(const std::vector<BlockWriters::Writer>& writers,
                                        unsigned index) const;

  const Configuration& configuration_;
  // Indexed by rank.
  std::vector<Load> loads_;
};

}  // namespace tidemark
