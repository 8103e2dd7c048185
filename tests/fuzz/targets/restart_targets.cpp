#include "common/check.h"
#include "common/files.h"
#include "diff/page_codec.h"
#include "fuzz/targets/fuzz_target.h"
#include "restart/image/image_format.h"
#include "restart/image/process_image.h"
#include "restart/log/record_reader.h"
#include "worker/restart/replayer.h"

namespace tidemark::test {
namespace {

// The input is the records of a process image. The header and the checksum are valid.
void read_process_image(const std::string& input) {
  std::string image = to_raw_text(ImageHeader{}) + input;
  image += to_raw_text(ImageRecord{.kind = ImageRecord::Kind::end,
                                   .address = XXH3_64bits(image.data(), image.size())});
  const FileDescriptor file = create_memory_file("image", 0);
  write_text(file.get(), image, "the image");
  uintptr_t previous_end = 0;
  for (const ImageRegion& region : read_image_index(file.get(), 0).regions) {
    const auto [begin, end] = region.range;
    TIDEMARK_CHECK(previous_end <= begin && begin < end && end <= kUserAddressEnd);
    TIDEMARK_CHECK(!region.range.overlaps(kLibraryMappingRange));
    previous_end = end;
    for (const auto& [range, file_offset] : region.extents) {
      TIDEMARK_CHECK(begin <= range.begin && range.begin < range.end && range.end <= end);
      TIDEMARK_CHECK(file_offset + range.size() <= image.size());
    }
  }
}

std::vector<std::string> create_image_records() {
  using Kind = ImageRecord::Kind;
  const std::string region = to_raw_text(ImageRecord{Kind::region, PROT_READ, 0x10000, 0x3000});
  const std::string stack =
      to_raw_text(ImageRecord{Kind::stack_region, PROT_WRITE, 0x7ffc'0000'0000, 0x20000});
  const std::string data = to_raw_text(ImageRecord{Kind::data, 0, 0x11000, kImagePageSize}) +
                           std::string(kImagePageSize, 'p');
  return {region + stack, region + data + stack};
}

// A backup reads only the first part of a checkpoint.
void read_checkpoint_part(const std::string& input) {
  check_image_processor(to_bytes(input).get_view());
}

std::vector<std::string> create_checkpoint_parts() {
  return {to_raw_text(ImageHeader{.processor = {"sse3 ssse3 popcnt"}}) +
          create_image_records().front()};
}

constexpr uint64_t kReplayedCommitCount = 2;

// Imitates a program that performs the logged operations, and reads the view before each commit.
void replay_input_log(const std::string& input) {
  const Bytes log = to_bytes(input);
  const RegionMap regions;
  Replayer replayer({.log = log.get_view(),
                     .commit_count = kReplayedCommitCount,
                     .base_address = 0x2000'0000'0000},
                    {}, regions,
                    [](const std::string& reason) { throw std::runtime_error(reason); });
  const LogReader::SystemCalls calls = replayer.get_log().collect_system_calls();
  TIDEMARK_CHECK(calls.committed_records.size() + calls.tail_records.size() <= input.size());
  while (!replayer.is_finished()) {
    const InputRecord record = replayer.get_log().peek_record();
    if (record.kind == InputKind::commit) {
      const auto commit = record.decode_payload<LoggedCommit>();
      for (const OpenedBlock& opened : commit.blocks) {
        replayer.get_page_image({opened.block, opened.opened_pages});
      }
      replayer.commit_interval({commit.kind, commit.lock});
    } else if (const auto lock = record.decode_payload<LoggedGrant>().lock) {
      replayer.acquire_lock(*lock, {}, {});
    } else {
      replayer.wait_for_grant({}, {});
    }
  }
  replayer.get_log().find_tail_grant();
}

std::string encode_page_record(InputKind kind, PageMask pages, const std::string& payload = {}) {
  return to_raw_text(InputHeader{kind, static_cast<uint32_t>(payload.size()), pages, BlockId{1}}) +
         payload;
}

template <class Value>
std::string encode_value_record(InputKind kind, const Value& value) {
  const std::string payload = to_text(encode_value(value).get_view());
  return to_raw_text(InputHeader{kind, static_cast<uint32_t>(payload.size())}) + payload;
}

std::vector<std::string> create_input_logs() {
  const std::vector<std::byte> twin(kPageSize);
  std::vector<std::byte> page = twin;
  page[100] = std::byte{1};
  std::vector<std::byte> diff(kRecordCapacity);
  diff.resize(encode_masked_record(page.data(), twin.data(), diff.data()));

  std::vector<std::byte> checked(kRecordCapacity);
  checked.resize(encode_checked_record(page.data(), twin.data(), get_masked_range(diff),
                                       DeltaEffort::fastest, checked.data()));

  const std::string valid_pages = encode_page_record(InputKind::valid_pages, 0b11);
  const std::string patched_pages = encode_page_record(InputKind::zero_pages, 0b11) +
                                    encode_page_record(InputKind::masked_page, 1, to_text(diff)) +
                                    valid_pages;
  const std::string checked_pages =
      encode_page_record(InputKind::zero_pages, 0b11) +
      encode_page_record(InputKind::checked_page, 1, to_text(checked)) + valid_pages;
  const std::string whole_pages =
      encode_page_record(InputKind::whole_pages, 1, to_text(page)) + valid_pages;
  const std::string commit = encode_value_record(
      InputKind::commit, LoggedCommit{.contribution_hash = hash_contributions({}),
                                      .blocks = {{BlockId{1}, 0b11, 1, hash_page(page.data())}}});
  const std::string grants = encode_value_record(InputKind::grant, LoggedGrant{LockId{3}}) +
                             encode_value_record(InputKind::grant, LoggedGrant{});
  const std::string other_inputs =
      encode_page_record(InputKind::invalid_pages, 0b100) +
      encode_page_record(InputKind::dropped_pages, 0b1000) +
      encode_value_record(InputKind::value, LoggedValue{"label", to_bytes("value")}) +
      encode_value_record(InputKind::system_calls, LoggedCalls{to_bytes("calls"), 5});
  const std::string restart = encode_value_record(InputKind::restart, LoggedRestart{grants.size()});
  return {patched_pages + other_inputs + commit + grants + commit + grants,
          patched_pages + commit + grants + restart + patched_pages + commit + other_inputs,
          whole_pages + commit + commit, checked_pages + commit + commit};
}

// The first byte is the size of the committed records, in units of 8 bytes. The tail follows them.
void read_call_log(const std::string& input) {
  if (input.empty()) return;
  const std::string records = input.substr(1);
  const size_t committed_size =
      std::min(records.size(), size_t{8} * static_cast<uint8_t>(input[0]));
  CallRecordReader reader;
  const std::unique_ptr<CallRecordReader, void (*)(CallRecordReader*)> guard(
      &reader, [](CallRecordReader* used_reader) { used_reader->clear_records(); });
  size_t size = reader.load_records(to_bytes(records.substr(0, committed_size)).get_view(),
                                    to_bytes(records.substr(committed_size)).get_view());
  for (; !reader.is_at_end(); reader.consume_record()) {
    reader.seek_hint(1, 0);
    const CallRecord& record = *reader.peek_record();
    size += sizeof record + record.data_size;
    TIDEMARK_CHECK(record.data_size <= records.size() && size <= records.size());
    TIDEMARK_CHECK(record.kind != CallRecordKind::discard);
  }
}

std::vector<std::string> create_call_logs() {
  // Assigning fields leaves the padding zero, so that the seeds are the same in every call.
  const auto encode_record = [](CallRecordKind kind, Effect effect, int16_t descriptor,
                                int64_t result, const std::string& data = {}) {
    CallRecord record{};
    std::memset(static_cast<void*>(&record), 0, sizeof record);
    record.kind = kind;
    record.effect = effect;
    record.descriptor = descriptor;
    record.result = result;
    record.data_size = data.size();
    return to_raw_text(record) + data;
  };
  const std::string hint = encode_record(CallRecordKind::hint, Effect::none, -1, 0);
  const std::string committed =
      encode_record(CallRecordKind::call, Effect::open, -1, 3, "8 bytes.") + hint +
      encode_record(CallRecordKind::call, Effect::duplicate, 3, 4) +
      encode_record(CallRecordKind::call, Effect::lock, 4, 0) +
      encode_record(CallRecordKind::call, Effect::remove_path, 3, 0) +
      encode_record(CallRecordKind::commit, Effect::none, -1, 1);
  const std::string tail =
      hint + encode_record(CallRecordKind::discard, Effect::none, -1, std::ssize(hint)) +
      encode_record(CallRecordKind::intent, Effect::write, 4, 0) +
      encode_record(CallRecordKind::call, Effect::write, 4, 1) +
      encode_record(CallRecordKind::call, Effect::close, 3, 0) +
      encode_record(CallRecordKind::unreplayable, Effect::none, -1, 0, "a reason");
  return {static_cast<char>(committed.size() / 8) + committed + tail};
}

}  // namespace

std::vector<FuzzTarget> get_restart_targets() {
  return {{"process_image", reject_on<std::runtime_error>(read_process_image), create_image_records,
           kFileInputCount},
          {"checkpoint_part", reject_on<std::runtime_error>(read_checkpoint_part),
           create_checkpoint_parts},
          {"input_log", reject_on<std::runtime_error>(replay_input_log), create_input_logs,
           kFileInputCount},
          {"call_log", reject_on<std::runtime_error>(read_call_log), create_call_logs}};
}

}  // namespace tidemark::test
