// The store on an etcd server that the test runs, as a site would.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <future>

#include "etcd/client/etcd_store.h"
#include "etcd/client/protobuf.h"
#include "etcd/loopback.h"
#include "etcd/managed/data_directory.h"
#include "support/process.h"
#include "transport/transport.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class SiteStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    server_.emplace(
        directory_,
        std::vector<std::string>{
            "etcd", "--unsafe-no-fsync", "--election-timeout=500", "--bcrypt-cost=4",
            "--listen-client-urls=" + get_url(0), "--advertise-client-urls=" + get_url(0),
            "--listen-peer-urls=" + get_url(1), "--initial-advertise-peer-urls=" + get_url(1),
            "--initial-cluster=default=" + get_url(1)});
    open_store()->read_value();
  }

  std::string get_url(unsigned offset) const {
    return fmt::format("http://{}:{}", host_, first_port_ + offset);
  }
  // Has no short timeout, which a busy machine could exceed.
  std::shared_ptr<MembershipStore> open_store(const std::string& job_id = "job",
                                              const EtcdCredentials& credentials = {}) const {
    return std::make_shared<etcd::EtcdStore>(
        etcd::ClientOptions{.get_endpoints = [this] { return std::vector{get_url(0)}; },
                            .credentials = credentials,
                            .timeout = kDeadline},
        job_id);
  }
  void run_etcdctl(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), {"etcdctl", "--endpoints=" + get_url(0),
                                         "--dial-timeout=200s", "--command-timeout=200s"});
    const ProcessResult result = Process(directory_, arguments).wait_for_exit();
    ASSERT_EQ(result.exit_status, 0) << result;
  }

  TemporaryDirectory directory_;
  std::string host_ = get_loopback_hosts(1)[0];
  uint16_t first_port_ = find_free_ports(host_, 4);
  std::optional<Process> server_;
};

TEST_F(SiteStoreTest, StoresBinaryValuesPerJob) {
  const auto store = open_store();
  EXPECT_FALSE(store->read_value());
  EXPECT_FALSE(store->compare_and_swap(1, "early"));
  uint64_t version = 0;
  for (const std::string& value : {std::string(), std::string("\0\xff", 2), std::string("abc"),
                                   std::string(500'000, '\x80')}) {
    EXPECT_TRUE(store->compare_and_swap(version, value));
    EXPECT_FALSE(open_store()->compare_and_swap(version, "late"));
    const StoredValue stored = open_store()->read_value().value();
    EXPECT_EQ(stored.version, ++version);
    EXPECT_EQ(stored.value, value);
  }
  EXPECT_FALSE(open_store("other job")->read_value());
}

TEST_F(SiteStoreTest, EachVersionHasOneWinner) {
  constexpr uint64_t kVersionCount = 60;
  const auto count_wins = [&] {
    const auto store = open_store();
    uint64_t win_count = 0;
    // Equal values show that a swap is recognized by more than its value.
    for (uint64_t version = 0; version < kVersionCount; ++version) {
      win_count += store->compare_and_swap(version, "same") ? 1 : 0;
    }
    return win_count;
  };
  std::vector<std::future<uint64_t>> clients(4);
  for (auto& client : clients) client = std::async(std::launch::async, count_wins);
  uint64_t win_count = 0;
  for (auto& client : clients) win_count += client.get();
  EXPECT_EQ(win_count, kVersionCount);
}

TEST_F(SiteStoreTest, SkipsEndpointsThatRefuseOrHang) {
  const FileDescriptor hanging_listener =
      open_listener({host_, static_cast<uint16_t>(first_port_ + 2)});
  for (uint64_t version = 0; version < 6; ++version) {
    const auto store = open_etcd_store({{get_url(2), get_url(3), get_url(0)}, "job", {}});
    EXPECT_TRUE(store->compare_and_swap(version, "value"));
  }
}

TEST_F(SiteStoreTest, RetriedSwapRecognizesItsOvertakenFirstAttempt) {
  using asio::ip::tcp;
  asio::io_context io_context;
  tcp::acceptor proxy(io_context,
                      {asio::ip::make_address(host_), static_cast<uint16_t>(first_port_ + 2)});
  std::atomic<bool> is_overtaken = false;
  etcd::EtcdStore store(
      {.get_endpoints = [&] { return std::vector{get_url(is_overtaken ? 0 : 2)}; },
       .timeout = kDeadline},
      "job");
  auto swap = std::async(std::launch::async, [&] { return store.compare_and_swap(0, "first"); });

  // The proxy forwards the first attempt and never answers it.
  tcp::socket connection = proxy.accept();
  tcp::socket server(io_context);
  server.connect({asio::ip::make_address(host_), first_port_});
  wait_until(
      [&] {
        std::string bytes(connection.available(), '\0');
        asio::read(connection, asio::buffer(bytes));
        asio::write(server, asio::buffer(bytes));
        return open_store()->read_value().has_value();
      },
      "etcd has executed the first attempt");
  EXPECT_TRUE(open_store()->compare_and_swap(1, "second"));
  is_overtaken = true;

  EXPECT_TRUE(swap.get());
  EXPECT_EQ(store.read_value().value().value, "second");
}

TEST_F(SiteStoreTest, AuthenticatesUserAndRenewsToken) {
  const EtcdCredentials root = {.user = "root", .password = "a:b \"c\""};
  EXPECT_FALSE(open_store("job", root)->read_value()) << "an unneeded user is no error";
  run_etcdctl({"user", "add", root.user, "--new-user-password=" + root.password});
  run_etcdctl({"auth", "enable"});

  const auto store = open_store("job", root);
  EXPECT_TRUE(store->compare_and_swap(0, "first"));
  // Disabling authentication invalidates all tokens.
  run_etcdctl({"--user=root:" + root.password, "auth", "disable"});
  run_etcdctl({"auth", "enable"});
  EXPECT_TRUE(store->compare_and_swap(1, "second"));
  const auto refused_store =
      open_etcd_store({{get_url(0)}, "job", {.user = "root", .password = "wrong"}});
  EXPECT_THAT([&] { refused_store->read_value(); },
              ThrowsMessage<StoreUnavailable>(HasSubstr("invalid user ID or password")));
}

TEST_F(SiteStoreTest, CheckChangesNothingAndFindsAMissingWritePermission) {
  for (const std::vector<std::string>& arguments : std::vector<std::vector<std::string>>{
           {"user", "add", "root:secret"},
           {"user", "add", "reader:secret"},
           {"role", "add", "reader"},
           {"role", "grant-permission", "reader", "read", "/tidemark/job"},
           {"user", "grant-role", "reader", "reader"},
           {"auth", "enable"}}) {
    run_etcdctl(arguments);
  }
  const auto store = open_store("job", {.user = "root", .password = "secret"});
  ASSERT_TRUE(store->compare_and_swap(0, "first"));
  store->verify_storage();
  EXPECT_TRUE(store->compare_and_swap(1, "second"));

  const auto read_only_store =
      open_etcd_store({{get_url(0)}, "job", {.user = "reader", .password = "secret"}});
  EXPECT_THAT([&] { read_only_store->verify_storage(); },
              ThrowsMessage<StoreUnavailable>(HasSubstr("permission denied")));
}

TEST_F(SiteStoreTest, SlowAuthenticationIsNotRepeated) {
  using asio::ip::tcp;
  asio::io_context io_context;
  tcp::acceptor server(io_context,
                       {asio::ip::make_address(host_), static_cast<uint16_t>(first_port_ + 2)});
  const auto store = open_etcd_store({{get_url(2)}, "job", {.user = "root", .password = "secret"}});
  auto read = std::async(std::launch::async, [&] { store->read_value(); });
  tcp::socket connection = server.accept();
  // Other requests are repeated after 100 ms.
  EXPECT_EQ(read.wait_for(std::chrono::milliseconds(1500)), std::future_status::timeout);
  connection.close();
  EXPECT_THROW(read.get(), StoreUnavailable);
  server.non_blocking(true);
  asio::error_code error;
  server.accept(error);
  EXPECT_EQ(error, asio::error::would_block);
}

TEST_F(SiteStoreTest, OutageNamesEndpoint) {
  server_.reset();
  const auto store = open_etcd_store({{get_url(0)}, "job", {}});
  EXPECT_THAT([&] { store->read_value(); }, ThrowsMessage<StoreUnavailable>(HasSubstr(get_url(0))));
}

TEST(SiteOptionsTest, InvalidOptionsAreNamed) {
  for (const std::string endpoint : {"", "host", "ftp://host:1", "host:70000", "host:1/path"}) {
    const EtcdStoreOptions options = {{endpoint}, "job", {}};
    EXPECT_THAT([&] { open_etcd_store(options); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("'" + endpoint + "'")));
  }
  const EtcdStoreOptions options = {{"HTTPS://[::1]:2379/"}, "job", {.ca_file = "absent.pem"}};
  EXPECT_THAT([&] { open_etcd_store(options); },
              ThrowsMessage<std::exception>(HasSubstr("absent.pem")));
  EXPECT_NE(open_etcd_store({options.endpoints, "job", {}}), nullptr);
}

TEST(ProtobufTest, SkipsUnknownFieldsAndRejectsTruncatedOnes) {
  using namespace std::string_literals;
  const auto decode_entry = [](const std::string& bytes) {
    return etcd::decode_message(wire__entry__unpack, bytes);
  };
  Wire__MemberRequest request = WIRE__MEMBER_REQUEST__INIT;
  request.id = 300;
  EXPECT_EQ(etcd::encode_message(request.base), "\x08\xac\x02");
  // Field 4 with the value UINT64_MAX.
  const std::string last_field = " " + std::string(9, '\xff') + "\x01";
  for (const std::string& field : {"\x0dwxyz"s, "\x11stuvwxyz"s, "\xe2\x12\x04text"s, last_field}) {
    EXPECT_EQ(decode_entry(field + last_field)->version, UINT64_MAX);
    for (size_t size = 1; size < field.size(); ++size) {
      EXPECT_THROW(decode_entry(field.substr(0, size)), StoreUnavailable);
    }
  }
}

TEST(DataDirectoryTest, RemovesOnlyAbandonedDirectories) {
  const TemporaryDirectory parent;
  const etcd::DataDirectory used(parent.get_scratch_path());
  write_file(used.get_path() / "log", "text");
  const std::filesystem::path abandoned = used.get_path().string() + "0";
  std::filesystem::copy(used.get_path(), abandoned);

  const etcd::DataDirectory next(parent.get_scratch_path());
  EXPECT_FALSE(exists(abandoned));
  EXPECT_TRUE(exists(used.get_path() / "log"));
}

}  // namespace
}  // namespace tidemark::test
