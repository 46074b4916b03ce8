# Three weaknesses of rights that stay

| Weakness | What was weighed | Why it stays |
|---|---|---|
| A cut-off node serves serializable reads and local backups after it has missed `auth enable` or a revocation (`cut-off-node-misses-auth-enable`, `cut-off-node-serves-revoked-root`) | Refusing both without a majority, or having `auth enable` wait for every node | The node sees the same as when nothing has changed. The first would end the backup that is meant for a lost majority, and the second would let one dead node block the change. Both are listed as exceptions |
| The cluster's [secret](361-a-successor-proves-itself-by-a-secret.md) never changes, so a removed member keeps it | A new secret at each removal | A cluster that is restored from a backup of before the removal has just what the removed member has. It could then no longer stop an old majority, and both would sell. `recover --resume` undoes a false halt, and nothing undoes a double sale |
| A node that root serves in a user's folder follows that user's links | Landlock, as for `restore` | Its rules name inodes, so a volume that is mounted later would be refused, and each restart in place would add one of 16 layers. It does not cover `chmod` either. It was not built |

Root's `restore` could also be made to create an empty directory, through a user's link on its path. It now creates each name in the directory that it has opened, and follows only root's links: `root_creates_no_directory_where_a_users_link_leads`.
