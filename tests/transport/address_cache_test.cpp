#include "transport/address_cache.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace tidemark::transport {
namespace {

void exit_with_address_count() {
  std::_Exit(static_cast<int>(get_address_cache().get_addresses("host").resolved_addresses.size()));
}

// The handler precedes the cache's construction, so it would follow its destruction.
void read_cache_during_exit() {
  std::atexit(exit_with_address_count);
  get_address_cache().set_addresses("host", {std::vector<asio::ip::address>(7), std::nullopt});
  std::exit(0);
}

TEST(AddressCache, OutlivesTheDestructorsOfStaticObjects) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(read_cache_during_exit(), testing::ExitedWithCode(7), "");
}

}  // namespace
}  // namespace tidemark::transport
