#include "cli/job/hosts.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "support/process.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string format_addresses(const std::vector<NodeAddress>& addresses) {
  std::string text;
  for (const NodeAddress& address : addresses) {
    text += fmt::format("{}/{} ", address.host, address.port);
  }
  return text;
}

HostList parse_host_file(const std::string& contents) {
  const test::TemporaryDirectory directory;
  test::write_file(directory.get_path() / "hosts", contents);
  return read_host_file(directory.get_path() / "hosts");
}

TEST(HostList, AcceptsPortsAddressesSpacesAndLetterCase) {
  EXPECT_EQ(format_addresses(parse_host_list("A, b:9000,[fd00::1]:80,fd00::2,a,").addresses),
            "A/0 b/9000 fd00::1/80 fd00::2/0 A/0 ");
  EXPECT_EQ(format_addresses(parse_host_list("LocalHost,::1").addresses), "127.0.0.1/0 ::1/0 ");
}

TEST(HostList, GivesAnIpv6AddressItsCanonicalForm) {
  EXPECT_EQ(format_addresses(parse_host_list("[2001:0DB8::01]:80,2001:db8:0:0:0:0:0:1").addresses),
            "2001:db8::1/80 2001:db8::1/0 ");
}

TEST(HostList, RefusesMalformedEntries) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"a:0", "port '0'"},      {"a:65536", "port '65536'"},        {"a:", "port ''"},
      {":80", "':80'"},         {"-oOption", "'-oOption'"},         {"a;b", "'a;b'"},
      {" , ", "names no host"}, {"localhost,a", "loopback address"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { parse_host_list(entry.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(entry.second)));
  }
}

TEST(HostList, RefusesMoreThanTheMaximumOfNodes) {
  const std::string text = fmt::format("{}", fmt::join(std::vector(kMaxNodeCount + 1, 'a'), ","));
  EXPECT_THAT([&] { parse_host_list(text); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("4097 nodes; the limit is 4096")));
}

TEST(HostFile, AcceptsTheFormatsOfMpiAndBatchSystems) {
  const HostList hosts = parse_host_file(
      "\xEF\xBB\xBF# cluster\r\n"
      "a Slots=4 max_slots=8\r\n\r\n"
      "  b:2 # MPICH\r\n"
      "c\nC\nc\n"
      "d:9000\tslots=5\nd:9001");
  EXPECT_EQ(format_addresses(hosts.addresses), "a/0 b/0 c/0 d/9000 d/9001 ");
  EXPECT_THAT(hosts.slot_counts, ElementsAre(4, 2, 3, 5, 0));
}

TEST(HostFile, AcceptsSpacesAroundTheEqualsSign) {
  EXPECT_THAT(parse_host_file("a slots = 4 max_slots= 8\nb slots =2").slot_counts,
              ElementsAre(4, 2));
}

TEST(HostFile, AcceptsDomains) {
  const HostList hosts = parse_host_file(
      "a slots=4 domain=rack1\r\nb\tDomain = Rack1 slots=2 # first row\n"
      "c domain=\"eu-west-1a\"\nc\nd:9000 domain='rack1'\nd:9001");
  EXPECT_THAT(hosts.domain_names, ElementsAre("rack1", "rack1", "eu-west-1a", "rack1", "rack1"));
  EXPECT_THAT(hosts.slot_counts, ElementsAre(4, 2, 2, 0, 0));
  EXPECT_THAT(get_domain_indices(hosts.domain_names), ElementsAre(0, 0, 1, 0, 0));
  EXPECT_THAT(parse_host_list("a domain=x, b:80 domain = y,c,domain=x").domain_names,
              ElementsAre("x", "y", "x"));
}

TEST(HostFile, RefusesAmbiguousDomains) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"a domain=x\nb", "gives a a domain, but not b"},
      {"a domain=x\na domain=y", "line 2: a has both domain=x and domain=y"},
      {"a domain=", "line 1: 'domain=' is not domain=NAME"},
      {"a domain=x,\nb domain=x", "line 1: 'domain=x,' is not"},
      {"a domain=x\xC2\xA0", "only ASCII letters"},
      {"a domain=rack 1", "unexpected '1'"},
      {"a rack=x", "slots=N or domain=NAME"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { parse_host_file(entry.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(entry.second)));
  }
}

TEST(HostFile, RanksAreDividedInProportionToTheSlots) {
  EXPECT_THAT(divide_ranks({8, 1, 3}, 12), ElementsAre(8, 1, 3));
  EXPECT_THAT(divide_ranks({8, 1, 3}, 24), ElementsAre(16, 2, 6));
  EXPECT_THAT(divide_ranks({8, 2, 2}, 6), ElementsAre(4, 1, 1));
  EXPECT_THAT(divide_ranks({4, 4}, 7), ElementsAre());
}

TEST(HostFile, CarriageReturnEndsAComment) {
  EXPECT_EQ(format_addresses(parse_host_file("a # first\rb\r").addresses), "a/0 b/0 ");
}

TEST(HostFile, ErrorsNameTheLineOrTheCause) {
  EXPECT_THAT([] { parse_host_file("a\n\nb slots=x\n"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("line 3: slots 'x'")));
  EXPECT_THAT([] { parse_host_file("a b\n"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("line 1: unexpected 'b'")));
  EXPECT_THAT([] { parse_host_file(std::string("\xff\xfez\0", 4)); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("UTF-8")));
  EXPECT_THAT([] { read_host_file("/nonexistent/hosts"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("No such file")));
  EXPECT_THAT([] { read_host_file("/dev/zero"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("exceeds")));
}

TEST(Ports, NodesOfOneHostGetConsecutivePorts) {
  std::vector<NodeAddress> addresses = parse_host_list("a,b,a,b:80,b").addresses;
  assign_ports(addresses, 7000);
  EXPECT_EQ(format_addresses(addresses), "a/7000 b/7000 a/7001 b/80 b/7002 ");
  EXPECT_THAT(get_host_indices(addresses), ElementsAre(0, 1, 0, 1, 1));
}

TEST(Ports, CollisionsAndOverflowAreRefused) {
  std::vector<NodeAddress> addresses = parse_host_list("a,a:7000").addresses;
  EXPECT_THAT([&] { assign_ports(addresses, 7000); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("a:7000")));
  addresses = parse_host_list("a,a").addresses;
  EXPECT_THAT([&] { assign_ports(addresses, 65535); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("--port 65535")));
}

}  // namespace
}  // namespace tidemark
