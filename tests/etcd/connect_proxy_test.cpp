#include "etcd/managed/connect_proxy.h"

#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <list>

namespace tidemark::etcd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class ConnectProxyTest : public testing::Test {
 protected:
  transport::Socket open_connection() {
    const std::string& url = proxy_.get_url();
    transport::Socket socket(io_context_);
    socket.connect({asio::ip::address_v4::loopback(),
                    static_cast<uint16_t>(std::stoi(url.substr(url.rfind(':') + 1)))});
    io_context_.poll();
    return socket;
  }

  std::string create_authorization_header() const {
    const std::string& url = proxy_.get_url();
    const std::vector<unsigned char> user_information(
        url.begin() + std::ssize(std::string("http://")), std::find(url.begin(), url.end(), '@'));
    std::vector<unsigned char> output(2 * user_information.size());
    output.resize(EVP_EncodeBlock(output.data(), user_information.data(),
                                  static_cast<int>(user_information.size())));
    return "Proxy-Authorization: Basic " + std::string(output.begin(), output.end()) + "\r\n";
  }

  std::string send_request(const std::string& request, const std::string& headers) {
    transport::Socket socket = open_connection();
    asio::write(socket, asio::buffer(request + " HTTP/1.1\r\n" + headers + "\r\n"));
    std::string response;
    bool is_closed = false;
    asio::async_read(socket, asio::dynamic_buffer(response),
                     [&](std::error_code, size_t) { is_closed = true; });
    while (!is_closed) io_context_.run_one();
    return response;
  }

  const ClusterLayout layout_{{.addresses = {{"127.0.0.2"}, {"::1"}}, .first_port = 9000}};
  asio::io_context io_context_;
  std::vector<std::pair<NodeId, uint16_t>> targets_;
  ConnectProxy proxy_{io_context_, layout_,
                      [this](NodeId node, uint16_t port, const HostConnector::Handler& handler) {
                        targets_.emplace_back(node, port);
                        handler(std::nullopt);
                      }};
};

TEST_F(ConnectProxyTest, ConnectsOnlyToTheMemberPortsOfTheJob) {
  const std::string header = create_authorization_header();
  for (const char* request :
       {"CONNECT 127.0.0.2:9000", "CONNECT 127.0.0.3:9001", "GET 127.0.0.2:9001", ""}) {
    EXPECT_THAT(send_request(request, header), HasSubstr(" 403 ")) << request;
  }
  EXPECT_THAT(send_request("CONNECT 127.0.0.2:9001", header), HasSubstr(" 502 "));
  EXPECT_THAT(send_request("CONNECT [::1]:9002", header), HasSubstr(" 502 "));
  EXPECT_THAT(targets_, ElementsAre(Pair(NodeId{0}, 9001), Pair(NodeId{1}, 9002)));
}

TEST_F(ConnectProxyTest, RefusesClientsWithoutItsPassword) {
  const std::string prefix = "Proxy-Authorization: Basic ";
  for (const std::string& header :
       {std::string(), prefix + "\r\n", prefix + std::string(44, 'A') + "\r\n"}) {
    EXPECT_THAT(send_request("CONNECT 127.0.0.2:9001", header), HasSubstr(" 403 ")) << header;
  }
  EXPECT_THAT(targets_, testing::IsEmpty());
}

TEST_F(ConnectProxyTest, SilentConnectionsDoNotExcludeAClient) {
  std::list<transport::Socket> silent_sockets;
  while (silent_sockets.size() < 200) {
    // The listener reports a connection only after its first byte.
    asio::write(silent_sockets.emplace_back(open_connection()), asio::buffer("C", 1));
    io_context_.poll();
  }
  EXPECT_THAT(send_request("CONNECT 127.0.0.2:9001", create_authorization_header()),
              HasSubstr(" 502 "));
}

}  // namespace
}  // namespace tidemark::etcd
