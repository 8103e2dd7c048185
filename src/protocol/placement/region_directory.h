#pragma once

#include <map>

#include "protocol/placement/first_touch_survey.h"
#include "protocol/placement/messages.h"
#include "protocol/replication/replicated_log.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Finds and creates regions, for one epoch. Requests combine on their way up the tree. The root
// allocates addresses, and answers once the metadata shard has saved them.
class RegionDirectory {
 public:
  using MapHandler = std::function<void(RegionMapped)>;

  RegionDirectory(const Endpoint<PlacementMessage>& node, HomeMap& home_map, ReplicatedLog& log,
                  FirstTouchSurvey& first_touches)
      : node_(node),
        home_map_(home_map),
        log_(log),
        replicas_(log.get_replicas()),
        first_touches_(first_touches) {}

  void map_region(const MapRegionRequest& request, MapHandler on_mapped);
  FirstTouchSurvey& get_first_touches() { return first_touches_; }
  void handle_message(NodeId source, const RegionRequest& request);
  void handle_message(NodeId source, const RegionReply& reply);

 private:
  using ReplyHandler = std::function<void(const RegionReply&)>;

  void find_region(const RegionRequest& request, ReplyHandler on_reply);
  void create_region(const RegionRequest& request);
  // The first unused range with `size` bytes, or else the largest.
  BlockRange find_unused_range(const HomeMap& map, uint64_t size) const;
  // Sets the reply's region, or says why it does not fit.
  void allocate_region(const HomeMap& map, RegionReply& reply) const;
  // Returns why the replicas do not fit, or an empty string.
  std::string check_capacity(const HomeMap& map, const RegionRequest& request) const;

  const Endpoint<PlacementMessage>& node_;
  HomeMap& home_map_;
  ReplicatedLog& log_;
  const ReplicaSet& replicas_;
  FirstTouchSurvey& first_touches_;
  std::map<RegionRequest, std::vector<ReplyHandler>> waiters_;
};

}  // namespace tidemark
