# A restore undid an `auth enable` that its archive had

**Found by** a tester of the claims that no fix is possible. The guarantees listed it as undetectable.

**How it showed.** `restore --until` gave a ledger that anybody could read, although the same archive had the later entry that turned users on. Root's old password came back in the same way. The quarantine holds back only the other users.

**Cause.** A restore read nothing beyond its target.

**Fix.** Once the state is built, the restore applies the later runs' changes of users to a copy of its policy. If users are then on and were off, or root has another password, it refuses and stays unfinished, so no node starts on it. `--earlier-logins` accepts that, and keeps what has been copied.

Carrying the later users into the seed was rejected. A restore may be meant to undo exactly that change, as when root's password is lost.

**Tests.** `a_restore_undoes_neither_auth_enable_nor_roots_new_password_without_consent`, and the case `evidence-archive-has-auth-enable`, which now takes a refusal for a pass.

**Cost.** A restore with `--until` reads all later runs, unless it has the flag. It only warns of a gap, a damaged run or a later base that no run leads to, which is still open (`restore-undoes-auth-enable-*`). A plain backup has no later runs.
