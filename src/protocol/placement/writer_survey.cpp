#include "protocol/placement/writer_survey.h"

namespace tidemark {
namespace {

void merge_replies(FirstWritersReply& total, const FirstWritersReply& part) {
  total.writers.merge_table(part.writers);
  total.written_regions.insert(part.written_regions.begin(), part.written_regions.end());
}

}  // namespace

void WriterSurvey::start_survey(Handler on_complete) {
  on_complete_ = std::move(on_complete);
  node_.send_message(node_.self, FirstWritersQuery{});
}

void WriterSurvey::handle_message(NodeId /*source*/, const FirstWritersQuery& query) {
  node_.send_to_children(query);
  FirstWritersReply reply{policy_.take_first_writers()};
  add_stored_pages(reply);
  handle_message(node_.self, reply);
}

void WriterSurvey::add_stored_pages(FirstWritersReply& reply) const {
  for (const ShardId shard : replicas_.get_primary_shards()) {
    for (const auto& [block, pages] : replicas_.get_replica(shard).get_stored_pages()) {
      // A late shard copy may have left pages of a freed region.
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
