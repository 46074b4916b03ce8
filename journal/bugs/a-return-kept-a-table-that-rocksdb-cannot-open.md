# A return kept a table that RocksDB cannot open

## How it showed

A follower had 42 tables, and one bit of the magic number that ends one of them was flipped while it was away. It returned, kept that table, and said that it was ready.
Its first scan of those keys was refused, and it fetched the state a second time. `5eeee02e` had replaced the table during the return. No answer was wrong.

## The cause

Since [decision 620](../decisions/620-a-return-merges-its-tables.md), the receiver reads its rows with our own parser, which needs only 8 of a footer's 53 bytes. RocksDB checks the rest when it opens a table, but opens at most 16 tables at its start.

## The fix

RocksDB seeks the first record of each part before the merge reads it. Each table begins a part, so RocksDB opens them all, and no list of its checks has to be copied into the parser. That costs one seek for each table, and was not timed.

## The test

`a_return_replaces_a_table_that_rocksdb_cannot_open`.
