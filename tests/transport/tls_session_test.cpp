#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "transport/tls_pair.h"

namespace tidemark::transport {
namespace {

class TlsSessionTest : public testing::Test {
 protected:
  const TlsContext context_{JobKey{1}, "test"};
  TlsPair pair_{context_, context_};
};

TEST_F(TlsSessionTest, HandshakeNeedsTheSameKeyAndProtocolName) {
  EXPECT_EQ(process_input(pair_.server, encrypt_text(pair_.client, "request")), "request");
  EXPECT_EQ(process_input(pair_.client, encrypt_text(pair_.server, "reply")), "reply");
  EXPECT_NE(TlsPair(context_, TlsContext(JobKey{2}, "test")).server.get_error(), nullptr);
  EXPECT_NE(TlsPair(context_, TlsContext(JobKey{1}, "other")).server.get_error(), nullptr);
}

// FIPS providers refuse X25519.
TEST_F(TlsSessionTest, ClientOffersOnlyTheGroupP256) {
  // The extension supported_groups of RFC 8446: its type, two sizes and secp256r1.
  const std::string extension{0, 10, 0, 4, 0, 2, 0, 23};
  EXPECT_NE(pair_.client_handshake.find(extension), std::string::npos);
}

TEST_F(TlsSessionTest, EveryByteOfARecordIsAuthenticated) {
  for (size_t offset = 0; offset < 4 + kRecordOverhead; ++offset) {
    TlsPair pair(context_, context_);
    std::string record = encrypt_text(pair.client, "text");
    record.at(offset) ^= 1;
    EXPECT_EQ(process_input(pair.server, record + encrypt_text(pair.client, "next")), "") << offset;
  }
}

TEST_F(TlsSessionTest, ReplayedSkippedReflectedAndForeignRecordsAreRefused) {
  const std::string record = encrypt_text(pair_.client, "first");
  EXPECT_EQ(process_input(pair_.server, record + record), "first");
  EXPECT_NE(pair_.server.get_error(), nullptr);
  EXPECT_EQ(process_input(pair_.client, record), "");
  TlsPair other_pair(context_, context_);
  EXPECT_EQ(process_input(other_pair.server, record), "");
  TlsPair skipping_pair(context_, context_);
  encrypt_text(skipping_pair.client, "first");
  EXPECT_EQ(process_input(skipping_pair.server, encrypt_text(skipping_pair.client, "second")), "");
}

TEST_F(TlsSessionTest, RecordArrivesByteByByte) {
  const std::string record = encrypt_text(pair_.client, "text");
  for (const char byte : record.substr(0, record.size() - 1)) {
    EXPECT_EQ(process_input(pair_.server, {byte}), "");
  }
  EXPECT_EQ(process_input(pair_.server, {record.back()}), "text");
}

TEST_F(TlsSessionTest, ExportedSecretDependsOnTheSessionAndTheLabel) {
  const JobKey secret = pair_.client.export_secret("first");
  EXPECT_EQ(pair_.server.export_secret("first"), secret);
  EXPECT_NE(pair_.server.export_secret("second"), secret);
  EXPECT_NE(TlsPair(context_, context_).client.export_secret("first"), secret);
}

TEST_F(TlsSessionTest, ClientRefusesAServerWithACertificateInsteadOfTheKey) {
  const JobKey seed{3};
  const std::shared_ptr<EVP_PKEY> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()),
      EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  const std::shared_ptr<SSL_CTX> server_context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  const std::shared_ptr<SSL> server(SSL_new(server_context.get()), SSL_free);
  ASSERT_EQ(SSL_use_cert_and_key(server.get(), certificate.get(), key.get(), nullptr, 1), 1);
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));

  TlsSession client(context_, TlsRole::client);
  process_input(client, "");
  const std::string client_hello = take_output(client);
  BIO_write(SSL_get_rbio(server.get()), client_hello.data(), static_cast<int>(client_hello.size()));
  SSL_accept(server.get());
  std::string flight(BIO_pending(SSL_get_wbio(server.get())), '\0');
  BIO_read(SSL_get_wbio(server.get()), flight.data(), static_cast<int>(flight.size()));
  process_input(client, flight);
  EXPECT_STREQ(client.get_error(), "certificate verify failed");
}

}  // namespace
}  // namespace tidemark::transport
