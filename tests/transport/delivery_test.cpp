#include <fcntl.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <set>

#include "transport/test_network.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using DeliveryTest = TransportTest;

TEST_F(DeliveryTest, SimultaneousConnectsEndWithOneConnection) {
  create_addresses(2);
  TestNode& first = start_node(0);
  TestNode& second = start_node(1);
  for (uint64_t id = 0; id < 1000; ++id) {
    first.send_payload(second, Lane::control, id, 8 + id * 31);
    second.send_payload(first, Lane::control, id);
  }
  run_until([&] {
    return first.is_quiescent() && second.is_quiescent() &&
           first.transport.get_statistics().connection_count == 1 &&
           second.transport.get_statistics().connection_count == 1;
  });
  EXPECT_EQ(first.received_ids[second.peer], create_id_range(1000));
  EXPECT_EQ(second.received_ids[first.peer], create_id_range(1000));
}

TEST_F(DeliveryTest, EarlyConnectionCarriesTheFirstMessage) {
  create_addresses(2);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  sender.transport.connect_peer(receiver.peer);
  EXPECT_TRUE(sender.is_quiescent());
  run_until([&] { return receiver.transport.get_statistics().session_count > 0; });
  EXPECT_EQ(receiver.transport.get_statistics().received_message_count, 0);
  sender.send_payload(receiver, Lane::control, 7);
  EXPECT_TRUE(sender.get_stalled_link(receiver.peer).value().is_connected);
  run_until([&] { return receiver.received_count == 1; });
}

TEST_F(DeliveryTest, BulkBuffersAreReleasedAfterAcknowledgement) {
  create_addresses(2);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  const Bytes payload = create_payload(7, 200'000);
  auto owner = std::make_shared<int>();
  for (int index = 0; index < 500; ++index) {
    sender.transport.send_message(receiver.peer, Service::protocol, Lane::bulk,
                                  {Bytes(owner, payload.get_view())});
  }
  EXPECT_EQ(sender.transport.get_bulk_load().backlog_bytes, 500 * payload.size());
  run_until([&] { return receiver.received_count == 500 && sender.is_quiescent(); });
  EXPECT_EQ(sender.transport.get_bulk_load().backlog_bytes, 0);
  EXPECT_EQ(sender.transport.get_bulk_load().unsent_bytes, 0);
  EXPECT_EQ(owner.use_count(), 1);
}

TEST_F(DeliveryTest, EmptyAndManyPieceMessagesArrive) {
  create_addresses(2);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  size_t empty_count = 0;
  receiver.transport.set_handler(Service::membership,
                                 [&](Peer, Bytes message) { empty_count += message.empty(); });
  const Bytes payload = create_payload(3, 50'000);
  std::vector<Bytes> pieces;
  for (size_t offset = 0; offset < payload.size(); offset += 10) {
    pieces.push_back(payload.get_slice(offset, 10));
  }
  for (const Lane lane : {Lane::control, Lane::bulk}) {
    sender.transport.send_message(receiver.peer, Service::membership, lane, {});
    sender.transport.send_message(receiver.peer, Service::protocol, lane, pieces);
  }
  run_until([&] { return empty_count == 2 && receiver.received_count == 2; });
  EXPECT_THAT(receiver.received_ids[sender.peer], ElementsAre(3, 3));
}

TEST_F(DeliveryTest, MessagesToSelfNeedNoConnection) {
  create_addresses(1);
  TestNode& node = start_node(0);
  node.send_payload(node, Lane::control, 0);
  node.send_payload(node, Lane::bulk, 1);
  node.transport.send_datagram(node.peer.node, Service::protocol, create_payload(2, 8));
  EXPECT_EQ(node.received_count, 0);
  run_until([&] { return node.received_count == 3; });
  EXPECT_EQ(node.received_ids[node.peer], create_id_range(3));
  EXPECT_EQ(node.transport.get_statistics().session_count, 0);
}

TEST_F(DeliveryTest, MessageOfAnySizeArrivesOnEachLane) {
  create_addresses(2);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  const Bytes piece = create_payload(0, (1 << 20) + 1);
  constexpr size_t kPieceCount = 257;
  size_t received_count = 0;
  receiver.transport.set_handler(Service::membership, [&](Peer, const Bytes& message) {
    ++received_count;
    ASSERT_EQ(message.size(), kPieceCount * piece.size());
    for (size_t offset = 0; offset < message.size(); offset += piece.size())
      ASSERT_EQ(std::memcmp(message.data() + offset, piece.data(), piece.size()), 0);
  });
  size_t sent_count = 0;
  for (const Lane lane : {Lane::control, Lane::bulk}) {
    sender.transport.send_message(receiver.peer, Service::membership, lane,
                                  std::vector(kPieceCount, piece));
    ++sent_count;
    run_until([&] { return received_count == sent_count && sender.is_quiescent(); });
  }
  EXPECT_EQ(sender.transport.get_bulk_load().backlog_bytes, 0);
  EXPECT_EQ(sender.transport.get_bulk_load().unsent_bytes, 0);
}

TEST_F(DeliveryTest, HostNameIsResolved) {
  create_addresses(2);
  options_.addresses[1].host = "localhost";
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  sender.transport.send_datagram(receiver.peer.node, Service::protocol, create_payload(5, 8));
  run_until([&] { return receiver.received_count == 1; });
  EXPECT_THAT(receiver.received_ids[sender.peer], ElementsAre(5));
}

TEST_F(DeliveryTest, AllToAllStaysWithinTheConnectionLimit) {
  constexpr size_t kNodeCount = 20;
  create_addresses(kNodeCount);
  options_.max_connection_count = 8;
  options_.bulk_thread_count = 1;
  std::vector<TestNode*> nodes(kNodeCount);
  for (size_t index = 0; index < kNodeCount; ++index) nodes[index] = &start_node(index);
  for (TestNode* sender : nodes) {
    for (TestNode* receiver : nodes) {
      sender->send_payload(*receiver, Lane::control, 0);
      sender->send_payload(*receiver, Lane::bulk, 1, 30'000);
    }
  }
  uint64_t max_connection_count = 0;
  run_until([&] {
    bool is_complete = true;
    for (TestNode* node : nodes) {
      max_connection_count =
          std::max(max_connection_count, node->transport.get_statistics().connection_count);
      is_complete &= node->received_count >= 2 * kNodeCount && node->is_quiescent();
    }
    return is_complete;
  });
  EXPECT_EQ(max_connection_count, 8);
  for (TestNode* receiver : nodes) {
    for (TestNode* sender : nodes) {
      EXPECT_THAT(receiver->received_ids[sender->peer], testing::UnorderedElementsAre(0, 1));
    }
  }
}

std::set<int> list_inheritable_descriptors() {
  std::set<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if ((::fcntl(descriptor, F_GETFD) & FD_CLOEXEC) == 0) descriptors.insert(descriptor);
  }
  return descriptors;
}

TEST_F(DeliveryTest, AllDescriptorsCloseOnExec) {
  const std::set<int> initial_descriptors = list_inheritable_descriptors();
  create_addresses(2);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  sender.send_payload(receiver, Lane::control, 0);
  sender.send_payload(receiver, Lane::bulk, 1);
  run_until([&] { return receiver.received_count == 2; });
  EXPECT_EQ(list_inheritable_descriptors(), initial_descriptors);
}

TEST(ListenerTest, ErrorNamesTheAddress) {
  const FileDescriptor listener = open_listener({"127.0.0.1", 0});
  const uint16_t port = get_listener_port(listener);
  EXPECT_THAT(
      [&] {
        open_listener({"127.0.0.1", port});
      },
      testing::ThrowsMessage<std::system_error>(
          testing::HasSubstr("host '127.0.0.1' port " + std::to_string(port))));
}

}  // namespace
}  // namespace tidemark
