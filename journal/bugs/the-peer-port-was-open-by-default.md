# The peer port was open in plain text by default

**Cases** `plain-peer-port-by-default`.

**How it showed** A node that required certificates of all clients started with a plain peer port on its public address, and only logged a warning.

**Cause** `--listen-peer` defaults to the member's address, and TLS for members has its own flags.

**Fix** A node refuses plain text beyond loopback on both ports, unless `--insecure` allows it. It judges the address that it has bound, before it accepts a connection or touches its disk.

**Tests** `plain_text_beyond_loopback_must_be_allowed_on_each_port_that_lacks_tls` and `plain_text_beyond_loopback_is_refused_until_it_is_allowed_and_then_warned_of`.

**Cost** A cluster that runs in plain text needs the setting before its upgrade.
