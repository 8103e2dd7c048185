#include "membership/machine/requester.h"

#include <utility>

namespace tidemark::membership {
namespace {

constexpr Duration kRepeatInterval = 100ms;
constexpr Duration kFallbackInterval = 400ms;
constexpr Duration kDelayThreshold = 1s;
constexpr Duration kIsolatedResultTimeout = 3s;

}  // namespace

void Requester::report_worker_failure(Rank rank, uint32_t incarnation, bool must_relocate) {
  uint32_t& failed_incarnation = failed_incarnations_[rank];
  failed_incarnation = std::max(failed_incarnation, incarnation);
  if (must_relocate) relocated_incarnations_.emplace(rank, incarnation);
}

void Requester::report_copies_complete(Epoch epoch, bool can_move_ranks,
                                       std::string move_obstacle) {
  if (copied_epoch_ && epoch < *copied_epoch_) return;
  copied_epoch_ = epoch;
  can_move_ranks_ = can_move_ranks;
  move_obstacle_ = std::move(move_obstacle);
}

void Requester::report_result(JobResult result) {
  if (result_) return;
  result_ = std::move(result);
  majority_time_ = view_.now;
}

void Requester::handle_record() {
  first_request_time_.reset();
  send_time_ = kDistantPast;
  eviction_recipients_.clear();
}

// A request outlives its last repetition, and would evict a node that has answered meanwhile.
void Requester::retract_evictions(const ChangeRequest& request) {
  for (const NodeId node : std::exchange(eviction_recipients_, {})) send_request(node, request);
}

ChangeRequest Requester::create_request(const FailureAssessment& assessment) const {
  const Configuration& configuration = view_.record->configuration;
  // Any other result of an isolated node may be due to its isolation.
  const bool is_result_valid = result_ && (result_->is_interruption() || prober_.has_majority());
  ChangeRequest request{.evictions = assessment.evictions,
                        .are_copies_complete = copied_epoch_ == configuration.epoch,
                        .can_move_ranks = can_move_ranks_,
                        .result = is_result_valid ? result_ : std::nullopt,
                        .withdrawal = assessment.withdrawal,
                        .drains = assessment.drains,
                        .copy_refusal = assessment.copy_refusal};
  if (request.are_copies_complete) request.move_obstacle = move_obstacle_;
  for (const auto& [rank, incarnation] : failed_incarnations_) {
    if (configuration.get_placement(to_shard(rank)).incarnation <= incarnation) {
      request.failed_ranks.push_back(rank);
      if (relocated_incarnations_.contains({rank, incarnation}))
        request.relocated_ranks.push_back(rank);
    }
  }
  return request;
}

void Requester::send_due_requests(const FailureAssessment& assessment) {
  ChangeRequest request = create_request(assessment);
  const size_t item_count = request.get_item_count();
  if (request.evictions.empty()) retract_evictions(request);
  if (item_count == 0) return handle_record();
  if (request.result) majority_time_ = view_.now;
  if (!first_request_time_) first_request_time_ = view_.now;
  // The job makes progress while only a withdrawal waits, or copies that it does not depend on.
  const bool has_optional_copies =
      request.are_copies_complete && !view_.record->configuration.is_degraded;
  is_blocking_ = item_count > size_t{request.withdrawal.has_value()} + request.drains.size() +
                                  size_t{has_optional_copies};
  is_awaiting_lease_ =
      std::ranges::count(request.evictions, EvictionCause::closed, &Eviction::cause) != 0;
  if (item_count == sent_item_count_ && view_.now - send_time_ < kRepeatInterval) return;
  sent_item_count_ = item_count;
  send_time_ = view_.now;

  std::set<NodeId> evicted_nodes;
  for (const Eviction& eviction : request.evictions) evicted_nodes.insert(eviction.node);
  send_request(detector_.get_coordinator(evicted_nodes), request);
  const size_t attempt_index = (view_.now - *first_request_time_) / kFallbackInterval;
  if (attempt_index == 0) return;
  ++request.fallback_index;
  send_request(view_.get_node(), request);
  const std::vector<NodeId> others = view_.get_ring_neighbours(2);
  if (attempt_index == 1 || others.empty()) return;
  ++request.fallback_index;
  send_request(others[attempt_index % others.size()], request);
}

void Requester::send_request(NodeId destination, const ChangeRequest& request) {
  if (!request.evictions.empty()) eviction_recipients_.insert(destination);
  if (destination == view_.get_node()) return proposer_.handle_request(destination, request);
  view_.send_datagram(destination, request);
}

std::optional<JobResult> Requester::get_local_result() const {
  const Duration timeout = kIsolatedResultTimeout + view_.get_contact_grace();
  return view_.now - majority_time_ >= timeout ? result_ : std::nullopt;
}

bool Requester::is_delayed() const {
  const Duration threshold = kDelayThreshold + (is_awaiting_lease_ ? view_.get_lease_length() : 0s);
  return is_blocking_ && first_request_time_ && view_.now - *first_request_time_ >= threshold;
}

}  // namespace tidemark::membership
