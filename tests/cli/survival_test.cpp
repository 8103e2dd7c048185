#include "cli/job/survival.h"

#include <gmock/gmock.h>

#include <future>

#include "cli/commands/doctor.h"
#include "cli/job/domain_exchange.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Each letter is the domain of one host with four ranks.
JobDescription create_job(std::string_view domain_letters) {
  JobDescription job;
  for (const char letter : domain_letters) {
    job.addresses.push_back({"host" + std::to_string(job.addresses.size()), 1});
    job.domain_names.emplace_back(1, letter);
    job.worker_count += 4;
  }
  return job;
}

TEST(Survival, ThreeBalancedDomainsAreSurvived) {
  EXPECT_EQ(describe_survival(create_job("aabbcc")),
            "the job survives the loss of any one host\n"
            "failure domains: a (nodes 0, 1), b (nodes 2, 3), c (nodes 4, 5)\n"
            "the job survives the loss of any one domain\n");
}

TEST(Survival, NamesTheCauseOfEachFatalLoss) {
  JobDescription job = create_job("aaabbb");
  EXPECT_THAT(describe_survival(job),
              HasSubstr("not survive the loss of domain a: it has 3 of the 5 etcd members"));
  job.membership_directory = "store";
  EXPECT_EQ(find_fatal_domain(job), std::nullopt);
  EXPECT_THAT(describe_survival(create_job("aaaaabc")),
              HasSubstr("loss of domain a: it has every copy of a shard"));
  EXPECT_THAT(describe_survival(create_job("ab")),
              HasSubstr("loss of host host0 (or 1 more): one host would remain"));
  job.replica_count = 1;
  EXPECT_THAT(describe_survival(job), HasSubstr("--replicas 1 keeps no backup"));
}

TEST(Survival, DoctorForecastsMemoryAfterLostDomain) {
  JobDescription job = create_job("aaaabbbbcccc");
  job.doctor_grid_size_bytes = uint64_t{12} << 30;
  const auto find_warnings = [&](uint64_t limit_gib) {
    return examine_host(job, limit_gib << 30, "/").dump();
  };
  uint64_t limit_gib = 4;
  while (find_warnings(limit_gib).find("one machine") != std::string::npos) ++limit_gib;
  EXPECT_THAT(find_warnings(limit_gib), HasSubstr("after the failure of domain "));
  EXPECT_THAT(find_warnings(2 * limit_gib), Not(HasSubstr("after the failure")));
}

// Returns what each node with a name has learned. One with an empty name takes no part.
std::vector<std::vector<std::string>> exchange_names(const std::vector<std::string>& names,
                                                     int64_t start_timeout_ms) {
  JobDescription job{.start_timeout_ms = start_timeout_ms, .secret = "secret"};
  std::vector<FileDescriptor> listeners;
  for (size_t index = 0; index < names.size(); ++index) {
    listeners.push_back(open_listener({"127.0.0.1", 0}));
    job.addresses.push_back({"127.0.0.1", get_listener_port(listeners.back())});
  }
  std::vector<std::future<std::vector<std::string>>> futures;
  for (uint32_t index = 0; index < names.size(); ++index) {
    job.own_domain_name = names[index];
    if (names[index].empty()) continue;
    futures.push_back(std::async(std::launch::async, exchange_domain_names, job, NodeId{index},
                                 std::cref(listeners[index])));
  }
  std::vector<std::vector<std::string>> results(futures.size());
  std::ranges::transform(futures, results.begin(), [](auto& future) { return future.get(); });
  return results;
}

TEST(DomainExchange, AllNodesLearnAllNames) {
  EXPECT_THAT(exchange_names({"a", "b", "a"}, 400'000), testing::Each(ElementsAre("a", "b", "a")));
}

TEST(DomainExchange, NoNodeHasDomainsIfOneIsAbsent) {
  EXPECT_THAT(exchange_names({"a", "b", ""}, 1000), ElementsAre(IsEmpty(), IsEmpty()));
  EXPECT_THAT(exchange_names({"", "a", "b"}, 1000), ElementsAre(IsEmpty(), IsEmpty()));
}

}  // namespace
}  // namespace tidemark
