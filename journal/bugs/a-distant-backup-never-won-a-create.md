# A distant backup never won a create

**Found by** a tester of the operator's tools.

**How it showed** At 250 ms from the store, `backup` lost 126 creates in 100 s beside a busy writer.

**Cause** It needed four round trips between two manifests that came every 200 ms.

**Fix** After two losses it leaves an empty object among the manifests. Whoever lists that creates nothing until the basing has changed, or for 5 s.

**Cost** The archive lags by up to 2 s more, every few seconds, while such a backup runs. A writer of the last release gives no turn.

**Tests** `backup-from-afar-beside-a-live-archive`, `a_backup_from_afar_gets_its_turn_beside_a_busy_writer`
