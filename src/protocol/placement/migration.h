#pragma once

#include "protocol/coherence/coherence.h"
#include "protocol/placement/first_touch_survey.h"
#include "protocol/placement/writer_survey.h"
#include "protocol/replication/transfer_queue.h"

namespace tidemark {

// Moves homes while every rank waits at a barrier: copies the pages to all replicas of their new
// homes, switches the map with one entry of the metadata shard, and then deletes the old copies.
// Recovery deletes whichever copies the map does not name. The same pass over the tree
// collects the contents of pages that become combined, and precedes the freeing of regions.
class Migration final : public BarrierParticipant {
 public:
  Migration(const Endpoint<PlacementMessage>& node, HomeMap& home_map, ReplicaSet& replicas,
            ReplicatedLog& log, TransferQueue& transfers, Sequencer& sequencer,
            Coherence& coherence, MigrationPolicy& policy, FirstTouchSurvey& first_touches)
      : node_(node),
        home_map_(home_map),
        replicas_(replicas),
        log_(log),
        transfers_(transfers),
        sequencer_(sequencer),
        coherence_(coherence),
        policy_(policy),
        first_touches_(first_touches),
        table_tree_(*node.configuration, node.self,
                    std::min(kTableTreeFanout,
                             node.options.get_tree_fanout(node.configuration->members.size()))),
        survey_(node, table_tree_, replicas, policy) {}

  void merge_arrival(BarrierArrive& total, const BarrierArrive& part) override;
  void build_arrival(BarrierArrive& total) override { policy_.add_proposals(total); }
  // Continues once the map has switched, or at once if there is nothing to do.
  void prepare_release(BarrierArrive& total, BarrierRelease& release,
                       Continuation on_prepared) override;
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;

  // During recovery: adopts the metadata shard's map, and frees the pages that it does not name.
  void restore_home_map(HomeMap update);

  void handle_message(NodeId source, const FirstWritersQuery& query) {
    survey_.handle_message(source, query);
  }
  void handle_message(NodeId source, const FirstWritersReply& reply) {
    survey_.handle_message(source, reply);
  }
  void handle_message(NodeId source, MigrationPrepare& prepare);
  void handle_message(NodeId source, MigrationPages& pages);
  void handle_message(NodeId source, const MigrationReady& ready);

 private:
  static constexpr size_t kTableTreeFanout = 4;

  // Receives the pages that become combined.
  using SwitchHandler = std::function<void(std::vector<PageImage>)>;
  // The pages of one MigrationPages message, with their new homes.
  struct Batch {
    std::vector<std::pair<ShardId, PageSet>> pages;
    size_t page_count = 0;
  };

  // The root calls this.
  void start_migration(const FirstWritersReply& first_writes, const BarrierArrive& total,
                       SwitchHandler on_switched);
  // A superset of the exclusive pages that the plan moves, combines or frees.
  std::vector<PageSet> list_recalled_pages();
  void replicate_old_homes();
  void send_pages();
  void add_transfer(NodeId destination, Batch batch);
  // Frees whatever this node has of `blocks`, which are in no region.
  void free_blocks(BlockRange blocks);

  const Endpoint<PlacementMessage>& node_;
  HomeMap& home_map_;
  ReplicaSet& replicas_;
  ReplicatedLog& log_;
  TransferQueue& transfers_;
  Sequencer& sequencer_;
  Coherence& coherence_;
  MigrationPolicy& policy_;
  FirstTouchSurvey& first_touches_;
  // Surveys go up this tree and plans down it. A table of column strips has 600 kB for each GB.
  const NodeTree table_tree_;
  WriterSurvey survey_;
  MigrationPrepare plan_;
  MigrationReady subtree_;
  // How many of this node and its children are still transferring pages.
  size_t unready_count_ = 0;
  SwitchHandler on_switched_;
};

}  // namespace tidemark
