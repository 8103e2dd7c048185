#include "etcd/managed/connect_proxy.h"

#include <gmock/gmock.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

namespace tidemark::etcd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(ConnectProxyTest, ConnectsOnlyToTheMemberPortsOfTheJob) {
  const ClusterLayout layout({.addresses = {{"127.0.0.2"}, {"::1"}}, .first_port = 9000});
  asio::io_context io_context;
  std::vector<std::pair<NodeId, uint16_t>> targets;
  ConnectProxy proxy(io_context, layout,
                     [&](NodeId node, uint16_t port, const HostConnector::Handler& handler) {
                       targets.emplace_back(node, port);
                       handler(std::nullopt);
                     });
  const auto send_request = [&](const std::string& request) {
    const std::string& url = proxy.get_url();
    transport::Socket socket(io_context);
    socket.connect({asio::ip::address_v4::loopback(),
                    static_cast<uint16_t>(std::stoi(url.substr(url.rfind(':') + 1)))});
    asio::write(socket, asio::buffer(request + " HTTP/1.1\r\n\r\n"));
    std::string response;
    bool is_closed = false;
    asio::async_read(socket, asio::dynamic_buffer(response),
                     [&](std::error_code, size_t) { is_closed = true; });
    while (!is_closed) io_context.run_one();
    return response;
  };
  for (const char* request :
       {"CONNECT 127.0.0.2:9000", "CONNECT 127.0.0.3:9001", "GET 127.0.0.2:9001", ""}) {
    EXPECT_THAT(send_request(request), HasSubstr(" 403 ")) << request;
  }
  EXPECT_THAT(send_request("CONNECT 127.0.0.2:9001"), HasSubstr(" 502 "));
  EXPECT_THAT(send_request("CONNECT [::1]:9002"), HasSubstr(" 502 "));
  EXPECT_THAT(targets, ElementsAre(Pair(NodeId{0}, 9001), Pair(NodeId{1}, 9002)));
}

}  // namespace
}  // namespace tidemark::etcd
