# A password whose hash was ever stored needs a new salt

**Problem.** A [verifier](230-rows-store-verifiers.md) follows from its hash. So whoever read a file or a backup from before cluster version 11 could make tokens, until the password was set again.

| Option | Verdict |
|---|---|
| Compact the hashes out of the files | Earlier backups keep them |
| Bar the tokens of every verifier from before version 12 | Ends all logins in clusters that never stored a hash |
| **Bar only rows that have a hash, or the fingerprints that its replacement left** | Chosen. One flag in the settings' row does it, in one entry |
| Let barred tokens still renew leases | A forged token equals a real one, so a thief could keep any lease alive. It would also end at the first login |
| Judge by the cluster's version, without an entry | Open watches would not be checked again |

`upgrade finish` sets the flag before it answers, and the leader does within a second if that call is cut short. At version 10 it is set before the raise, as the only write, so that no request is served in between. Barring by the version alone would need it in every check of a right, and would recheck no open watch. A seed has it from its first entry, since the reader of a backup could otherwise be root in the restored cluster for that second.

A login with a barred password stores a new salt, if the row is unchanged, and then checks the password again. Without the condition, it could undo a new password, or end the token of a login at another node.
Without a majority it cannot write. Then `vouch` and `backup --local` accept the connection that showed the password.

**Cost.** The tokens of those passwords end once, as when the password is set again, which the manual used to ask for. Patroni and Node's client can lose a lease then.
So nobody who followed that manual is affected (`upgrade-keeps-the-leases-of-stock-clients`). Allowing renewals would spare the others only until the user's next login, from any client.
The commits from eaa0c2b0 up to 6775ffc4 replaced hashes without leaving fingerprints. None was released, and their rows are not recognised.
