#include <fmt/format.h>

#include <map>
#include <sstream>

#include "cli/job/slurm.h"
#include "common/check.h"
#include "common/files.h"
#include "fuzz/targets/fuzz_target.h"
#include "snapshot/generation.h"
#include "support/process.h"

namespace tidemark::test {
namespace {

const std::filesystem::path& get_directory() {
  static const TemporaryDirectory kDirectory;
  return kDirectory.get_path();
}

void read_manifest(const std::string& input) {
  const std::string encoding = encode_manifest(decode_manifest(input));
  TIDEMARK_CHECK(encode_manifest(decode_manifest(encoding)) == encoding);
}

std::string get_part_name() { return format_file_name({1, SnapshotFileKind::part}); }

std::vector<std::string> create_manifests() {
  Manifest manifest;
  manifest.header.regions = {{"grid", kHugePageSize + 1, BlockId{0}}, {"%\xff", 8, BlockId{16}}};
  manifest.header.reduction_results[{3, ReductionOperation::sum}] = ReductionValue::from_real(0.5);
  manifest.header.reduction_results[{.kind = ReductionKind::broadcast}] = {{3, 0x616263}};
  manifest.parts.push_back({get_part_name(), 4120, 1, 99});
  return {encode_manifest(manifest)};
}

constexpr size_t kStoredPageCount = 4;

// The input is the index of a part with kStoredPageCount pages. The manifest matches it.
void read_part(const std::string& input) {
  const std::string index = input.substr(0, input.size() - input.size() % sizeof(PartIndexEntry));
  const std::string part = std::string(kStoredPageCount * kPageSize, 'p') + index;
  Manifest description;
  description.parts.push_back({get_part_name(), part.size(), index.size() / sizeof(PartIndexEntry),
                               compute_snapshot_checksum(to_bytes(index).get_view())});
  const std::string manifest = encode_manifest(description);
  const SnapshotFileName name{.id = compute_snapshot_checksum(to_bytes(manifest).get_view())};
  const std::filesystem::path manifest_path = get_directory() / format_file_name(name);
  std::filesystem::remove_all(get_directory());
  std::filesystem::create_directory(get_directory());
  write_file(get_directory() / get_part_name(), part);
  write_file(manifest_path, manifest);

  const Generation generation(get_directory(), name);
  std::vector<std::byte> block(kBlockSize);
  for (const BlockId id : {BlockId{0}, BlockId{1}}) {
    for_each_page(generation.read_pages({id, kAllPages}, block.data()), [&](unsigned page) {
      TIDEMARK_CHECK(to_text(std::span(block).subspan(page * kPageSize, kPageSize)) ==
                     std::string(kPageSize, 'p'));
    });
  }
}

std::vector<std::string> create_part_indices() {
  const std::vector pages(kStoredPageCount / 2 * kPageSize, std::byte{'p'});
  const uint64_t checksum = compute_snapshot_checksum(pages);
  const std::array<PartIndexEntry, 2> index{{{0, 0b101, checksum}, {1, 0b11000, checksum}}};
  return {to_text(std::as_bytes(std::span(index)))};
}

// No host can be taken for an option of ssh, or split by a shell.
void check_hosts(const HostList& hosts) {
  TIDEMARK_CHECK(!hosts.addresses.empty() && hosts.addresses.size() <= kMaxNodeCount &&
                 hosts.slot_counts.size() == hosts.addresses.size());
  for (const NodeAddress& address : hosts.addresses) {
    TIDEMARK_CHECK(address.host.find_first_not_of('-') == 0 &&
                   address.host.find_first_of(" \t\n'\"`$;,/@") == std::string::npos);
  }
}

void read_host_list(const std::string& input) { check_hosts(parse_host_list(input)); }

void read_hosts_from_file(const std::string& input) {
  std::filesystem::remove(get_directory() / "hosts");
  write_file(get_directory() / "hosts", input);
  check_hosts(read_host_file(get_directory() / "hosts"));
}

// One variable per line.
void read_slurm_variables(const std::string& input) {
  std::istringstream lines(input);
  std::map<std::string, std::string> variables;
  for (const char* name :
       {"STEP_NODELIST", "STEP_TASKS_PER_NODE", "NODEID", "LOCALID", "JOB_ID", "STEP_ID"}) {
    std::getline(lines, variables[fmt::format("SLURM_{}", name)]);
  }
  const std::optional<SlurmStep> step = read_slurm_step([&](const char* name) {
    return variables.contains(name) ? variables[name].c_str() : nullptr;
  });
  TIDEMARK_CHECK(step && step->node_index < step->hosts.addresses.size());
  check_hosts(step->hosts);
}

auto use_seed(const char* seed) {
  return [seed] { return std::vector<std::string>{seed}; };
}

}  // namespace

std::vector<FuzzTarget> get_file_targets() {
  return {{"snapshot_manifest", reject_on<std::exception>(read_manifest), create_manifests},
          {"snapshot_part", reject_on<DamagedSnapshot>(read_part), create_part_indices,
           kFileInputCount},
          {"host_list", reject_on<std::invalid_argument>(read_host_list),
           use_seed("a,B.example:7000, [fe80::2%eth0]:80,2001:db8::1")},
          {"host_file", reject_on<std::invalid_argument>(read_hosts_from_file),
           use_seed("\xEF\xBB\xBFn1 slots=4 max_slots=8\r\nn2:4 # comment\n\nn2\n[fe80::2]:9000\n"),
           kFileInputCount},
          {"slurm_variables", reject_on<std::invalid_argument>(read_slurm_variables),
           use_seed("a[01-03,7],r[1-2]n[1-2],b\n2(x8),1\n3\n1\n4711\n0\n")}};
}

}  // namespace tidemark::test
