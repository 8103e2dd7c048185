#pragma once

#include <string>

#include "etcd/client/etcd_client.h"
#include "membership/store/membership_store.h"

namespace tidemark::etcd {

inline std::string get_store_key(const std::string& job_id) { return "/tidemark/" + job_id; }

// A register in one etcd key, whose version is the register's. It uses no lease or watch.
//
// A swap may be executed twice, and the second execution then fails its comparison. So the stored
// bytes begin with the nonces of the latest swaps, by which a swap recognizes its own success.
class EtcdStore final : public MembershipStore {
 public:
  // A swap that is overtaken by this many others before it sees a response has an unknown outcome.
  static constexpr size_t kHistoryLength = 64;

  EtcdStore(ClientOptions options, const std::string& job_id);

  std::optional<StoredValue> read_value() override;
  [[nodiscard]] bool compare_and_swap(uint64_t expected_version, const std::string& value) override;
  // Throws if etcd would refuse a swap, for example for its quota or for a missing permission.
  void verify_storage() override;
  // Reads are linearizable, so a cluster that lacks `version` is not the one that has stored it.
  std::optional<StartFault> find_start_fault(uint64_t version) override;

 private:
  struct Record {
    StoredValue stored;
    // The nonces of the swaps that installed this version and those before it, newest first.
    std::string history;
  };

  // Splits the key's contents into `latest_`.
  void update_latest(const StoredValue& contents);

  EtcdClient client_;
  std::string key_;
  Record latest_;
};

}  // namespace tidemark::etcd
