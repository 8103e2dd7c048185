#include "snapshot/page_loader.h"

#include <spdlog/spdlog.h>

#include "snapshot/generation.h"

namespace tidemark {

void PageLoader::request_plan(PeerCalls::ReplyHandler on_plan) {
  if (!plan_.manifest_name.empty()) return on_plan(plan_);
  plan_waiters_.push_back(std::move(on_plan));
  if (plan_waiters_.size() != 1) return;
  calls_.call_node<ResumePlan>(parent_, PlanRequest{}, [this](ResumePlan plan) {
    plan_ = std::move(plan);
    for (const auto& waiter : std::exchange(plan_waiters_, {})) waiter(plan_);
  });
}

void PageLoader::load_pages(const std::vector<PageSet>& pages,
                            const std::function<void()>& on_loaded) {
  if (!header_) {
    return request_plan([=, this](const PeerReply& /*plan*/) {
      accept_plan();
      load_pages(pages, on_loaded);
    });
  }
  on_loaded_ = on_loaded;
  for (const PartDescription& part : parts_) {
    ImageRequest request{part};
    const BlockRanges& blocks = plan_.sources.at(part.file_name).blocks;
    std::ranges::copy_if(pages, std::back_inserter(request.pages),
                         [&](PageSet set) { return contains_block(blocks, set.block); });
    if (request.pages.empty()) continue;
    ++open_request_count_;
    request_pages(request);
  }
  if (open_request_count_ == 0) on_loaded();
}

void PageLoader::accept_plan() {
  const Manifest manifest = decode_manifest(plan_.manifest_text);
  const SnapshotFileName name = parse_file_name(plan_.manifest_name).value();
  resume_point_.record_generation(
      {name.barrier_count, name.id, manifest.lineage_id, plan_.newest_checksum,
       manifest.predecessor_checksum, plan_.has_images},
      manifest.base_address);
  header_ = manifest.header;
  header_->rollback_warning = plan_.unverified_reason;
  std::ranges::copy_if(manifest.parts, std::back_inserter(parts_),
                       [](const PartDescription& part) { return part.size_bytes != 0; });
  spdlog::info("reading the snapshot's pages");
}

void PageLoader::request_pages(const ImageRequest& request) {
  const NodeId holder = plan_.sources.at(request.part.file_name).node;
  const NodeId node = remote_parts_.contains(request.part.file_name) ? holder : self_;
  calls_.call_node<ImageReply>(node, request, [=, this](const ImageReply& reply) {
    if (reply.damage.empty()) {
      images_.insert(images_.end(), reply.images.begin(), reply.images.end());
      if (--open_request_count_ == 0) std::exchange(on_loaded_, {})();
    } else if (node != holder) {
      remote_parts_.insert(request.part.file_name);
      request_pages(request);
    } else {
      throw DamagedSnapshot(
          describe_page_error(reply.damage, resume_point_.get_directory() / plan_.manifest_name));
    }
  });
}

}  // namespace tidemark
