#include "etcd/client/etcd_store.h"

#include <fmt/format.h>

#include "etcd/client/crypto.h"
#include "etcd/client/etcd_api.h"

namespace tidemark::etcd {
namespace {

constexpr size_t kHistorySize = EtcdStore::kHistoryLength * kNonceSize;

}  // namespace

EtcdStore::EtcdStore(ClientOptions options, const std::string& job_id)
    : client_(std::move(options)), key_(get_store_key(job_id)) {}

void EtcdStore::update_latest(const StoredValue& contents) {
  latest_ = {};
  if (contents.version == 0) return;
  if (contents.value.size() < kHistorySize) {
    throw StoreUnavailable(
        fmt::format("etcd key '{}' does not hold a Tidemark configuration", key_));
  }
  latest_ = {{contents.version, contents.value.substr(kHistorySize)},
             contents.value.substr(0, kHistorySize)};
}

std::optional<StoredValue> EtcdStore::read_value() {
  update_latest(read_key(client_, key_));
  if (latest_.stored.version == 0) return std::nullopt;
  return latest_.stored;
}

bool EtcdStore::compare_and_swap(uint64_t expected_version, const std::string& value) {
  // The new history extends that of the expected version.
  if (latest_.stored.version < expected_version) read_value();
  if (latest_.stored.version != expected_version) return false;

  const std::string nonce = create_nonce();
  std::string history = nonce + latest_.history;
  history.resize(kHistorySize, '0');
  const auto conflict = write_key_if_unchanged(client_, key_, expected_version, history + value);
  if (!conflict) {
    latest_ = {{expected_version + 1, value}, history};
    return true;
  }

  update_latest(*conflict);
  const uint64_t version = latest_.stored.version;
  if (version <= expected_version || version - expected_version > kHistoryLength) {
    throw StoreUnavailable(fmt::format(
        "the outcome of the swap of version {} is unknown: etcd key '{}' has version {}",
        expected_version, key_, version));
  }
  return latest_.history.substr((version - expected_version - 1) * kNonceSize, kNonceSize) == nonce;
}

// etcd checks the quota and the permissions of a transaction whether or not its comparison holds.
void EtcdStore::verify_storage() {
  constexpr uint64_t kUnreachableVersion = INT64_MAX;
  write_key_if_unchanged(client_, key_, kUnreachableVersion, "");
}

std::optional<StartFault> EtcdStore::find_start_fault(uint64_t version) try {
  if (read_value().value_or(StoredValue{}).version >= version) return std::nullopt;
  return StartFault{
      "its etcd cluster lacks the job's record; --etcd-endpoints must lead all nodes to one "
      "cluster",
      true};
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace tidemark::etcd
