# Encryption

**Problem.** The project's own handshake authenticated a connection, but its frames had only XXH3
checksums. A host on the path could read and change shared memory, and could make a shadow call any
address. The handshake also needed libsodium, next to the OpenSSL that etcd's certificates need.

All figures are from a 32-core EPYC virtual machine with a load average of 35 to 55 unless stated.
Variants alternated, and ranges cover three runs. [docs/reference/security.md](../../docs/reference/security.md) has the commands.

## Design

| Option | Result |
|---|---|
| TLS 1.3 with an external pre-shared key and X25519 (now P-256, [for FIPS](site-conventions.md#openssl)), records moved by the transport | Chosen. No certificates or signatures, and one system call moves several records |
| Asio's `ssl::stream` | Not built. It moves one record per system call, like the 16 KiB row below |
| Kernel TLS | Not built. This kernel does not offer it, and OpenSSL 1.1.1 cannot use it |
| The Hello as early data | Not built. It would save the round trip that TLS adds to a new connection, but can be replayed |
| No encryption for loopback peers | Rejected. A loopback address may be a tunnel, and most tests would bypass TLS |

- A server may ignore the offered key and present a certificate, which OpenSSL accepts by default. The
  client therefore verifies certificates against an empty set of authorities.
- OpenSSL never changes a key by itself, and AES-GCM is safe for about 390 GB per key, which a job can
  send in minutes. A sender updates its key every 65,536 records.
- Encrypted frames have no checksums. Unencrypted frames keep them, with seeds from TLS's exporter.
- The first version used `SSL_want_read` to recognize incomplete input. It stays true after a fatal alert in
  the handshake, so a wrong secret was reported as a closed connection. `SSL_get_error` is right.

## Roofline

`openssl speed` encrypts 16 KiB records with AES-128-GCM at 3.6 GB/s per core with OpenSSL 1.1.1 and 3.0,
at 1.9 GB/s in another run of 3.0 on the busy machine, and at 13.3 GB/s with 4.0, which uses VAES. Both
ends together therefore need 0.56 to 1.06 s per GB for the cipher with 3.0. TLS also copies each byte
four times within the cache. The unencrypted transport needs about 1.0 s per GB, mostly in the kernel,
so the bound is 1.6 to 2.1 s per GB.

| Bytes per system call | Processor seconds per GB | MB/s of one stream |
|---|---|---|
| Unencrypted | 0.94 to 1.02 | 1,730 to 1,860 |
| 16 KiB | 2.74 to 2.79 | 725 to 728 |
| 64 KiB (chosen) | 2.13 to 2.17 | 955 to 984 |
| 128 KiB | 2.30 to 2.46 | 775 to 843 |
| 256 KiB | 2.13 to 2.27 | 840 to 956 |

At 128 KiB, `perf` put 50% of the time in the kernel, 35% in libcrypto, 6% in `memmove` and 3% in libssl.
A record layer of the project's own could save only the last two.

## Cost

A later series, with more outside load. "Old" is commit 77f5cb6.

| | Old | Unencrypted | OpenSSL 3.0 | OpenSSL 3.6 |
|---|---|---|---|---|
| Processor seconds for 4.0 GB | 5.1 to 5.6 | 5.1 to 5.5 | 10.3 to 10.8 | 7.0 to 8.2 |
| One stream, MB/s | 1,170 to 1,370 | 1,340 to 1,570 | 640 to 910 | 710 to 1,160 |
| Two streams, MB/s | 2,100 to 2,320 | 2,160 to 2,240 | 930 to 1,000 | 1,320 to 1,690 |
| Round trip of 100 bytes, spinning, µs | 14.6 to 19.5 | 17.8 to 19.8 | 25.5 to 26.4 | 18.4 to 23.3 |
| Flood on loopback, processor seconds | 22.3 to 24.3 | 21.9 to 23.0 | 27.2 to 30.8 | |
| The same, median step in ms | 23 to 49 | 24 to 44 | 33 to 69 | |
| Flood at 1 Gbit/s, median step in ms (load about 200) | 91 to 115 | 94 to 110 | 97 to 123 | |

## Whole frames instead of TLS records

The sections above describe the first design, which commit `7275b0a` has. In a whole job, the copies and allocations
around OpenSSL's record layer took a quarter of the bulk threads' time, and not the 9% estimated above.

TLS now only authenticates, and exports one secret per direction. `FrameCipher` encrypts a frame's header and payload as
two AES-128-GCM texts, from the message's pieces straight into the send buffer. The receiver reads a payload into its final
allocation and decrypts it there. Both modes thus share one data path, with tags in place of checksums.

- The nonce is the index of the text, as in TLS. A header is authenticated before its `payload_size` is used, and a
  payload before it is delivered.
- Both ends derive the next key with HMAC-SHA-256 after 1 GiB.
- The price is that the bytes after the handshake follow no standard, and that the sender holds an encrypted copy of a whole message.

| Idle machine with AVX2, three alternating runs | TLS records | Whole frames | Unencrypted |
|---|---|---|---|
| Processor seconds per GB | 1.59, 1.70, 1.84 | 1.28, 1.38, 1.25 | 0.65, 0.68, 0.84 |
| One stream, MB/s | 1,310, 1,210, 1,070 | 1,610, 1,460, 1,690 | 3,230, 3,040, 2,430 |
| Round trip of 100 bytes, spinning, µs | 17.9, 19.4, 22.4 | 15.7, 15.8, 19.8 | 12.9, 12.8, 12.8 |

ChaCha20-Poly1305 is no faster than AES-GCM with OpenSSL 3.0: 4.0 against 4.3 GB/s.
[processor-time.md](../measurements/processor-time.md) has the effect on jobs.

## Start-up

A handshake takes 0.47 ms of processor time for both ends (`transport_bench handshake`, one run). A job
of 1,000 nodes on this machine that only passes a barrier took 83 to 87 ms of processor time per node
before and 96 to 155 ms after, and 12 to 14 s against 7 to 22 s in all. The later version also has a
second transport per node for membership, and the two changes were not measured separately.
