# `init --from-seed` took root's login with an application's certificate

**Found by** a reviewer of version 0.1.

**How it showed.** On a seed with users on, root could create the cluster with any client's certificate. The manual requires the operator's.

**Cause.** An application that called `init` fell through to the check for other operators' calls, which admits root. An empty disk has no root, but a seed has.

**Fix.** `init` refuses an application's certificate before it looks at any user.

**Test.** `root_with_an_applications_certificate_makes_no_cluster_of_a_seed`

**Cost.** None.
