#include "snapshot/drain_snapshot.h"

namespace tidemark {
namespace {

constexpr std::chrono::seconds kRetryDelay{10};

}  // namespace

void DrainSnapshot::send_query(const Configuration& configuration) {
  calls_.send_datagram(configuration.get_primary(configuration.get_metadata_shard()),
                       DrainQuery{configuration.epoch}, [this](PeerReply reply) {
                         DrainReply& answer = std::get<DrainReply>(reply);
                         if (answer.epoch >= last_reply_.epoch) last_reply_ = std::move(answer);
                       });
}

void DrainSnapshot::record_outcome(std::string error) {
  request_epoch_ = {};
  retry_time_ = Clock::now() + kRetryDelay;
  // A failed snapshot removes no earlier one.
  if (outcome_.epoch != calls_.get_epoch() || !outcome_.error.empty())
    outcome_ = {calls_.get_epoch(), std::move(error)};
}

void DrainSnapshot::handle_query(const DrainQuery& query,
                                 const PeerCalls::ReplyHandler& send_reply) {
  const Epoch epoch = calls_.get_epoch();
  // In another epoch, this node need not be the coordinator.
  if (query.epoch != epoch) return;
  if (!has_local_snapshot_) return send_reply(DrainReply{epoch});
  if (outcome_.epoch == epoch) {
    send_reply(outcome_);
    if (outcome_.error.empty() || Clock::now() < retry_time_) return;
  }
  if (std::exchange(request_epoch_, epoch) != epoch) request_snapshot_();
}

}  // namespace tidemark
