#include "channel/node_channel.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/socket.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>
#include <asio/write.hpp>
#include <thread>

#include "channel/frames.h"

namespace tidemark {
namespace {

// A socket pair, and the bytes that the node's end has not accepted yet.
struct Connection {
  explicit Connection(asio::io_context& io_context) : socket(io_context) {
    int descriptors[2];
    check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors),
                      "socketpair");
    worker_end = FileDescriptor(descriptors[1]);
    // A worker that waits for the socket blocks its own page faults. The kernel may grant less.
    constexpr int kSendBufferSize = 2 << 20;
    ::setsockopt(descriptors[1], SOL_SOCKET, SO_SNDBUF, &kSendBufferSize, sizeof kSendBufferSize);
    socket.assign(asio::local::stream_protocol(), descriptors[0]);
    socket.non_blocking(true);
  }

  asio::local::stream_protocol::socket socket;
  FileDescriptor worker_end;
  // At most one reply and one refusal.
  std::vector<std::byte> output;
  size_t sent_size = 0;
  bool is_awaiting_space = false;
};

}  // namespace

struct NodeChannel::Implementation : std::enable_shared_from_this<Implementation> {
  Implementation(asio::io_context& io_context, const WorkerSettings& settings,
                 int node_memory_descriptor, RequestHandler on_request)
      : requests(io_context),
        grants(io_context),
        arena(std::make_shared<StagingArena>(create_memory_file("tidemark-staging", 0))),
        node_memory_descriptor(node_memory_descriptor),
        on_request(std::move(on_request)),
        has_spare_core(settings.cores_per_worker >= 2) {}

  template <class Value>
  void send_frame(Connection& connection, const Value& value) {
    append_frame(connection.output, value);
    if (!connection.is_awaiting_space) send_output(connection);
  }

  void send_output(Connection& connection) {
    asio::error_code error;
    connection.sent_size += asio::write(
        connection.socket, asio::buffer(connection.output) + connection.sent_size, error);
    connection.is_awaiting_space = error == asio::error::would_block;
    if (!connection.is_awaiting_space) {
      // After any other error the worker has ended, which its supervisor reports.
      connection.output.clear();
      connection.sent_size = 0;
      return;
    }
    connection.socket.async_wait(asio::socket_base::wait_write,
                                 [self = shared_from_this(), &connection](asio::error_code error) {
                                   if (!error) self->send_output(connection);
                                 });
  }

  void receive_requests() {
    is_receiving = true;
    const std::span<std::byte> space = input.get_free_space();
    requests.socket.async_read_some(
        asio::buffer(space.data(), space.size()),
        [self = shared_from_this()](asio::error_code error, size_t size) {
          if (error) return;
          self->input.commit_bytes(size);
          while (auto frame = self->input.take_frame()) self->dispatch_frame(*frame);
          self->is_receiving = false;
          if (!self->is_paused) self->receive_requests();
        });
  }

  void resume_requests() {
    is_paused = false;
    if (!is_receiving) receive_requests();
  }

  void refuse_malformed_request() {
    refuse_requests({TDM_ERROR_INVALID_ARGUMENT,
                     "the node received a malformed request: libtidemark and the tidemark "
                     "command must have the same version"});
  }

  void dispatch_frame(const Bytes& bytes) {
    std::optional<RequestBatch> batch = decode_value<RequestBatch>(bytes);
    if (!batch) return refuse_malformed_request();
    for (RequestFrame& frame : *batch) dispatch_request(frame);
  }

  void dispatch_request(RequestFrame& frame) {
    if (is_ignoring_requests) return;
    auto* request = std::get_if<WorkerRequest>(&frame.request);
    auto* stage = std::get_if<StageRequest>(request);
    if (stage != nullptr && !(attach_diff(stage->diff, frame.diff_range) &&
                              attach_diff(stage->checked_diff, frame.checked_range))) {
      return refuse_malformed_request();
    }
    if (std::get_if<AcquireRequest>(request) != nullptr) {
      extend_polling(kLockPollingDuration);
    } else if (stage == nullptr) {
      extend_polling(kPollingDuration);
    }
    awaits_setup_reply |= std::get_if<SetupEffectRequest>(request) != nullptr;
    if (request != nullptr) return on_request(std::move(*request));
    if (on_replay_report) on_replay_report(std::get<ReplayReport>(std::move(frame.request)));
  }

  void receive_notices() {
    for (;;) {
      Notice notice;
      iovec data{&notice, sizeof notice};
      alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
      msghdr message{.msg_iov = &data,
                     .msg_iovlen = 1,
                     .msg_control = control.data(),
                     .msg_controllen = control.size()};
      if (::recvmsg(grants.socket.native_handle(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) !=
          sizeof notice) {
        return;
      }
      if (notice.kind == Notice::Kind::process_id) process.process_id = notice.value;
      if (notice.kind == Notice::Kind::wait_status && !process.wait_status) {
        process.wait_status = notice.value;
      }
      if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
        int descriptor = -1;
        std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
        files[notice.kind] = FileDescriptor(descriptor);
      }
    }
  }

  bool attach_diff(BlockDiff& diff, ArenaRange range) {
    if (range.size != 0) {
      if (!arena->contains_range(range)) return false;
      const std::span<std::byte> view = arena->get_bytes(range);
      const auto release_range = [arena = arena, range](const void*) {
        arena->release_range(range);
      };
      diff.bytes = Bytes(std::shared_ptr<const void>(view.data(), release_range), view);
    }
    return is_well_formed(diff);
  }

  void refuse_requests(const Refused& refusal) {
    if (std::exchange(is_ignoring_requests, true)) return;
    resume_requests();
    send_frame(requests, WorkerReply(refusal));
    send_frame(grants, WorkerReply(refusal));
  }

  // While a handler is ready, the event loop polls all of its descriptors instead of sleeping.
  void extend_polling(std::chrono::microseconds duration) {
    if (!has_spare_core) return;
    polling_deadline = std::max(polling_deadline, std::chrono::steady_clock::now() + duration);
    if (!std::exchange(is_polling, true)) continue_polling();
  }

  void continue_polling() {
    asio::post(requests.socket.get_executor(), [self = shared_from_this()] {
      self->is_polling = std::chrono::steady_clock::now() < self->polling_deadline;
      if (!self->is_polling) return;
      // On a busy machine, the thread that the node is waiting for may need this core.
      std::this_thread::yield();
      self->continue_polling();
    });
  }

  Connection requests;
  Connection grants;
  FrameBuffer input;
  std::shared_ptr<StagingArena> arena;
  int node_memory_descriptor;
  RequestHandler on_request;
  ReplayHandler on_replay_report;
  ConnectedProcess process;
  std::map<Notice::Kind, FileDescriptor> files;
  bool has_spare_core;
  bool is_ignoring_requests = false;
  // See SetupAnnouncer.
  bool awaits_setup_reply = false;
  bool is_paused = false;
  bool is_receiving = false;
  bool is_polling = false;
  uint64_t barrier_count = 0;
  std::chrono::steady_clock::time_point polling_deadline;
};

NodeChannel::NodeChannel(asio::io_context& io_context, const WorkerSettings& settings,
                         int node_memory_descriptor, RequestHandler on_request,
                         ReplayHandler on_replay_report)
    : implementation_(std::make_shared<Implementation>(io_context, settings, node_memory_descriptor,
                                                       std::move(on_request))) {
  implementation_->on_replay_report = std::move(on_replay_report);
  implementation_->send_frame(implementation_->requests, settings);
  implementation_->receive_requests();
}

NodeChannel::~NodeChannel() {
  implementation_->is_ignoring_requests = true;
  asio::error_code ignored_error;
  implementation_->requests.socket.close(ignored_error);
  implementation_->grants.socket.close(ignored_error);
}

std::vector<int> NodeChannel::get_inherited_descriptors() const {
  return {implementation_->requests.worker_end.get(), implementation_->grants.worker_end.get(),
          implementation_->arena->get_descriptor(), implementation_->node_memory_descriptor};
}

std::string NodeChannel::get_environment_entry() const {
  return fmt::format("{}={}", kChannelVariable, fmt::join(get_inherited_descriptors(), ","));
}

void NodeChannel::close_worker_descriptors() {
  implementation_->requests.worker_end = {};
  implementation_->grants.worker_end = {};
}

ConnectedProcess NodeChannel::get_connected_process() const {
  implementation_->receive_notices();
  return implementation_->process;
}

FileDescriptor NodeChannel::take_checkpoint_file() {
  implementation_->receive_notices();
  return std::move(implementation_->files[Notice::Kind::checkpoint_file]);
}

FileDescriptor NodeChannel::take_view_file() {
  implementation_->receive_notices();
  return std::move(implementation_->files[Notice::Kind::view_file]);
}

bool NodeChannel::is_closed() const {
  pollfd request{.fd = implementation_->grants.socket.native_handle(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

bool NodeChannel::has_unread_requests() const {
  asio::error_code ignored_error;
  return implementation_->requests.socket.available(ignored_error) != 0;
}

void NodeChannel::pause_requests() { implementation_->is_paused = true; }

void NodeChannel::resume_requests() { implementation_->resume_requests(); }

bool NodeChannel::is_paused() const { return implementation_->is_paused; }

void NodeChannel::send_reply(const WorkerReply& reply) {
  Implementation& channel = *implementation_;
  if (const auto* refusal = std::get_if<Refused>(&reply)) return channel.refuse_requests(*refusal);
  if (channel.is_ignoring_requests) return;
  const auto* granted = std::get_if<Granted>(&reply);
  const bool is_setup_reply = std::exchange(channel.awaits_setup_reply, false);
  channel.send_frame(granted != nullptr || is_setup_reply ? channel.grants : channel.requests,
                     reply);
  // A computation usually follows a barrier, and its threads need the core.
  if (granted != nullptr && granted->barrier_count > channel.barrier_count) {
    channel.barrier_count = granted->barrier_count;
    channel.polling_deadline = {};
  }
  channel.extend_polling(kPollingDuration);
}

void NodeChannel::refuse_requests(const Refused& refusal) {
  implementation_->refuse_requests(refusal);
}

}  // namespace tidemark
