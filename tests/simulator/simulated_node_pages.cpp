// The part of SimulatedNode that checks the pages of backups and snapshots.
#include "simulator/formatting.h"
#include "simulator/simulated_node.h"

namespace tidemark::simulator {
namespace {

std::string get_region_name(const Cell& cell) {
  return fmt::format("region-{}", cell.region_index);
}

}  // namespace

void SimulatedNode::check_backup(ShardId shard, SimulatedNode& primary, const SimulatedNode& root) {
  const auto is_running = [this](const SimulatedNode* node) {
    return node->get_epoch() == get_epoch() && node->protocol_->is_running();
  };
  if (!is_running(this) || !is_running(&primary) || !is_running(&root)) return;
  const ShardReplica& expected = primary.protocol_->get_replica(shard);
  const ShardReplica& actual = protocol_->get_replica(shard);
  const HomeMap& map =
      root.protocol_->get_replica(configuration_->get_metadata_shard()).get_header().home_map;
  if (actual.get_log_index() != expected.get_log_index() || actual.get_record().lost_pages_reason ||
      protocol_->get_home_map().get_move_count() != map.get_move_count() ||
      primary.protocol_->get_home_map().get_move_count() != map.get_move_count()) {
    return loop_.count_branch("backup: not compared");
  }
  loop_.count_branch("backup: compared");
  std::set<BlockId> blocks = expected.get_used_blocks();
  blocks.merge(actual.get_used_blocks());
  for (const BlockId block : blocks) {
    const PageMask stored = expected.get_stored_pages(block) | actual.get_stored_pages(block);
    const PageMask pages =
        map.get_pages_at_home({block, stored & ~expected.get_unsent_pages(block)}, shard);
    for_each_page(pages, [&](unsigned index) {
      const auto read_page = [&](SimulatedNode& node, const ShardReplica& replica) {
        static constexpr std::array<std::byte, kPageSize> kZeroPage{};
        if ((replica.get_stored_pages(block) & get_page_bit(index)) == 0) return kZeroPage.data();
        return static_cast<const std::byte*>(node.store_.get_block(Area::replica, block)) +
               index * kPageSize;
      };
      if (std::memcmp(read_page(primary, expected), read_page(*this, actual), kPageSize) == 0)
        return;
      loop_.report_violation(
          "replicas",
          fmt::format("block {} page {} of shard {} differs between primary {} and backup {}",
                      to_index(block), index, to_index(shard), to_index(primary.member_.node),
                      to_index(member_.node)));
    });
  }
}

bool SimulatedNode::return_missing_pages(WorkerProcess& worker, ReplayPoint point,
                                         const std::vector<PageSet>& pages) {
  if (pages.empty()) return true;
  const ReplayOutcome outcome = replay_host_.read_replayed_pages(point, pages);
  if (!outcome.error.empty()) loop_.report_violation("P1", outcome.error);
  // A long replay outlasts the copy of its shard, and the epoch.
  const Ticks duration =
      context_.scenario.timing.bulk_delay * loop_.get_random().draw_one_of({1, 10, 100});
  schedule_event(loop_.draw_delay(duration), [this, &worker, outcome, epoch = get_epoch()] {
    if (!worker.is_running) return;
    loop_.count_branch(epoch == get_epoch() ? "unsent: pages from a worker's replay"
                                            : "unsent: replay across epochs");
    send_to_node(worker, [this, &worker, outcome] {
      protocol_->handle_replayed_pages(worker.rank, outcome.pages);
    });
    schedule_worker_step(worker);
  });
  return false;
}

void SimulatedNode::check_unwritten_bytes() {
  for (const BlockId block : store_.list_blocks()) {
    const Region* region = protocol_->get_home_map().find_region(block);
    if (region == nullptr) continue;
    const std::byte* stored = store_.get_block(Area::replica, block);
    std::vector bytes(stored, stored + kBlockSize);
    for (const Cell& cell : context_.scenario.program.cells) {
      if (get_region_name(cell) == region->name &&
          locate_cell(region->first_block, cell).block == block) {
        std::fill_n(&bytes[cell.offset % kBlockSize], cell.size, std::byte{});
      }
    }
    if (bytes == std::vector<std::byte>(kBlockSize)) continue;
    loop_.report_violation("regions", fmt::format("block {} of {} has bytes outside its cells",
                                                  to_index(block), region->name));
  }
}

void SimulatedNode::write_part(uint64_t barrier_count, std::vector<PageSet> pages,
                               PageOrders /*orders*/) {
  if (context_.scenario.checks_stored_pages) {
    loop_.write_trace("node {} writes its part of barrier {}: {}", to_index(member_.node),
                      barrier_count, format_value(pages));
    const std::vector<Cell>& cells = context_.scenario.program.cells;
    std::map<CellIndex, uint64_t> values;
    for (CellIndex index = 0; index < cells.size(); ++index) {
      const Cell& cell = cells[index];
      const auto region = protocol_->get_home_map().find_region(get_region_name(cell));
      if (!region) continue;
      const PageAddress address = locate_cell(region->first_block, cell);
      if ((find_pages(pages, address.block) & get_page_bit(address.index)) == 0) continue;
      std::memcpy(&values[index],
                  store_.get_block(Area::replica, address.block) + cell.offset % kBlockSize,
                  cell.size);
    }
    context_.history_checker.record_snapshot_part(get_epoch(), barrier_count, values);
  }
  const Ticks delay = loop_.draw_delay(context_.scenario.timing.bulk_delay);
  schedule_event(delay, [this, barrier_count, epoch = get_epoch()] {
    if (epoch != get_epoch()) return;
    protocol_->handle_snapshot_part(std::to_string(barrier_count));
    finish_event();
  });
}

void SimulatedNode::complete_snapshot(SnapshotHeader header, std::vector<std::string> parts) {
  loop_.count_branch("snapshot: completed");
  context_.history_checker.get_mark_checker().check_snapshot(header);
  if (context_.scenario.checks_stored_pages) {
    const std::vector<Cell>& cells = context_.scenario.program.cells;
    std::vector<CellIndex> mapped_cells;
    for (CellIndex index = 0; index < cells.size(); ++index) {
      if (std::ranges::count(header.regions, get_region_name(cells[index]), &Region::name) != 0)
        mapped_cells.push_back(index);
    }
    context_.history_checker.check_snapshot(get_epoch(), header.barrier_count, mapped_cells);
  }
  if (parts != std::vector(configuration_->members.size(), std::to_string(header.barrier_count))) {
    loop_.report_violation("snapshots", "not every member has written one part of this barrier");
  }
}

const std::optional<SnapshotHeader>& SimulatedNode::get_initial_header() const {
  static const std::optional<SnapshotHeader> no_header;
  return no_header;
}

}  // namespace tidemark::simulator
