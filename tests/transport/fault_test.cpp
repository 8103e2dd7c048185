#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "transport/handshake.h"
#include "transport/test_network.h"
#include "transport/tls_pair.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class FaultTest : public TransportTest, public testing::WithParamInterface<Lane> {
 protected:
  FaultTest() { create_addresses(2); }

  StalledLink wait_for_stall(const TestNode& node, Peer peer, std::chrono::nanoseconds duration) {
    StalledLink link;
    run_until([&] {
      link = node.get_stalled_link(peer).value_or(StalledLink{});
      return link.duration > duration;
    });
    return link;
  }

  void wait_until_gone(const TestNode& node, Peer peer) {
    run_until([&] { return node.get_stalled_link(peer).value_or(StalledLink{}).is_gone; });
  }

  void deliver_payload(TestNode& sender, TestNode& receiver, uint64_t id) {
    const size_t expected_count = receiver.received_count + 1;
    sender.send_payload(receiver, GetParam(), id);
    run_until([&] { return receiver.received_count == expected_count && sender.is_quiescent(); });
  }

  // Sends in both directions through faulty proxies. Returns the rejected connections.
  uint64_t check_exactly_once(TestProxy::Fault fault) {
    constexpr size_t kMessageCount = 1500;
    const std::array proxies{&insert_proxy(0), &insert_proxy(1)};
    for (TestProxy* proxy : proxies) proxy->inject_faults(fault, 1'000'000);
    TestNode& first = start_node(0);
    TestNode& second = start_node(1);
    std::mt19937 generator(1);
    for (uint64_t id = 0; id < kMessageCount; ++id) {
      first.send_payload(second, GetParam(), id, 8 + generator() % 40'000);
      second.send_payload(first, GetParam(), id, 8 + generator() % 400);
      if (id % 100 == 99) run_until([&] { return second.received_count + 100 > id; });
    }
    run_until([&] {
      return first.is_quiescent() && second.is_quiescent() &&
             std::min(first.received_count, second.received_count) >= kMessageCount;
    });
    for (auto ids : {first.received_ids[second.peer], second.received_ids[first.peer]}) {
      if (GetParam() == Lane::bulk) std::sort(ids.begin(), ids.end());
      EXPECT_EQ(ids, create_id_range(kMessageCount));
    }
    EXPECT_GT(proxies[0]->get_fault_count() + proxies[1]->get_fault_count(), 10);
    EXPECT_EQ(first.transport.get_bulk_load().backlog_bytes, 0);
    EXPECT_EQ(first.transport.get_bulk_load().unsent_bytes, 0);
    return first.transport.get_statistics().rejected_connection_count +
           second.transport.get_statistics().rejected_connection_count;
  }

  // Delivers 100 KB, and returns how many of 100 samples of it the proxy has seen.
  size_t count_samples_on_the_wire() {
    TestProxy& proxy = insert_proxy(1);
    proxy.start_recording();
    TestNode& sender = start_node(0);
    TestNode& receiver = start_node(1);
    const Bytes payload = create_payload(7, 100'000);
    sender.send_payload(receiver, GetParam(), 7, payload.size());
    run_until([&] { return receiver.received_count == 1; });
    std::string wire_bytes;
    for (const auto& [request, response] : proxy.get_recordings()) wire_bytes += request + response;
    EXPECT_GT(wire_bytes.size(), payload.size());
    size_t sample_count = 0;
    for (size_t offset = 0; offset < payload.size(); offset += 1000) {
      sample_count +=
          ::memmem(wire_bytes.data(), wire_bytes.size(), payload.data() + offset, 16) != nullptr;
    }
    return sample_count;
  }
};

TEST_P(FaultTest, ResetsLoseAndRepeatNothing) { check_exactly_once(TestProxy::Fault::reset); }

TEST_P(FaultTest, CorruptFramesAreRejectedAndSentAgain) {
  EXPECT_GT(check_exactly_once(TestProxy::Fault::flip_bit), 10);
}

TEST_P(FaultTest, ReplayedBytesAreNeverDelivered) {
  EXPECT_GT(check_exactly_once(TestProxy::Fault::repeat_bytes), 10);
}

TEST_P(FaultTest, InjectedBytesAreNeverDelivered) {
  EXPECT_GT(check_exactly_once(TestProxy::Fault::insert_bytes), 10);
}

TEST_P(FaultTest, UnencryptedResetsLoseAndRepeatNothing) {
  options_.is_encrypted = false;
  check_exactly_once(TestProxy::Fault::reset);
}

TEST_P(FaultTest, UnencryptedCorruptFramesAreRejectedAndSentAgain) {
  options_.is_encrypted = false;
  EXPECT_GT(check_exactly_once(TestProxy::Fault::flip_bit), 10);
}

TEST_P(FaultTest, PayloadIsNotOnTheWire) { EXPECT_EQ(count_samples_on_the_wire(), 0); }

TEST_P(FaultTest, UnencryptedPayloadIsOnTheWire) {
  options_.is_encrypted = false;
  EXPECT_EQ(count_samples_on_the_wire(), 100);
}

TEST_P(FaultTest, SilentConnectionIsReplaced) {
  TestProxy& proxy = insert_proxy(1);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  deliver_payload(sender, receiver, 0);
  proxy.freeze_connections();
  deliver_payload(sender, receiver, 1);
  EXPECT_THAT(receiver.received_ids[sender.peer], ElementsAre(0, 1));
}

TEST_P(FaultTest, OneWayPartitionStallsUntilItHeals) {
  TestProxy& proxy = insert_proxy(1);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  deliver_payload(sender, receiver, 0);
  for (const size_t direction : {0, 1}) {
    proxy.set_quota(direction, 0);
    sender.send_payload(receiver, GetParam(), 1 + direction);
    EXPECT_FALSE(wait_for_stall(sender, receiver.peer, 700ms).is_gone);
    proxy.set_quota(direction, TestProxy::kUnlimited);
    run_until([&] { return sender.is_quiescent() && receiver.received_count >= 2 + direction; });
  }
  EXPECT_THAT(receiver.received_ids[sender.peer], ElementsAre(0, 1, 2));
}

TEST_P(FaultTest, BytesOfAnIncompleteMessageCountAsProgress) {
  TestProxy& proxy = insert_proxy(1);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  deliver_payload(sender, receiver, 0);
  proxy.set_quota(0, 0);
  sender.send_payload(receiver, GetParam(), 1, 4 << 20);
  for (int round = 0; round < 5; ++round) {
    StalledLink previous_link = wait_for_stall(sender, receiver.peer, 40ms);
    proxy.set_quota(0, 20'000);
    run_until([&] {
      const StalledLink link = sender.get_stalled_link(receiver.peer).value();
      return link.duration < std::exchange(previous_link, link).duration;
    });
  }
  EXPECT_EQ(receiver.received_count, 1);
}

TEST_P(FaultTest, PausedProcessStallsUntilItResumes) {
  const pid_t child = check_system_call(::fork(), "fork");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    start_node(1).io_context.run();
    ::_exit(1);
  }
  TestNode& sender = start_node(0);
  const Peer peer{NodeId{1}, 1};
  sender.transport.send_message(peer, Service::protocol, GetParam(), {create_payload(0, 8)});
  run_until([&] { return sender.is_quiescent(); });
  ::kill(child, SIGSTOP);
  ::waitpid(child, nullptr, WUNTRACED);
  sender.transport.send_message(peer, Service::protocol, GetParam(), {create_payload(1, 8)});
  EXPECT_FALSE(wait_for_stall(sender, peer, 1s).is_gone);
  ::kill(child, SIGCONT);
  run_until([&] { return sender.is_quiescent(); });
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

TEST_F(FaultTest, LargeJobRepeatsNoHandshakeThatWaitsAtThePeer) {
  create_addresses(31);
  options_.failure_timeout = 600s;
  const FileDescriptor listener = open_listener({"127.0.0.1", 0});
  options_.addresses[1].port = get_listener_port(listener);
  TestNode& sender = start_node(0);
  const Peer peer{NodeId{1}, 1};
  sender.transport.send_message(peer, Service::protocol, Lane::control, {create_payload(0, 8)});
  // It exceeds both the delay of an overlapping attempt and the timeout of a small job.
  wait_for_stall(sender, peer, 6s);

  tcp_info information{};
  socklen_t size = sizeof information;
  ASSERT_EQ(::getsockopt(listener.get(), IPPROTO_TCP, TCP_INFO, &information, &size), 0);
  // For a listener, this is the number of connections that wait for accept().
  EXPECT_EQ(information.tcpi_unacked, 1);
  options_.self = peer;
  TestNode receiver(listener, options_);
  run_until([&] {
    receiver.io_context.poll();
    return receiver.received_count == 1;
  });
}

TEST_F(FaultTest, RefusalBesideAnOpenControlConnectionIsNoExit) {
  TestProxy& proxy = insert_proxy(1);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  sender.send_payload(receiver, Lane::control, 0);
  run_until([&] { return sender.is_quiescent(); });
  proxy.stop_listening();
  proxy.set_quota(0, 0);
  sender.send_payload(receiver, Lane::control, 1);
  EXPECT_FALSE(wait_for_stall(sender, receiver.peer, 1s).is_gone);
}

TEST_P(FaultTest, ResetAndRefusalAreNoExit) {
  TestProxy& proxy = insert_proxy(1);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  deliver_payload(sender, receiver, 0);
  proxy.stop_listening();
  proxy.reset_connections();
  sender.send_payload(receiver, GetParam(), 1);
  wait_until_gone(sender, receiver.peer);
  EXPECT_FALSE(sender.get_stalled_link(receiver.peer).value().has_exited);
  EXPECT_FALSE(sender.get_stalled_link(receiver.peer).value().has_process_exited);
}

TEST_P(FaultTest, KilledProcessHasExited) {
  const pid_t child = check_system_call(::fork(), "fork");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    start_node(1).io_context.run();
    ::_exit(1);
  }
  TestNode& sender = start_node(0);
  const Peer peer{NodeId{1}, 1};
  sender.transport.send_message(peer, Service::protocol, GetParam(), {create_payload(0, 8)});
  run_until([&] { return sender.is_quiescent(); });
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  stop_listening(1);
  sender.transport.send_message(peer, Service::protocol, GetParam(), {create_payload(1, 8)});
  run_until([&] { return sender.get_stalled_link(peer).value_or(StalledLink{}).has_exited; });
  EXPECT_TRUE(sender.get_stalled_link(peer).value().has_process_exited);
}

TEST_P(FaultTest, ProgressRefutesARefusal) {
  TestProxy& proxy = insert_proxy(1);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  // The contact leaves no control connection.
  sender.send_payload(receiver, Lane::bulk, 0);
  run_until([&] { return sender.is_quiescent(); });
  proxy.stop_listening();
  proxy.set_quota(0, 0);
  sender.send_payload(receiver, GetParam(), 1);
  wait_until_gone(sender, receiver.peer);
  proxy.set_quota(0, TestProxy::kUnlimited);
  if (GetParam() == Lane::control) receiver.send_payload(sender, Lane::control, 0);
  run_until([&] { return sender.is_quiescent(); });
  sender.send_payload(receiver, GetParam(), 2);
  EXPECT_FALSE(sender.get_stalled_link(receiver.peer).value_or(StalledLink{}).is_gone);
}

TEST_P(FaultTest, PathThatPassesOnlyHandshakesStalls) {
  TestProxy& proxy = insert_proxy(1);
  using namespace transport;
  const TlsContext context(options_.key, kProtocolName);
  proxy.limit_connections(TlsPair(context, context).client_handshake.size() + sizeof(Hello) +
                          std::strlen(kConfirmation) + 2 * kRecordOverhead);
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  sender.send_payload(receiver, GetParam(), 0);
  wait_for_stall(sender, receiver.peer, 2s);
  EXPECT_GT(receiver.transport.get_statistics().session_count, 0);
  EXPECT_EQ(receiver.received_count, 0);
}

TEST_P(FaultTest, PeerThatStartsLateIsNotGone) {
  stop_listening(1);
  TestNode& sender = start_node(0);
  const Peer late_peer{NodeId{1}, 1};
  sender.transport.send_message(late_peer, Service::protocol, GetParam(), {create_payload(4, 8)});
  EXPECT_FALSE(wait_for_stall(sender, late_peer, 100ms).is_gone);
  resume_listening(1);
  TestNode& receiver = start_node(1);
  run_until([&] { return receiver.received_count == 1; });
  EXPECT_THAT(receiver.received_ids[sender.peer], ElementsAre(4));
}

TEST_P(FaultTest, CrashedPeerIsGoneUntilRetired) {
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  const Peer peer = receiver.peer;
  deliver_payload(sender, receiver, 0);
  stop_node(1);
  stop_listening(1);
  sender.transport.send_message(peer, Service::protocol, GetParam(), {create_payload(1, 8)});
  wait_until_gone(sender, peer);
  sender.transport.retire_peer(peer);
  sender.transport.send_message(peer, Service::protocol, GetParam(), {create_payload(2, 8)});
  EXPECT_TRUE(sender.is_quiescent());
  EXPECT_EQ(sender.transport.get_bulk_load().backlog_bytes, 0);
  EXPECT_EQ(sender.transport.get_bulk_load().unsent_bytes, 0);
}

TEST_P(FaultTest, RestartedPeerReceivesOnlyItsOwnMessages) {
  TestNode& survivor = start_node(0);
  TestNode& old_node = start_node(1, 9);
  const Peer old_peer = old_node.peer;
  deliver_payload(survivor, old_node, 0);
  deliver_payload(old_node, survivor, 1);
  TestNode& new_node = start_node(1, 3);
  survivor.transport.send_message(old_peer, Service::protocol, GetParam(), {create_payload(2, 8)});
  deliver_payload(new_node, survivor, 3);
  survivor.send_payload(new_node, GetParam(), 4);
  wait_until_gone(survivor, old_peer);
  run_until([&] { return new_node.received_count > 0; });
  EXPECT_THAT(new_node.received_ids[survivor.peer], ElementsAre(4));
  EXPECT_THAT(survivor.received_ids[new_node.peer], ElementsAre(3));
}

TEST_P(FaultTest, RetiredPeerExchangesOnlyDatagrams) {
  TestNode& member = start_node(0);
  TestNode& evicted = start_node(1);
  deliver_payload(evicted, member, 0);
  member.transport.retire_peer(evicted.peer);
  evicted.send_payload(member, GetParam(), 1);
  run_until([&] { return evicted.is_quiescent(); });
  evicted.transport.send_datagram(member.peer.node, Service::protocol, create_payload(2, 8));
  member.transport.send_datagram(evicted.peer.node, Service::protocol, create_payload(3, 8));
  run_until([&] { return member.received_count >= 2 && evicted.received_count >= 1; });
  EXPECT_THAT(member.received_ids[evicted.peer], ElementsAre(0, 2));
  EXPECT_THAT(evicted.received_ids[member.peer], ElementsAre(3));
}

TEST_P(FaultTest, HandlerMayRetireItsSource) {
  TestNode& sender = start_node(0);
  TestNode& receiver = start_node(1);
  size_t call_count = 0;
  receiver.transport.set_handler(Service::protocol, [&](Peer source, Bytes) {
    ++call_count;
    receiver.transport.retire_peer(source);
  });
  for (uint64_t id = 0; id < 100; ++id) sender.send_payload(receiver, GetParam(), id);
  run_until([&] { return sender.is_quiescent() && call_count > 0; });
  EXPECT_EQ(call_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Lanes, FaultTest, testing::Values(Lane::control, Lane::bulk),
                         [](const auto& lane) {
                           return lane.param == Lane::control ? "control" : "bulk";
                         });

using DatagramTest = TransportTest;

TEST_F(DatagramTest, FollowsRestartsAndSilentConnectionsWithoutStalling) {
  create_addresses(2);
  TestProxy& proxy = insert_proxy(1);
  TestNode& sender = start_node(0);
  uint64_t next_id = 0;
  for (uint64_t incarnation = 1; incarnation <= 3; ++incarnation) {
    proxy.freeze_connections();
    TestNode& receiver = start_node(1, incarnation);
    run_until([&] {
      sender.transport.send_datagram(NodeId{1}, Service::protocol, create_payload(next_id++, 8));
      EXPECT_TRUE(sender.is_quiescent());
      return receiver.received_count >= 10;
    });
    const auto& ids = receiver.received_ids[sender.peer];
    EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), ids.size());
  }
}

TEST_F(DatagramTest, SurvivesSimultaneousConnects) {
  create_addresses(2);
  TestNode& first = start_node(0);
  TestNode& second = start_node(1);
  first.transport.send_datagram(second.peer.node, Service::protocol, create_payload(0, 8));
  second.transport.send_datagram(first.peer.node, Service::protocol, create_payload(1, 8));
  run_until([&] { return first.received_count > 0 && second.received_count > 0; });
  EXPECT_THAT(second.received_ids[first.peer], ElementsAre(0));
  EXPECT_THAT(first.received_ids[second.peer], ElementsAre(1));
}

}  // namespace
}  // namespace tidemark
