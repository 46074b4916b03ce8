# 53. A CRC does not identify a file

## The problem

An incremental or resumed backup was called verified, and could not be restored. A file was kept from the earlier backup if its
database, name, size and CRC-32C were the same. `VALUES` ends with its own CRC-32C, and all such data has one and the same
CRC. So Monday's blob list passed for Tuesday's whenever their lengths matched, and the check at the end agreed. Our tests had
always added blob files between two backups, which makes the list longer.

Three end-to-end tests reproduced it: with short values, after a restart of the leader, and with `--resume`.

## Its relatives

| Where | What we found |
|---|---|
| A state transfer that goes on with a newer checkpoint | The same bug. The receiver noticed when it opened the result, and threw the whole transfer away |
| `.values` files, if clients end their values with a CRC-32C | **Wrong values, unnoticed.** A donor that is put back to an old image uses a file name again, for other blobs. Size, CRC and each slot's check then match. A test of the store reproduced it |
| A slot's check, with such values | **A wrong value from one flipped bit.** The check does not cover the offset, so a corrupt offset could lead to another value of the same length. A read now also requires that a blob lies between its neighbours. A misdirected write that replaces one such value whole by another would still pass, until the next version of the state gives slots a hash that is not linear |
| `.slots` files | Their CRC depends on the blobs' ids, so it tells two of them apart |
| RocksDB's tables and MANIFEST | Their inner checksums are XXH3 or masked, so they do not cancel |
| The log's frames and records, `FORMAT`, `LISTING` and peers' frames | Their CRCs only find damage. Nothing is identified by them |
| The running hash | It is XXH3, and not linear |

## The options

| Option | Verdict |
|---|---|
| Mask the CRC at the end of `VALUES` | It changes the state's format, and does nothing for clients' values |
| Hash each file with XXH3 or SHA-256 | It changes the formats of the state and the listing. RocksDB gives us a CRC of each table for nothing, and any other hash means reading 2 TB |
| **Identify a file by where it came from** | No stored format changes. The three files that are written for each checkpoint are always sent again, and the largest is a MANIFEST of about 4 MiB |

`Listing::fingerprints` is now the one rule for backups and transfers, which had one each. The backup call carries the new
fingerprints under new tags, so a client and a server of different builds fall back to a full copy.

Checksums of files cannot show that the files belong together. So `backup` and `verify` also open the result read-only,
with the check that a restore and a transfer use. A backup that an earlier build took with `--base` or `--resume`
should be verified again.

**Later.** A value's check [became a 64-bit hash](../bugs/a-crc-took-one-value-for-another.md), in version 3 of the state.
