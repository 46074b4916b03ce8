# 81. The wire has its own types, and the cluster has a version

**Problem.** No upgrade could roll. Two experiments with one patched node among two of 6aff338 showed why. A new field with `#[serde(default)]` in the stored
membership broke every status with "bad header", because the same type was also sent, and postcard is positional. And a build that only raised its
versions could not go back, because it stamped its newest version on whatever it opened.

## The wire

| Option | For | Against |
|---|---|---|
| Keep the types, and only test their bytes | No new code | A stored field still cannot be added without a new protocol |
| A tagged encoding, such as protobuf | Unknown fields are skipped | To skip a field that a safety rule needs is the failure to prevent |
| Second structs with conversions written out | Plain | Each of about 100 fields is named three times |
| **Second structs from one macro** | A field is named once, and a field that is missing does not compile | A macro of 25 lines |

Numbers, ids, positions and lists of those travel as they are. So do `Allowance`, `PingMessage` and `MemberError`, which are never stored. An append has the same bytes as in
version 9, and its conversion only copies numbers. Speed was not measured.

Bytes alone would not notice two booleans of the same value changing places. So each sample is also kept as JSON, which has the names in order.

## The version

`Membership::version` chooses each format's version through `Format::written_at`. The membership was already saved before it is appended, and is in every checkpoint and backup.

- There is one version, 10. The upgrade from 6aff338 stops all members, so a version 9 would have had no member that runs at it.
- Version 10 is not stored, and is what absence means. So every stored membership keeps its bytes, and with them its hash.
- What a later build needs from this one had to be sent now: each status has its build's newest version, and a seed has its cluster's. `init` takes the lowest, or the seed's.
- A disk or a status of a later cluster version is refused.

**Left for the first rolling upgrade.** The change that raises the version, a negotiated protocol for each connection, and raising `FORMAT` before that membership is applied.
The store writes the oldest cluster version's state, and does not compile once two cluster versions differ in that.
