#include "channel/channel_handover.h"

#include <fmt/ranges.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <sstream>

#include "channel/frames.h"
#include "common/posix.h"

namespace tidemark {
namespace {

using Descriptors = std::array<int, 4>;

struct DescriptorMessage {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Descriptors))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

void run_channel_proxy() {
  const char* descriptor_list = std::getenv(kChannelVariable);
  if (descriptor_list == nullptr) {
    throw std::invalid_argument(fmt::format("{} is not set", kChannelVariable));
  }
  Descriptors descriptors{};
  std::istringstream fields(descriptor_list);
  for (int& descriptor : descriptors) (fields >> descriptor).ignore();
  DescriptorMessage message;
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_len = CMSG_LEN(sizeof descriptors);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), descriptors.data(), sizeof descriptors);
  check_system_call(::sendmsg(kHandoverDescriptor, &message.header, MSG_NOSIGNAL),
                    "sending the channel");
  TEMP_FAILURE_RETRY(::read(kHandoverDescriptor, &message.byte, 1));
}

std::string receive_channel(int socket) {
  DescriptorMessage message;
  if (TEMP_FAILURE_RETRY(::recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC)) <= 0) return {};
  const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  Descriptors descriptors{};
  if (rights == nullptr || rights->cmsg_len != CMSG_LEN(sizeof descriptors)) return {};
  std::memcpy(descriptors.data(), CMSG_DATA(rights), sizeof descriptors);
  return fmt::format("{}", fmt::join(descriptors, ","));
}

}  // namespace tidemark
