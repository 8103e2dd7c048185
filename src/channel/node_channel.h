// The node's end of the channel to one worker.
#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "channel/replay_messages.h"
#include "channel/worker_settings.h"
#include "common/posix.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// The process that has connected to a channel. Under a wrapper it is not the node's child.
struct ConnectedProcess {
  // The ID is 0 until a process has connected.
  pid_t process_id = 0;
  // See WorkerChannel::send_exit_notice().
  std::optional<int> wait_status;
};

// Never blocks on the worker. All functions are called, and the handler runs, on the thread of
// `io_context`. The channel may be destroyed at any time, also inside the handler, and no handler
// runs afterwards. The bytes of a StageRequest may refer to memory shared with the worker. They
// stay valid after the end of the worker and of the channel, and any thread may release them.
class NodeChannel {
 public:
  using RequestHandler = std::function<void(WorkerRequest)>;
  using ReplayHandler = std::function<void(ReplayReport)>;

  NodeChannel(asio::io_context& io_context, const WorkerSettings& settings,
              int node_memory_descriptor, RequestHandler on_request,
              ReplayHandler on_replay_report = {});
  ~NodeChannel();

  // The descriptors that the worker's process must inherit under the same numbers, and the
  // NAME=VALUE entry of its environment that names them. They are close-on-exec in the node.
  std::vector<int> get_inherited_descriptors() const;
  std::string get_environment_entry() const;
  // Closes the descriptors that only the started worker needs.
  void close_worker_descriptors();

  ConnectedProcess get_connected_process() const;
  // Returns the file of the CheckpointRequest that is being handled, or an invalid descriptor.
  FileDescriptor take_checkpoint_file();
  // The same for the view of the worker whose InitializeRequest is being handled.
  FileDescriptor take_view_file();
  // Returns whether all processes have closed the worker's end.
  bool is_closed() const;
  bool has_unread_requests() const;

  // Called in the handler: stops reading after the requests that have been read. The worker blocks
  // once the socket is full.
  void pause_requests();
  void resume_requests();
  bool is_paused() const;

  void send_reply(const WorkerReply& reply);
  // Answers every current and future wait of the worker with `refusal`, and ignores its requests.
  void refuse_requests(const Refused& refusal);

 private:
  struct Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace tidemark
