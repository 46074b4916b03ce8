-- As in etcd, revision 1 is that of the empty store.
CREATE SEQUENCE revisions START 2;

-- Values stay in their rows if they fit a page, and are not compressed, because they are random.
CREATE TABLE ledger (
    key bytea PRIMARY KEY,
    revision bigint NOT NULL,
    version bigint NOT NULL,
    value bytea NOT NULL
) WITH (toast_tuple_target = 8160);
ALTER TABLE ledger ALTER value SET STORAGE EXTERNAL;

-- Go on to the WAL files that were made beforehand.
SELECT pg_switch_wal();
