#include "channel/worker_channel.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "channel/unnamed_file.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// Amortizes the node's wake-up without leaving its links idle.
constexpr size_t kSendThresholdBytes = size_t{128} << 10;
// A slow link has a backlog, so larger batches delay nothing and save wake-ups on both nodes.
constexpr size_t kSlowLinkSendThresholdBytes = size_t{512} << 10;

}  // namespace

WorkerChannel::WorkerChannel(const std::string& descriptor_list)
    : WorkerChannel(claim_descriptors(descriptor_list)) {}

WorkerChannel::WorkerChannel(Descriptors descriptors)
    : requests_{std::move(descriptors.requests)},
      grants_{std::move(descriptors.grants)},
      settings_(receive_value<WorkerSettings>(requests_)),
      arena_(std::move(descriptors.arena)),
      node_memory_(descriptors.node_memory.get(), PROT_READ) {
  has_spare_core_ = settings_.cores_per_worker >= 2;
  send_notice({Notice::Kind::process_id, ::getpid()});
}

void WorkerChannel::send_notice(Notice notice, int descriptor) const {
  iovec data{&notice, sizeof notice};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof descriptor)> control{};
  if (descriptor >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof descriptor);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  }
  ::sendmsg(grants_.socket.get(), &message, MSG_NOSIGNAL | MSG_DONTWAIT);
}

FileDescriptor WorkerChannel::create_checkpoint_file() const {
  return create_unnamed_file(settings_.restart.directory);
}

void WorkerChannel::send_replay_report(ReplayReport report) {
  batch_.push_back({std::move(report)});
  send_requests();
}

bool WorkerChannel::is_claimed(const std::string& descriptor_list) {
  int arena = -1;
  std::sscanf(descriptor_list.c_str(), "%*d,%*d,%d", &arena);
  return ::lseek(arena, 0, SEEK_CUR) > 0;
}

WorkerChannel::Descriptors WorkerChannel::claim_descriptors(const std::string& descriptor_list) {
  std::array<int, 4> numbers{};
  const auto set_close_on_exec = [](int number) {
    return ::fcntl(number, F_SETFD, FD_CLOEXEC) == 0;
  };
  if (std::sscanf(descriptor_list.c_str(), "%d,%d,%d,%d", &numbers[0], &numbers[1], &numbers[2],
                  &numbers[3]) != 4 ||
      !std::all_of(numbers.begin(), numbers.end(), set_close_on_exec)) {
    throw std::invalid_argument(
        fmt::format("{}={} does not name 4 open descriptors: a wrapper around the program must "
                    "keep inherited descriptors open",
                    kChannelVariable, descriptor_list));
  }
  // All processes that inherit the channel share the arena's file offset, which counts them.
  if (::lseek(numbers[2], 1, SEEK_CUR) > 1) {
    throw std::invalid_argument(
        "another process of this rank has already initialized: a job runs one Tidemark program, so "
        "start each program with its own `tidemark run`");
  }
  return {FileDescriptor(numbers[0]), FileDescriptor(numbers[1]), FileDescriptor(numbers[2]),
          FileDescriptor(numbers[3])};
}

void WorkerChannel::queue_request(WorkerRequest request, ArenaRange diff_range,
                                  ArenaRange checked_range) {
  if (has_spare_core_ && std::holds_alternative<AcquireRequest>(request)) {
    lock_polling_deadline_ = std::chrono::steady_clock::now() + kLockPollingDuration;
  }
  const auto* stage = std::get_if<StageRequest>(&request);
  const bool is_stage = stage != nullptr;
  if (is_stage) {
    queued_size_ += sizeof *stage + stage->diff.bytes.size() + stage->checked_diff.bytes.size() +
                    diff_range.size;
  }
  batch_.push_back({std::move(request), diff_range, checked_range});
  // The bytes of another request may belong to the caller.
  if (!is_stage) encode_batch();
  const bool is_link_slow = node_memory_.get_node_state().delta_effort == DeltaEffort::smallest;
  const size_t threshold = is_link_slow ? kSlowLinkSendThresholdBytes : kSendThresholdBytes;
  if (queued_size_ + output_.size() >= threshold) send_requests();
}

void WorkerChannel::encode_batch() {
  if (batch_.empty()) return;
  append_frame(output_, batch_);
  batch_.clear();
}

void WorkerChannel::send_requests() {
  encode_batch();
  for (size_t offset = 0; offset < output_.size();) {
    const ssize_t size = ::send(requests_.socket.get(), output_.data() + offset,
                                output_.size() - offset, MSG_NOSIGNAL);
    if (size < 0 && errno != EINTR) throw ChannelClosed();
    offset += std::max<ssize_t>(size, 0);
  }
  output_.clear();
  queued_size_ = 0;
}

Bytes WorkerChannel::receive_frame(Connection& connection) const {
  const Deadline polling_deadline = compute_polling_deadline();
  for (;;) {
    if (auto frame = connection.input.take_frame()) return std::move(*frame);
    const int flags = is_polling(polling_deadline) ? MSG_DONTWAIT : 0;
    const std::span<std::byte> space = connection.input.get_free_space();
    const ssize_t size = ::recv(connection.socket.get(), space.data(), space.size(), flags);
    if (size > 0) {
      connection.input.commit_bytes(size);
    } else if (size == 0 || (errno != EAGAIN && errno != EINTR)) {
      throw ChannelClosed();
    } else {
      // The scheduler may have woken the node on this core.
      ::sched_yield();
    }
  }
}

bool WorkerChannel::wait_for_grant(const sigset_t& blocked_signals, Deadline deadline) const {
  if (!grants_.input.is_empty()) return true;
  const Deadline polling_deadline = compute_polling_deadline();
  pollfd request{.fd = grants_.socket.get(), .events = POLLIN};
  for (;;) {
    const std::chrono::nanoseconds remaining = deadline == kNoDeadline
                                                   ? Deadline::duration::max()
                                                   : deadline - std::chrono::steady_clock::now();
    const int64_t timeout_ns = is_polling(polling_deadline) ? 0 : std::max(remaining.count(), 0L);
    timespec timeout{timeout_ns / std::nano::den, timeout_ns % std::nano::den};
    // An armed timer would slow every sleep down.
    const bool is_unbounded = deadline == kNoDeadline && timeout_ns != 0;
    // The call filter would trap the C library's ppoll().
    if (call_kernel(SYS_ppoll, &request, 1, is_unbounded ? nullptr : &timeout, &blocked_signals,
                    sizeof(uint64_t)) > 0)
      return true;
    if (remaining.count() <= 0) return false;
    ::sched_yield();
  }
}

// A protected worker's clock readings are system calls.
Deadline WorkerChannel::compute_polling_deadline() const {
  return has_spare_core_ ? std::chrono::steady_clock::now() + kPollingDuration : Deadline{};
}

bool WorkerChannel::is_polling(std::chrono::steady_clock::time_point deadline) const {
  return has_spare_core_ &&
         std::chrono::steady_clock::now() < std::max(deadline, lock_polling_deadline_.load());
}

void WorkerChannel::wait_until_closed() const {
  pollfd request{.fd = grants_.socket.get(), .events = POLLRDHUP};
  while (::poll(&request, 1, -1) <= 0) continue;
}

}  // namespace tidemark
