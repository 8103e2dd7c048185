#include "protocol/placement/writer_survey.h"

namespace tidemark {
namespace {

// Sets the writer of `pages`. Those that have a writer already get kNoSoleWriter.
void add_writers(HomeTable& writers, BlockId block, const HomeTable::BlockHomes& added) {
  const HomeTable::BlockHomes* known = writers.find_block(block);
  const PageMask contested_pages = known == nullptr ? 0 : known->pages & added.pages;
  if (contested_pages == 0) return writers.assign_block(block, added);
  std::array<ShardId, kPagesPerBlock> homes{};
  for_each_page(added.pages, [&](unsigned index) {
    homes[index] =
        (contested_pages & get_page_bit(index)) != 0 ? kNoSoleWriter : added.get_home(index);
  });
  writers.assign_pages({block, added.pages}, homes);
}

void merge_replies(FirstWritersReply& total, const FirstWritersReply& part) {
  part.writers.for_each_block([&](BlockId block, const HomeTable::BlockHomes& writers) {
    add_writers(total.writers, block, writers);
  });
  total.written_regions.insert(part.written_regions.begin(), part.written_regions.end());
}

}  // namespace

void WriterSurvey::start_survey(FirstWritersQuery query, Handler on_complete) {
  on_complete_ = std::move(on_complete);
  node_.send_message(node_.self, query);
}

void WriterSurvey::add_claim(Rank rank, const std::map<BlockId, PageMask>& pages) {
  for (const auto& [block, block_pages] : pages) {
    const Region* region = node_.home_map.find_region(block);
    if (region == nullptr || block_pages == 0) continue;
    claims_.written_regions.insert(region->first_block);
    add_writers(claims_.writers, block,
                {node_.home_map.get_unmoved_pages({block, block_pages}),
                 {static_cast<uint16_t>(to_index(rank))}});
  }
  claiming_ranks_.insert(rank);
  answer_if_ready();
}

void WriterSurvey::handle_message(NodeId /*source*/, const FirstWritersQuery& query) {
  node_.send_to_children(query);
  open_query_ = query;
  answer_if_ready();
}

void WriterSurvey::answer_if_ready() {
  if (!open_query_) return;
  const auto is_waiting = [this](Rank rank) {
    return claiming_ranks_.contains(rank) || has_arrived_(rank);
  };
  const bool asks_for_claims = open_query_->asks_for_claims;
  if (asks_for_claims && !std::ranges::all_of(replicas_.get_local_ranks(), is_waiting)) return;
  open_query_.reset();
  claiming_ranks_.clear();
  FirstWritersReply reply{asks_for_claims ? HomeTable{} : policy_.take_first_writers()};
  add_stored_pages(reply);
  merge_replies(reply, std::exchange(claims_, {}));
  handle_message(node_.self, reply);
}

void WriterSurvey::add_stored_pages(FirstWritersReply& reply) const {
  for (const ShardId shard : replicas_.get_primary_shards()) {
    for (const auto& [block, pages] : replicas_.get_replica(shard).get_stored_pages()) {
      // This node may not have learned of the region yet.
      if (const Region* region = node_.home_map.find_region(block)) {
        reply.written_regions.insert(region->first_block);
      }
      const HomeTable::BlockHomes* listed = reply.writers.find_block(block);
      const PageMask other_pages = pages & (listed == nullptr ? kAllPages : ~listed->pages);
      reply.writers.assign_pages({block, node_.home_map.get_unmoved_pages({block, other_pages})},
                                 kNoSoleWriter);
    }
  }
}

void WriterSurvey::handle_message(NodeId /*source*/, const FirstWritersReply& reply) {
  merge_replies(subtree_, reply);
  if (++answered_count_ <= reply_tree_.get_children().size()) return;
  answered_count_ = 0;
  FirstWritersReply total = std::exchange(subtree_, {});
  const auto parent = reply_tree_.get_parent();
  if (!parent) return std::exchange(on_complete_, {})(total);
  const size_t size = total.writers.count_bytes();
  node_.send_message(*parent, std::move(total), size);
}

}  // namespace tidemark
