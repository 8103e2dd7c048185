#pragma once

#include "snapshot/peer_calls.h"
#include "snapshot/resume_point.h"

namespace tidemark {

// For one epoch: gets the coordinator's plan, and then pages from this node's copy of a part or
// else from the node that has it. Errors reach PeerCalls::Handlers::on_error.
class PageLoader {
 public:
  // `parent` is this node's in a tree of the members, or the node itself for the coordinator.
  PageLoader(PeerCalls& calls, ResumePoint& resume_point, NodeId self, NodeId parent)
      : calls_(calls), resume_point_(resume_point), self_(self), parent_(parent) {}

  // Asks the parent once, for this node and all its children.
  void request_plan(PeerCalls::ReplyHandler on_plan);
  // As in SnapshotHost. One load is in progress at a time.
  void load_pages(const std::vector<PageSet>& pages, const std::function<void()>& on_loaded);
  const std::optional<SnapshotHeader>& get_header() const { return header_; }
  std::vector<PageImage> take_images() { return std::exchange(images_, {}); }

 private:
  void accept_plan();
  // Asks this node first, unless it is known to lack the part.
  void request_pages(const ImageRequest& request);

  PeerCalls& calls_;
  ResumePoint& resume_point_;
  const NodeId self_;
  const NodeId parent_;
  // Its manifest_name is empty until the parent has answered.
  ResumePlan plan_;
  std::vector<PeerCalls::ReplyHandler> plan_waiters_;
  std::optional<SnapshotHeader> header_;
  std::vector<PartDescription> parts_;
  // The file names of the parts of which this node has no usable copy.
  std::set<std::string> remote_parts_;
  std::vector<PageImage> images_;
  size_t open_request_count_ = 0;
  std::function<void()> on_loaded_;
};

}  // namespace tidemark
