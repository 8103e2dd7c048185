#include "channel/setup_announcer.h"

#include <sys/socket.h>

#include <algorithm>
#include <charconv>

#include "common/check.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

template <class Value>
size_t store_frame(const Value& value, std::span<std::byte> output) {
  std::vector<std::byte> frame;
  append_frame(frame, value);
  TIDEMARK_CHECK(frame.size() <= output.size());
  std::ranges::copy(frame, output.begin());
  return frame.size();
}

bool transfer_bytes(long number, int descriptor, const std::byte* bytes, size_t size) {
  while (size != 0) {
    const long result = call_kernel(number, descriptor, bytes, size, MSG_NOSIGNAL, nullptr, 0);
    if (result == -EINTR) continue;
    if (result <= 0) return false;
    bytes += result;
    size -= result;
  }
  return true;
}

}  // namespace

SetupAnnouncer::SetupAnnouncer(std::string_view descriptor_list) {
  request_size_ = store_frame(RequestBatch{{WorkerRequest(SetupEffectRequest{})}}, request_);
  reply_size_ = store_frame(WorkerReply(Acknowledged{}), expected_reply_);
  std::from_chars(descriptor_list.begin(), descriptor_list.end(), request_descriptor_);
  descriptor_list.remove_prefix(descriptor_list.find(',') + 1);
  std::from_chars(descriptor_list.begin(), descriptor_list.end(), grant_descriptor_);
}

void SetupAnnouncer::announce_effect() const {
  Frame reply{};
  if (transfer_bytes(SYS_sendto, request_descriptor_, request_.data(), request_size_) &&
      transfer_bytes(SYS_recvfrom, grant_descriptor_, reply.data(), reply_size_) &&
      reply == expected_reply_) {
    return;
  }
  constexpr std::string_view kMessage =
      "tidemark: the node has refused the program's first effect, or its channel is closed\n";
  call_kernel(SYS_write, STDERR_FILENO, kMessage.data(), kMessage.size());
  call_kernel(SYS_exit_group, 1);
}

}  // namespace tidemark
