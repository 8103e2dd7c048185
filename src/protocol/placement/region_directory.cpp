#include "protocol/placement/region_directory.h"

#include <fmt/format.h>

#include "common/heap_regions.h"

namespace tidemark {
namespace {

constexpr size_t kMaxRegionCount = 16384;

// Returns the sizes of the regions that tdm_map_heap has yet to create after `request`. They are
// reserved from the creation of the arenas on, so that the call creates all of its regions or none.
std::vector<uint64_t> find_reserved_sizes(const HomeMap& map, const RegionRequest& request,
                                          uint64_t worker_count) {
  const uint64_t heap_size =
      request.name == kHeapRegionName
          ? std::min<uint64_t>(request.size, kAddressSpaceSize)
          : map.find_region(std::string(kHeapRegionName)).value_or(Region{}).size;
  std::vector<uint64_t> sizes;
  for (const auto& [name, size] :
       {std::pair{kHeapArenaSizeRegionName, heap_size / worker_count / kPageSize},
        {kHeapOverflowRegionName, get_overflow_size(heap_size, worker_count)}}) {
    if (size != 0 && name != request.name && !map.find_region(std::string(name)))
      sizes.push_back(size);
  }
  return sizes;
}

std::string describe_request(const RegionRequest& request) {
  return fmt::format("region \"{}\" with size = {}", request.name, request.size);
}

}  // namespace

void RegionDirectory::map_region(const MapRegionRequest& request, MapHandler on_mapped) {
  if (request.size == 0) {
    return on_mapped(
        {.existing_size = home_map_.find_region(request.name).value_or(Region{}).size});
  }
  find_region(
      {request.name, request.size, request.array_type}, [on_mapped](const RegionReply& reply) {
        if (!reply.region) return on_mapped({TDM_ERROR_OUT_OF_MEMORY, reply.error_message});
        if (reply.region->size == reply.request.size) {
          return on_mapped({.first_block = reply.region->first_block,
                            .array_type = reply.region->array_type,
                            .creation_number = reply.region->creation_number});
        }
        on_mapped({TDM_ERROR_INVALID_ARGUMENT,
                   fmt::format("size = {}, but region \"{}\" exists with size {}",
                               reply.request.size, reply.request.name, reply.region->size)});
      });
}

void RegionDirectory::handle_message(NodeId source, const RegionRequest& request) {
  find_region(request,
              [this, source](const RegionReply& reply) { node_.send_message(source, reply); });
}

void RegionDirectory::find_region(const RegionRequest& request, ReplyHandler on_reply) {
  if (const auto region = home_map_.find_region(request.name)) {
    return on_reply({request, region});
  }
  std::vector<ReplyHandler>& waiters = waiters_[request];
  waiters.push_back(std::move(on_reply));
  if (waiters.size() > 1) return;
  if (const auto parent = node_.tree.get_parent()) return node_.send_message(*parent, request);
  create_region(request);
}

void RegionDirectory::create_region(const RegionRequest& request) {
  const ShardId metadata = node_.configuration->get_metadata_shard();
  const HomeMap& map = replicas_.get_replica(metadata).get_header().home_map;
  RegionReply reply{request, map.find_region(request.name)};
  if (!reply.region) {
    allocate_region(map, reply);
    if (reply.region) log_.append_entry(metadata, RegionEntry{*reply.region});
  }
  log_.await_replication({metadata}, [this, reply] { handle_message(node_.self, reply); });
}

BlockRange RegionDirectory::find_unused_range(const HomeMap& map, uint64_t size) const {
  if (to_index(map.get_end_block()) * kBlockSize < node_.options.min_reclaiming_offset)
    return {map.get_end_block(), BlockId{kBlockCount}};
  std::multimap<BlockId, BlockId> used_ranges{{BlockId{kBlockCount}, BlockId{kBlockCount}}};
  for (const Region& region : map.get_regions())
    used_ranges.emplace(region.first_block, region.get_end_block());
  // The metadata shard retires and reclaims blocks before the barrier's release, and the nodes at
  // it.
  for (const HomeMap* version : {&map, &std::as_const(home_map_)})
    used_ranges.insert(version->get_retired_ranges().begin(), version->get_retired_ranges().end());
  BlockRange largest;
  BlockId block{};
  for (const auto& [begin, end] : used_ranges) {
    if (const BlockRange range{block, std::max(block, begin)}; range.size() > largest.size())
      largest = range;
    if (largest.size() * kBlockSize >= size) break;
    block = std::max(block, end);
  }
  return largest;
}

void RegionDirectory::allocate_region(const HomeMap& map, RegionReply& reply) const {
  const RegionRequest& request = reply.request;
  const std::vector<uint64_t> reserved_sizes =
      find_reserved_sizes(map, request, node_.configuration->get_worker_count());
  uint64_t reserved_size = 0;
  for (const uint64_t size : reserved_sizes)
    reserved_size += to_index(Region{.size = size}.get_end_block()) * kBlockSize;
  const BlockRange range =
      find_unused_range(map, std::min<uint64_t>(request.size, kAddressSpaceSize) + reserved_size);
  const uint64_t free_size = subtract_saturating(range.size() * kBlockSize, reserved_size);
  if (map.get_region_count() + reserved_sizes.size() >= kMaxRegionCount) {
    reply.error_message = fmt::format("{} exceeds the limit of {} regions",
                                      describe_request(request), kMaxRegionCount);
  } else if (request.size > free_size) {
    reply.error_message = fmt::format("{} exceeds the remaining shared address space of {} bytes",
                                      describe_request(request), free_size);
  } else {
    reply.error_message = check_capacity(map, request);
  }
  if (!reply.error_message.empty()) return;
  reply.region = Region{request.name, request.size, range.begin, request.array_type};
  reply.region->creation_number = map.get_next_creation_number();
}

std::string RegionDirectory::check_capacity(const HomeMap& map,
                                            const RegionRequest& request) const {
  if (is_charged_by_use(request.name)) return "";
  const JobShape job = node_.get_job_shape(map.get_charged_page_count() * kPageSize + request.size);
  const uint64_t node_size = job.mapped_bytes * job.get_load().shard_count / job.worker_count;
  const MemoryBudget budget(node_.options.memory_limit_bytes);
  if (node_size <= budget.get_max_replica_bytes()) return "";
  return fmt::format(
      "{} brings all regions to {} bytes; {} copies need {} bytes on the fullest of {} nodes, "
      "which "
      "exceeds the {} bytes that replicas may take of the memory limit of {} bytes "
      "(--memory-limit, or the cgroup or physical memory)",
      describe_request(request), job.mapped_bytes, job.replica_count, node_size, job.node_count,
      budget.get_max_replica_bytes(), budget.get_limit_bytes());
}

void RegionDirectory::handle_message(NodeId /*source*/, const RegionReply& reply) {
  if (reply.region && !home_map_.find_region(reply.region->name)) {
    home_map_.add_region(*reply.region);
    first_touches_.add_region(*reply.region);
    // This announcement answers no request. One that is still on its way would outlive its call,
    // and could create the region again after a barrier has freed it.
    node_.send_to_children(RegionReply{.region = reply.region});
  }
  const auto waiters = waiters_.extract(reply.request);
  if (waiters.empty()) return;
  for (const ReplyHandler& on_reply : waiters.mapped()) on_reply(reply);
}

}  // namespace tidemark
