#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "transport/acceptor.h"
#include "transport/frame.h"
#include "transport/handshake.h"
#include "transport/test_network.h"
#include "transport/tls_socket.h"

namespace tidemark::transport {
namespace {

const JobKey kKey = derive_job_key("secret", "job");
constexpr Peer kDialer{NodeId{0}, 1};
constexpr Peer kAcceptor{NodeId{1}, 1};
constexpr DialTarget kTarget{kAcceptor.node, kAcceptor.incarnation, Lane::control};

const Hello kHello = create_hello({.self = kDialer}, kTarget);

TEST(HandshakeTest, KeyDependsOnSecretAndJob) {
  EXPECT_EQ(derive_job_key("secret", "job"), kKey);
  EXPECT_NE(derive_job_key("secret", "other"), kKey);
  EXPECT_NE(derive_job_key("other", "job"), kKey);
  EXPECT_NE(derive_job_key("secretj", "ob"), kKey);
}

TEST(HandshakeTest, OtherVersionIsRefused) {
  Hello hello = kHello;
  ++hello.version;
  EXPECT_EQ(check_hello(hello, {.self = kAcceptor}), HelloStatus::wrong_version);
}

class AuthenticationTest : public TransportTest {
 protected:
  AuthenticationTest() {
    create_addresses(3);
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log_)));
  }
  ~AuthenticationTest() override { spdlog::set_default_logger(original_logger_); }

  void wait_for_log(const std::string& text) {
    run_until([&] { return log_.str().find(text) != std::string::npos; });
  }

  void send_bytes(const FileDescriptor& socket, const void* data, size_t size) {
    run_until([&] { return ::send(socket.get(), data, size, MSG_NOSIGNAL) >= 0; });
  }

  // Connects to kAcceptor with the right key, and waits for the answer to `hello`.
  std::shared_ptr<TlsSocket> send_hello(const Hello& hello) {
    Socket connection(io_context_);
    connection.connect({asio::ip::address_v4::loopback(), get_port(1)});
    auto socket = std::make_shared<TlsSocket>(std::move(connection),
                                              TlsContext(kKey, kProtocolName), TlsRole::client);
    bool has_answer = false;
    socket->send_message(encode_handshake_message(hello));
    socket->receive_message([&](const auto&) { has_answer = true; });
    run_until([&] {
      io_context_.poll();
      return has_answer;
    });
    return socket;
  }

  void wait_until_closed(const FileDescriptor& socket) {
    run_until([&] {
      char byte = 0;
      const ssize_t size = ::recv(socket.get(), &byte, 1, 0);
      return size == 0 || (size < 0 && errno != EAGAIN);
    });
  }

  void check_real_peer_is_served(TestNode& receiver) {
    TestNode& sender = start_node(2);
    sender.send_payload(receiver, Lane::control, 0);
    run_until([&] { return sender.is_quiescent(); });
    EXPECT_EQ(receiver.received_ids[sender.peer], create_id_range(1));
    EXPECT_EQ(receiver.received_count, 1);
  }

 private:
  asio::io_context io_context_;
  std::ostringstream log_;
  std::shared_ptr<spdlog::logger> original_logger_ = spdlog::default_logger();
};

TEST_F(AuthenticationTest, AddressOfAnotherNodeIsLogged) {
  options_.addresses[1] = options_.addresses[2];
  TestNode& sender = start_node(0);
  TestNode& bystander = start_node(2);
  sender.transport.send_message(kAcceptor, Service::protocol, Lane::control,
                                {create_payload(0, 8)});
  wait_for_log("is node 2; check the host list");
  EXPECT_EQ(bystander.received_count, 0);
  EXPECT_FALSE(sender.transport.get_stalled_links().at(0).is_gone);
}

TEST_F(AuthenticationTest, ReleaseWithOtherMessagesIsRejectedAndLogged) {
  start_node(1);
  Hello hello = kHello;
  // That of release 0.2.0.
  hello.version = 5;
  send_hello(hello);
  wait_for_log("node 0 uses protocol version 5");
}

TEST_F(AuthenticationTest, GarbageIsRejected) {
  TestNode& receiver = start_node(1);
  const FileDescriptor socket = connect_to_loopback(get_port(1));
  const Bytes garbage = create_payload(1, 1000);
  send_bytes(socket, garbage.data(), garbage.size());
  wait_until_closed(socket);
  EXPECT_EQ(receiver.transport.get_statistics().rejected_connection_count, 1);
  check_real_peer_is_served(receiver);
}

class BothModesTest : public AuthenticationTest, public testing::WithParamInterface<bool> {
 protected:
  BothModesTest() { options_.is_encrypted = GetParam(); }
};

TEST_P(BothModesTest, WrongKeyIsRejectedAndLoggedAtBothEnds) {
  TestNode& receiver = start_node(1);
  options_.key = derive_job_key("wrong", "job");
  start_node(0).send_payload(receiver, Lane::control, 0);
  wait_for_log("authentication failed");
  wait_for_log("another job or job secret");
  options_.key = kKey;
  check_real_peer_is_served(receiver);
}

// Before a job has formed, its nodes send only datagrams, for which the dialer does not retry.
TEST_F(AuthenticationTest, WrongKeyIsLoggedByTheSenderOfADatagram) {
  start_node(1);
  options_.key = derive_job_key("secret", "other");
  start_node(0).transport.send_datagram(kAcceptor.node, Service::protocol, create_payload(0, 8));
  wait_for_log("or run another Tidemark version");
}

TEST_P(BothModesTest, DisagreementAboutEncryptionIsLoggedAtBothEnds) {
  TestNode& receiver = start_node(1);
  options_.is_encrypted = !GetParam();
  start_node(0).send_payload(receiver, Lane::control, 0);
  wait_for_log("has --no-encryption, but this node does not");
  wait_for_log("lacks --no-encryption, but this node has it");
  options_.is_encrypted = GetParam();
  check_real_peer_is_served(receiver);
}

TEST_P(BothModesTest, ReplayedConnectionIsRejected) {
  TestProxy& proxy = insert_proxy(1);
  proxy.start_recording();
  TestNode& sender = start_node(0);
  sender.send_payload(start_node(1), Lane::control, 0);
  run_until([&] { return sender.is_quiescent(); });
  stop_node(0);
  // The new transport has the same incarnation, and no record of the delivered message.
  TestNode& receiver = start_node(1);
  for (const auto& [request, response] : proxy.get_recordings()) {
    const FileDescriptor socket = connect_to_loopback(get_port(1));
    send_bytes(socket, request.data(), request.size());
    wait_until_closed(socket);
  }
  EXPECT_EQ(receiver.received_count, 0);
  EXPECT_EQ(receiver.transport.get_statistics().session_count, 0);
  EXPECT_GE(receiver.transport.get_statistics().rejected_connection_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Modes, BothModesTest, testing::Bool(),
                         [](const auto& mode) { return mode.param ? "encrypted" : "unencrypted"; });

TEST_F(AuthenticationTest, HelloOfASecondaryTransportWithoutItsMarkerIsRejected) {
  TestNode& receiver = start_node(1);
  Hello hello = kHello;
  hello.is_secondary = 1;
  send_hello(hello);
  wait_for_log("meant for the other transport");
  check_real_peer_is_served(receiver);
}

TEST_F(AuthenticationTest, AcknowledgementOfUnsentMessagesIsRejected) {
  TestNode& receiver = start_node(1);
  const std::shared_ptr<TlsSocket> socket = send_hello(kHello);
  socket->send_message(kConfirmation);
  FrameEncoder encoder(
      FrameCipher(socket->release_session()->export_secret("EXPERIMENTAL tidemark dialer")));
  encoder.append_frame({}, /*acknowledgement=*/1000);
  const FileDescriptor descriptor(socket->get_socket().release());
  const iovec frame = encoder.get_buffers().front();
  send_bytes(descriptor, frame.iov_base, frame.iov_len);
  wait_until_closed(descriptor);
  wait_for_log("unexpected frame");
  check_real_peer_is_served(receiver);
}

TEST_F(AuthenticationTest, IncompleteHandshakesAreBoundedAndExpire) {
  TestNode& receiver = start_node(1);
  std::vector<FileDescriptor> sockets(4 * kMaxPendingHandshakeCount);
  for (FileDescriptor& socket : sockets) {
    socket = connect_to_loopback(get_port(1));
    send_bytes(socket, "x", 1);
  }
  wait_for_log("too many unauthenticated connections");
  check_real_peer_is_served(receiver);
  EXPECT_GE(receiver.transport.get_statistics().rejected_connection_count,
            sockets.size() - kMaxPendingHandshakeCount);
  for (const FileDescriptor& socket : sockets) wait_until_closed(socket);
}

}  // namespace
}  // namespace tidemark::transport
