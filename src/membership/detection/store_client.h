#pragma once

#include "membership/detection/node_view.h"

namespace tidemark::membership {

// Keeps one store request outstanding at a time, and paces retries. A swap that lost, or whose
// outcome is unknown, is followed by a read; its author then plans again from what it reads.
class StoreClient {
 public:
  explicit StoreClient(const NodeView& view) : view_(view) {}

  // Asks for a read no earlier than `interval` after the previous answer.
  void poll_store(Duration interval);
  // The record has arrived from a peer before a requested read was started.
  void cancel_read() { needs_read_ = false; }
  // Starts a read that is due.
  void start_due_read();
  bool can_swap() const { return is_ready() && !needs_read_; }
  // Requires can_swap().
  void swap_record(JobRecord record);
  void handle_result(const StoreResult& result);

  // Whether any read has succeeded.
  bool has_read() const { return has_read_; }
  bool is_available() const { return !error_ && !is_hung(); }
  // How long the store has been answering promptly, or zero.
  Duration get_available_time() const;
  // Why a new configuration has not been installed.
  std::string describe_state() const;

 private:
  bool is_ready() const { return !request_time_ && view_.now >= retry_time_; }
  bool is_hung() const;
  Duration get_retry_delay() const;

  const NodeView& view_;
  bool needs_read_ = true;
  bool has_read_ = false;
  bool is_swapping_ = false;
  std::optional<Duration> request_time_;
  Duration result_time_ = kDistantPast;
  Duration retry_time_{};
  Duration unavailable_time_{};
  // The version that the last swap tried to install.
  uint64_t swap_version_ = 0;
  std::optional<std::string> error_;
  // The consecutive requests that have failed.
  unsigned failure_count_ = 0;
};

}  // namespace tidemark::membership
