#include "protocol/placement/home_selector.h"

#include <algorithm>
#include <map>

namespace tidemark {
namespace {

constexpr size_t kMaxBlockWriterCount = 512;
// Below the imbalance at which MigrationPolicy::admit_moves() refuses pages.
constexpr double kMaxLoadRatio = 1.75;

}  // namespace

void BlockWriters::add_pages(Rank rank, PageMask pages, uint64_t barrier_count) {
  if (barrier_count != barrier_count_) remove_earlier_writers();
  barrier_count_ = barrier_count;
  const auto writer = std::ranges::lower_bound(writers_, rank, {}, &Writer::rank);
  if (writer != writers_.end() && writer->rank == rank) {
    writer->pages |= pages;
    writer->barrier_count = barrier_count;
  } else if (pages != 0 && writers_.size() < kMaxBlockWriterCount) {
    writers_.insert(writer, {rank, pages, barrier_count});
  }
}

void BlockWriters::remove_earlier_writers() {
  std::erase_if(writers_,
                [this](const Writer& writer) { return writer.barrier_count != barrier_count_; });
}

double HomeSelector::Load::get_ratio() const {
  return static_cast<double>(assigned_page_count) / static_cast<double>(main_page_count + 1);
}

void HomeSelector::select_homes(const BlockWriters& writers, PageMask pages,
                                std::array<ShardId, kPagesPerBlock>& homes) {
  if (pages == 0) return;
  std::map<NodeId, PageMask> node_pages;
  for (const BlockWriters::Writer& writer : writers.get_writers()) {
    node_pages[configuration_.get_primary(to_shard(writer.rank))] |= writer.pages;
  }
  // For each writer, its pages that one of its backups writes too.
  std::vector<BlockWriters::Writer> candidates;
  for (const BlockWriters::Writer& writer : writers.get_writers()) {
    PageMask backup_pages = 0;
    for (const Replica& backup : configuration_.get_backups(to_shard(writer.rank))) {
      if (node_pages.contains(backup.node)) backup_pages |= node_pages.at(backup.node);
    }
    if ((backup_pages &= writer.pages & pages) != 0)
      candidates.push_back({writer.rank, backup_pages});
  }
  for_each_page(pages, [&](unsigned index) {
    ++loads_[to_index(homes[index])].main_page_count;
    if (std::optional<Rank> rank = find_least_loaded(candidates, index)) {
      // The main writer may be full too, or need its remaining capacity for other pages.
      if (loads_[to_index(*rank)].get_ratio() >= kMaxLoadRatio) {
        rank = find_least_loaded(writers.get_writers(), index);
      }
      homes[index] = to_shard(*rank);
    }
    ++loads_[to_index(homes[index])].assigned_page_count;
  });
}

std::optional<Rank> HomeSelector::find_least_loaded(
    const std::vector<BlockWriters::Writer>& writers, unsigned index) const {
  std::optional<Rank> best;
  for (const auto& [rank, pages, barrier_count] : writers) {
    if ((pages & get_page_bit(index)) == 0) continue;
    if (!best || loads_[to_index(rank)].get_ratio() < loads_[to_index(*best)].get_ratio())
      best = rank;
  }
  return best;
}

}  // namespace tidemark
