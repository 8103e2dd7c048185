#pragma once

#include "membership/detection/node_view.h"
#include "membership/store/membership_store.h"

namespace tidemark::membership {

// Passes the job's result on before this node exits. A member sends it to its tree and ring
// neighbours and to the non-members next to it, and waits for a bounded time until those neighbours
// show that they have it. Without the store, several members may choose a result at once. Each node
// therefore stays a little longer, and passes on a result that takes precedence over its own.
class Termination {
 public:
  // `message` is a JobEnd or a StartResult. A StartResult is only given in replies, so the node
  // stays for a fixed time.
  Termination(const NodeView& view, MessageBody message);

  void handle_message(Member source, const MessageBody& body);
  void handle_tick();
  bool is_complete() const { return view_.now >= deadline_; }
  // Whether the record of the end directly follows one in which this node is a member.
  bool is_member_until_end() const;
  const JobResult& get_result() const;
  std::optional<RecordedEnd> get_recorded_end() const;

 private:
  // Returns the version of the record that holds the result, or 0.
  uint64_t get_record_version() const;
  void send_result();
  // A recorded result takes precedence, and then the greater one.
  void merge_result(const JobEnd& end);
  void notify_non_members();
  void update_deadline();

  const NodeView& view_;
  MessageBody message_;
  std::set<NodeId> unconfirmed_nodes_;
  Duration send_time_{};
  Duration min_deadline_{};
  Duration deadline_;
};

}  // namespace tidemark::membership
