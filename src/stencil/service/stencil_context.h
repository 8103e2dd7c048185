// What the sender and the receiver of predicted entries share.
#pragma once

#include "protocol/engine/node_protocol.h"
#include "stencil/service/stencil_host.h"

namespace tidemark {

struct StencilContext {
  bool is_forced() const { return options.policy == StencilPolicy::always; }
  // Whether every thread can have `block_count` blocks.
  bool has_memory_for(size_t block_count) const {
    return options.get_thread_count() * block_count * kBlockSize <= host.get_spare_memory_bytes();
  }
  // The diff of `entry` if it can be predicted or be an input, or else null.
  const BlockDiff* find_delta_diff(ShardId shard, const LogEntry& entry) const;
  // Refers to those committed pages of `inputs` that this node's replica of `shard` stores.
  ArrayWindow build_window(ShardId shard, uint32_t first_offset,
                           const std::vector<InputBlock>& inputs) const;

  // Runs `compute` in the background, and then calls handle_result(its result, processor seconds).
  template <class Function, class Handler>
  void run_in_background(Function compute, Handler handle_result) {
    struct Task {
      std::optional<Function> compute;
      std::invoke_result_t<Function> result;
    };
    const auto task = std::make_shared<Task>(Task{std::move(compute)});
    host.run_in_background(
        [task] {
          task->result = (*task->compute)();
          task->compute.reset();
        },
        [task, handle_result](double seconds) { handle_result(std::move(task->result), seconds); });
  }

  const StencilOptions options;
  StencilHost& host;
  const NodeProtocol& protocol;
  PageStore& store;
  std::shared_ptr<const Configuration> configuration;
};

}  // namespace tidemark
