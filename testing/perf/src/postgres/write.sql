-- Commits a batch of puts and claims. Returns a row for each, in order: its revision, and then the
-- slot's holder if it is a claim that lost.
WITH writes AS MATERIALIZED (
    SELECT *, nextval('revisions') AS revision
    FROM unnest($1::bytea[], $2::bytea[], $3::bool[], $4::bytea[])
        WITH ORDINALITY AS batch (key, value, is_claim, released, place)
), puts AS (
    INSERT INTO ledger
    SELECT DISTINCT ON (key) key, revision, 1, value FROM writes WHERE NOT is_claim
    ORDER BY key, revision DESC
    ON CONFLICT (key) DO UPDATE
    SET revision = excluded.revision, version = ledger.version + 1, value = excluded.value
), won AS (
    INSERT INTO ledger
    SELECT key, revision, 1, value FROM writes WHERE is_claim
    ON CONFLICT (key) DO NOTHING
    RETURNING *
), releases AS (
    DELETE FROM ledger
    WHERE key = ANY (ARRAY(SELECT released FROM writes JOIN won USING (revision)))
)
SELECT writes.revision, holder.*
FROM writes LEFT JOIN LATERAL (
    SELECT * FROM won WHERE writes.is_claim AND key = writes.key
    UNION ALL
    SELECT * FROM ledger WHERE writes.is_claim AND key = writes.key
    LIMIT 1
) AS holder ON holder.revision <> writes.revision
ORDER BY place
