#include "channel/frames.h"
#include "cli/launch/control_message.h"
#include "common/check.h"
#include "fuzz/targets/fuzz_target.h"
#include "fuzz/targets/random_reader.h"
#include "membership/detection/messages.h"
#include "membership/store/string_codec.h"
#include "protocol/engine/messages.h"
#include "snapshot/peer_messages.h"

namespace tidemark::test {
namespace {

// Enough for every alternative of the largest variant.
constexpr uint64_t kSeedCount = 400;

// What was decoded has an encoding that decodes to the same value.
template <class Value>
bool decode_message(const std::string& input) {
  const std::optional<Value> value = decode_string<Value>(input);
  if (!value) return false;
  const std::string encoding = encode_string(*value);
  const std::optional<Value> copy = decode_string<Value>(encoding);
  TIDEMARK_CHECK(encoding.size() <= input.size() && copy && encode_string(*copy) == encoding);
  return true;
}

template <class Value>
std::vector<std::string> create_messages() {
  std::vector<std::string> seeds;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    Value value;
    RandomReader reader(seed);
    reader(value);
    seeds.push_back(encode_string(value));
  }
  return seeds;
}

template <class Value>
FuzzTarget create_target(const char* name) {
  return {name, decode_message<Value>, create_messages<Value>};
}

// Returns whether every line is a message. A message's encoding decodes to the same message.
bool decode_control_stream(const std::string& input) {
  ControlDecoder decoder;
  bool has_foreign_line = false;
  for (const std::string& part :
       {input.substr(0, input.size() / 2), input.substr(input.size() / 2)}) {
    decoder.append_bytes(part);
    while (const std::optional<ControlMessage> message = decoder.take_message()) {
      has_foreign_line |= message->kind == ControlKind::foreign_line;
      ControlDecoder copy_decoder;
      copy_decoder.append_bytes(encode_control_message(*message));
      const ControlMessage copy = copy_decoder.take_message().value();
      TIDEMARK_CHECK(copy.kind == message->kind && copy.node == message->node &&
                     copy.text == message->text);
    }
  }
  return !has_foreign_line;
}

std::vector<std::string> create_control_streams() {
  return {encode_control_message({ControlKind::output, NodeId{12}, "a line\nand a \\"}) +
          encode_control_message({})};
}

}  // namespace

std::vector<FuzzTarget> get_message_targets() {
  return {create_target<Envelope>("protocol_message"),
          create_target<membership::Message>("membership_message"),
          create_target<membership::JobRecord>("job_record"),
          create_target<RequestBatch>("worker_request"),
          create_target<WorkerReply>("worker_reply"),
          create_target<std::variant<PeerRequest, PeerReply>>("snapshot_message"),
          {"control_stream", decode_control_stream, create_control_streams}};
}

}  // namespace tidemark::test
