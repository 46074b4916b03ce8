# Three kinds of setting were dropped or misread

**Cases** `https-without-a-certificate`, `misspelt-variable`, `empty-variable`.

**How it showed** An `https://` address without certificates was served in plain text. A misspelt variable was ignored. An empty one stopped the node with an error about a flag that nobody had given.

**Cause** An address lost its scheme when it was parsed, and the variables were left to clap.

**Fix** An `https://` address needs TLS on its side. Every command names the unknown variables, and a variable whose value is wrong. An empty variable counts as unset.
The exception is `TIDEMARK_CLIENT_CA_FILE` on a node with TLS: a template that failed to fill it in would open the ledger to every client, so it is refused.

**Tests** `an_https_address_needs_tls_on_its_own_side`, `an_empty_variable_counts_as_unset_and_an_unknown_one_is_named` and `a_variable_that_stops_a_node_is_named`.

**Cost** Beside a Kubernetes service named `tidemark`, each command prints one needless warning.
