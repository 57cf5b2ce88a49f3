# Signature size

**Problem.** A vote is 53 bytes of payload, of which 48 are the signature, and votes, tokens and directives take two
thirds of the airtime in use. BLS over BN254 has 32-byte signatures, but estimates put its security at about 100 bits.

**Decision.** BN254 is built, behind the cargo feature `bn254`, and is off. It lowers median latency by 15% and raises
capacity by 9%. But auditors rely on certificates for years, and a ledger cannot change its curve after genesis, so the
default keeps BLS12-381 and its design level of 128 bits.

## What changes

| At 150 nodes | BLS12-381 | BN254 |
|---|---|---|
| Signature and public key | 48 and 96 bytes | 32 and 64 bytes |
| Vote payload; votes per slot | 53 bytes; 8 | 37 bytes; 10 |
| Owner's payload; window | 80 bytes; 15.0 ms | 64 bytes; 12.4 ms |
| Small symbol | 111 bytes | 115 bytes |

Timeouts, size classes and the block budget are the same in both builds, and were tuned with BLS12-381.

## Latency

Both builds are from commit bec4221. Each cell lists seeds 1 to 3 of the acceptance scenario, in seconds, simulated with
stand-in signatures of the build's size. The keys differ between the builds, and with them the order of slots and leaders.

| Scenario | p50, BLS12-381 | p50, BN254 | p99, BLS12-381 | p99, BN254 | Goal for p99 |
|---|---|---|---|---|---|
| `burst` | 8.8, 8.5, 8.4 | 7.3, 7.4, 7.2 | 13.8, 13.0, 12.5 | 10.8, 11.1, 11.2 | 12 |
| `silent` | 8.5, 8.4, 8.4 | 7.5, 7.1, 7.3 | 12.4, 12.4, 12.5 | 11.6, 10.4, 11.6 | 14 |
| `burst_zipf` | 8.7, 8.7, 8.6 | 7.2, 7.6, 7.1 | 13.5, 13.5, 12.9 | 11.2, 11.7, 10.8 | 14 |
| `mixed` | 14.6, 15.1, 14.6 | 13.5, 13.6, 13.7 | 23.7, 31.6, 23.2 | 22.2, 22.5, 23.4 | 20 |
| `garbage` | 12.8, 13.0, 13.3 | 11.8, 12.1, 12.4 | 21.9, 32.9, 31.6 | 21.3, 21.5, 26.7 | 20 |
| `hostile_proposer` | 9.3, 11.4, 10.4 | 8.0, 7.9, 8.0 | 29.4, 28.4, 25.4 | 29.0, 28.2, 29.9 | 25 |

- BN254 meets the goal on `burst`, which BLS12-381 misses on every seed. On seed 1 the mean time to notarize falls from
  2.65 to 2.09 s, and to finalize from 1.53 to 1.23 s.
- Neither build meets a goal under attack. With three seeds, the differences in p99 there are within the spread.
- Three runs exceed the bound of 45 s for one entry or more: BLS12-381 on `garbage` seeds 2 and 3 (48.6 and 53.4 s), and
  BN254 on `mixed` seed 1 (53.5 s).
- On `capacity`, BLS12-381 commits 99.5, 99.6 and 97.9 entries/s, and BN254 109.4, 107.8 and 108.0. The goal is 120.
- With real signatures, seed 1 of `burst` gives the same p50 and p99 in each build. Seed 1 of `garbage` gives a p99 of
  23.8 s with BLS12-381 and 21.5 s with BN254.

## CPU time

`cargo run --release -p slotledger-crypto --example measure_signatures`, with and without `--features bn254`, on one core
of a shared AMD EPYC machine. Each figure is the median of three runs' medians, in milliseconds.

| Operation | BLS12-381 | BN254 |
|---|---|---|
| Sign | 0.24 | 0.37 |
| Verify one signature | 1.70 | 1.84 |
| Verify an aggregate of 100 signers | 1.94 | 2.13 |
| Decompress and add 100 signatures | 2.31 | 1.93 |
| Parse a public key | 0.13 | 0.33 |

The smaller curve is no faster here: `blst` uses assembly, and `halo2curves` is built as portable Rust.

## Library

| Option | Result |
|---|---|
| **`halo2curves` 0.10** | Has the pairing, compressed points, a scalar multiplication without secret-dependent branches, and the SVDW hash to G1 of RFC 9380 |
| `ark-bn254` 0.6 | Not tried: it defines no SVDW map for the curve, so this project would have to supply the hash to G1 |
| `mcl_rust` 1.5, `sylow` 0.1, `substrate-bn` 0.6 | Not tried |

Two defects of `halo2curves` 0.10 are handled. Decoding a G2 point panics if half of its x coordinate is not below the
modulus, and a public key is untrusted input, so `decode_key_point` checks the range first. With the `std` feature, the
G2 subgroup check prints 62 lines to standard output, so that feature is off.

## Why a cargo feature

A curve chosen in the genesis would let one binary serve both, but `Signature::BYTES` sizes arrays and windows at compile
time in several crates. The feature needs no change to them, and keeps the second library out of the default binary. It
is not additive: `--all-features` selects BN254.

The genesis needs no field for the curve, because the length of its keys identifies it, and the error names both curves
and the feature. The chain identifier covers the keys, so a data directory of the other curve is refused as another
chain's. Both were checked in each direction with real node processes.

## Limits

- CI runs only the lints and the crypto tests with the feature. In one run of the ledger, protocol, records and node
  tests with it, all passed but the three that pin the default build's bytes. A demo of 7 node processes committed all
  of its 63 entries.
- No second implementation has verified the BN254 signatures. `examples/verify_commit.py` supports only BLS12-381.
- A secret key file does not name its curve. Its public key differs under the other one.
