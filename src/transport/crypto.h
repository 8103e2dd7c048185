// Key derivation, and what all users of OpenSSL share. Thread-safe.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "transport/transport.h"

namespace tidemark {

// Loads OpenSSL's configuration, and keeps OpenSSL usable during exit(), when other threads may
// still use it. It must precede every other use of OpenSSL in the process.
void initialize_crypto();

// Returns HMAC-SHA-256 of `purpose`, so distinct purposes give independent keys.
JobKey derive_key(const JobKey& key, std::string_view purpose);

// Empties the error queue of this thread, and returns a static description of its first entry.
const char* take_openssl_error();

// Throws std::runtime_error if `result`, that of an OpenSSL call, is zero or null.
template <class Result>
Result check_openssl(Result result) {
  if (result) return result;
  throw std::runtime_error(std::string("an OpenSSL call failed: ") + take_openssl_error());
}

}  // namespace tidemark
