#pragma once

#include <gmock/gmock.h>

#include "protocol/engine/node_state.h"
#include "simulator/memory_page_store.h"

namespace tidemark::simulator {

class MockHost : public NodeHost {
 public:
  MOCK_METHOD(void, send_message, (NodeId, Envelope, bool), (override));
  MOCK_METHOD(void, start_worker, (Rank, const WorkerStart&), (override));
  MOCK_METHOD(void, kill_worker, (Rank), (override));
  MOCK_METHOD(void, send_reply, (Rank, WorkerReply), (override));
  MOCK_METHOD(void, report_copies_complete, (Epoch, bool), (override));
  MOCK_METHOD(void, end_job, (int, const std::string&), (override));
};

// Node 0 of two, for tests of single components. Its messages are discarded.
class NodeFixture : public testing::Test {
 protected:
  NodeFixture() { node_.configuration = configuration_; }

  template <class LayerMessage>
  Endpoint<LayerMessage> create_endpoint() const {
    return {node_.environment, tree_, [](auto&&...) {}};
  }

  EventLoop loop_{1, nullptr};
  MemoryPageStore store_{loop_};
  testing::NiceMock<MockHost> host_;
  NodeState node_{NodeId{0}, {}, host_, store_, nullptr};
  const std::shared_ptr<const Configuration> configuration_ =
      std::make_shared<Configuration>(Configuration{.members = {{NodeId{0}}, {NodeId{1}}},
                                                    .shards = {{.replicas = {{NodeId{1}, true}}}}});
  const NodeTree tree_{*configuration_, NodeId{0}, 1};
};

}  // namespace tidemark::simulator
