// Jobs on hosts whose paths, reachability or OpenSSL configuration differ from the defaults.
#include <fmt/format.h>

#include "system/expectations.h"

namespace tidemark::test {
namespace {

using testing::HasSubstr;

// `script` replaces ssh. It receives the host in $5 and the remote command in $6.
ProcessResult run_through_mock_ssh(const TemporaryDirectory& directory, const std::string& script,
                                   const std::string& setup, const std::string& program) {
  write_file(directory.get_path() / "mock_ssh", script);
  const std::string command =
      fmt::format(R"(top=$PWD; {}; "$0" run --ssh-command "sh $top/mock_ssh" --start-timeout 1000 )"
                  R"(--common-directory "$top" )"
                  R"(--membership-directory "$top/members" --hosts {},{},{} -- {})",
                  setup, get_private_host(0), get_private_host(1), get_private_host(2), program);
  return Process(directory, {"sh", "-c", command, get_tidemark_executable(), kWorker})
      .wait_for_exit();
}

TEST(Site, ProgramInTheLaunchersPathStartsOnTheHosts) {
  const TemporaryDirectory directory;
  expect_silent_success(run_through_mock_ssh(
      directory, R"(PATH=/usr/bin:/bin exec sh -c "$6")",
      R"(mkdir "it's bin"; ln -s "$1" "it's bin/solver"; PATH="$PWD/it's bin:$PATH")",
      "solver wait_at_barrier"));
}

TEST(Site, HostsNeedOnlyTheLogicalPathOfTheWorkingDirectory) {
  const TemporaryDirectory directory;
  // The first session replaces the symbolic link with the directory.
  expect_silent_success(run_through_mock_ssh(
      directory,
      R"(cd "$HOME"; flock . sh -c '[ ! -L home ] || { rm home; mv export home; }'; exec sh -c "$6")",
      "mkdir export; ln -s export home; cd home", R"("$1" wait_at_barrier)"));
}

TEST(Site, JobDoesNotWaitForAHostWhoseSshHasFailed) {
  const auto run_with_hosts = [](const char* condition, unsigned index) {
    return run_through_mock_ssh(TemporaryDirectory(),
                                fmt::format(R"([ "$5" {} {} ] || exit 255; exec sh -c "$6")",
                                            condition, get_private_host(index)),
                                ":", R"("$1" wait_at_barrier)");
  };
  const ProcessResult majority = run_with_hosts("!=", 0);
  expect_success(majority);
  EXPECT_THAT(majority.error_output, HasSubstr("starting without node 0"));
  const ProcessResult minority = run_with_hosts("=", 1);
  EXPECT_EQ(minority.exit_status, 1);
  EXPECT_THAT(minority.error_output, HasSubstr("more than half of the 3 nodes are required"));
}

// The policy excludes Ed25519, as FIPS does, and only Red Hat's builds know the last option.
TEST(Site, JobWithItsOwnEtcdRunsUnderRedHatsOpenSslConfiguration) {
  const TemporaryDirectory directory;
  write_file(directory.get_path() / "openssl.cnf", R"(openssl_conf = modules
config_diagnostics = 1
[modules]
ssl_conf = ssl
alg_section = algorithms
[ssl]
system_default = policy
[policy]
SignatureAlgorithms = ECDSA+SHA256:rsa_pss_rsae_sha256
Groups = secp256r1
[algorithms]
rh-allow-sha1-signatures = yes
)");
  write_file(directory.get_path() / "mock_ssh", R"(exec sh -c "$6")");
  expect_silent_success(Process(directory,
                                {get_tidemark_executable(), "run", "--ssh-command", "sh mock_ssh",
                                 "--common-directory", ".", "--hosts",
                                 fmt::format("{},{}", get_private_host(0), get_private_host(1)),
                                 "--", kWorker, "wait_at_barrier"},
                                {"OPENSSL_CONF=" + (directory.get_path() / "openssl.cnf").string()})
                            .wait_for_exit());
}

TEST(Site, MissingFipsProviderIsExplained) {
  const TemporaryDirectory directory;
  write_file(directory.get_path() / "openssl.cnf", R"(openssl_conf = modules
[modules]
alg_section = algorithms
[algorithms]
default_properties = fips=yes
)");
  const ProcessResult result =
      Process(directory,
              {get_tidemark_executable(), "node", "--hosts", get_private_host(0), "--node-index=0",
               "--replicas=1", "--", kWorker, "wait_at_barrier"},
              {"OPENSSL_CONF=" + (directory.get_path() / "openssl.cnf").string(),
               "TIDEMARK_SECRET=a secret for this test only"})
          .wait_for_exit();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.error_output, HasSubstr("set OPENSSL_MODULES"));
}

}  // namespace
}  // namespace tidemark::test
