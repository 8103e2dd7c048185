// The state that the parts of a worker share.
#pragma once

#include <exception>
#include <mutex>

#include "channel/worker_channel.h"
#include "worker/memory/resident_pages.h"
#include "worker/memory/worker_error.h"
#include "worker/prediction/use_estimator.h"

namespace tidemark {

using WorkerLock = std::unique_lock<std::mutex>;

// Returns the expected alternative of `reply`, or throws WorkerError if the node refused.
template <class Reply>
Reply unwrap_reply(WorkerReply reply) {
  if (const auto* refusal = std::get_if<Refused>(&reply)) {
    throw WorkerError(refusal->status, refusal->error_message);
  }
  return std::get<Reply>(std::move(reply));
}

struct WorkerContext {
  explicit WorkerContext(WorkerChannel& channel) : channel(channel) {}

  // Sends the queued requests and `request`, and waits for its immediate reply.
  WorkerReply exchange_request(WorkerRequest request) {
    throw_if_failed();
    channel.queue_request(std::move(request));
    channel.send_requests();
    return channel.receive_reply();
  }
  template <class Reply>
  Reply call_node(WorkerRequest request) {
    return unwrap_reply<Reply>(exchange_request(std::move(request)));
  }

  // Waits until no superseded diff is in transit.
  void drain_stages() {
    if (std::exchange(superseded_size, 0) != 0) call_node<Drained>(DrainRequest{});
  }

  void throw_if_failed() const {
    if (failure) std::rethrow_exception(failure);
  }
  // Call in a catch block.
  void record_failure() {
    if (!failure) failure = std::current_exception();
  }

  // Bounds what one fault fetches or opens, so that it stays small beside the memory limit.
  size_t get_max_window_page_count() const {
    return std::max<size_t>(channel.get_settings().memory_limit_bytes / kPageSize / 64, 1);
  }

  // Guards the other members. It is held from a request until its immediate reply is processed,
  // and only by threads that block asynchronous signals.
  std::mutex mutex;
  WorkerChannel& channel;
  PageTable table;
  UseEstimator use{table};
  AddressSpace space{channel.get_settings().base_address};
  PageProtection protection{table, space, PageProtection::get_default_budget(),
                            [this](PageSet pages) { recorder.record_first_access(pages); }};
  NodePages node_pages{channel.get_node_memory()};
  TwinStore twins{table, space, node_pages};
  InputLog log{channel};
  ViewRecorder recorder{table, space, log};
  ResidentPages resident_pages{table, space, node_pages, protection, twins, recorder};
  // Bytes of the diffs that were staged in the open interval.
  size_t staged_size = 0;
  // The maximum of that in the earlier intervals, halved for each later one.
  size_t recent_staged_size = 0;
  // The part that has unpinned pages, whose homes are usually on other nodes.
  size_t unpinned_staged_size = 0;
  // An upper estimate of the part that was superseded since the last drain_stages().
  size_t superseded_size = 0;
  // The pages that have a staged diff.
  size_t staged_page_count = 0;
  // The first refusal or lack of memory. The worker commits nothing afterwards.
  std::exception_ptr failure;
};

}  // namespace tidemark
