# Bytes that nothing can prove

Three known issues have moved to [the guarantees](../../docs/guarantees.md#what-nothing-can-detect). For each, two runs give the nodes the same bytes and need different answers.

## A bit flips in memory

In one run a client puts x, and a bit flips in the leader's copy before it is hashed. In the other, the client puts the flipped bytes. Every later step is the same. The mirror image is a reply that flips after its last check.

| Attempt to refute it | Result |
|---|---|
| Hash earlier | [Done](341-a-write-carries-its-own-hash.md) from the encoding on, with long keys. The request still lies in memory before that. |
| Check encoded replies and events again | It moves the window to the copy that TLS or the kernel makes. |
| Hash the indexes | The code that checks them, and its stack, are in the same memory. |
| Have the client check | etcd's API has no field for a hash. A client can put one in its values. |

So memory with ECC is an assumption. `a_node_with_bad_memory_gives_no_wrong_answer` is the expected failure.

## A value of state format 2 that was damaged everywhere

Only its length and its CRC were stored. In one run the right bytes turn up, and in the other [another record with that length and CRC](../bugs/a-backup-took-another-buyers-record-from-its-base.md).

| Attempt to refute it | Result |
|---|---|
| Keep the CRC, and believe bytes in their own place | Whoever copies them there can copy the wrong record. A sector that merely reads again is believed already, since its file is not converted until then. |
| Use the state's running hash | It needs every later entry. A log that has those also has the value, which is then used. |
| Correct single bits by the CRC | Heavier damage can look the same, and no hash would prove the result. |

The read fails until the key is put again. `another_value_with_the_crc_of_a_lost_one_is_refused_until_its_key_is_put_again` is the twin of the expected failure.

## `DATA_LOSS` beside an unmounted volume

A member starts on an empty disk. In one run its old volume was discarded, and in the other it is not mounted. The value is damaged on all the others.

| Attempt to refute it | Result |
|---|---|
| Answer `UNAVAILABLE` if a disk was replaced after the write | Every old cluster has replaced one, so clients would retry a lost value for ever. |
| Answer `FAILED_PRECONDITION` | It says no more, and breaks programs that follow the manual. `DATA_LOSS` already means that an operator must act, as for missing spans. |

Nothing is destroyed, the words point to the volume, and the value is served once that is back.
